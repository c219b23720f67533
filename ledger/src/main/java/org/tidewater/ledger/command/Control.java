package org.tidewater.ledger.command;

/** A change to an instruction that is already here. It does nothing to one that has its outcome. */
public sealed interface Control extends Command.Request
    permits Command.Cancel, Control.Hold, Control.Prioritise {
  /** Whose instruction it is. */
  ClientId client();

  Reference reference();

  /**
   * Puts an instruction on hold, or releases it. An attempt that holds a lock runs to its end.
   *
   * @param revision of its hold, as the sender last saw it
   */
  record Hold(ClientId client, Reference reference, boolean held, Revision revision)
      implements Control {
    public Hold(ClientId client, Reference reference, boolean held) {
      this(client, reference, held, Revision.ANY);
    }
  }

  /** {@code revision} is of its priority, as the sender last saw it. */
  record Prioritise(ClientId client, Reference reference, int priority, Revision revision)
      implements Control {
    public Prioritise {
      Order.Settle.checkPriority(priority);
    }
  }
}
