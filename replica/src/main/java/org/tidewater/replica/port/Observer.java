package org.tidewater.replica.port;

/** Hears what an operator should know. Called on the loop. */
public interface Observer {
  /** A change of leader, a rejoin or a copy. The text names no account and no secret. */
  void notice(String text);

  /** Something was wrong, such as a damaged file, and the host is coping. */
  void warn(String text);

  /** The disk failed or an invariant broke. The host does nothing more: end its process. */
  void halted(Exception cause);

  /** A ledger is leaving these rules, so the driver must see to the rest of the switch. */
  default void switching() {}
}
