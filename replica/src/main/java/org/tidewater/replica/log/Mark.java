package org.tidewater.replica.log;

/**
 * What a process remembers of a replica, apart from its disk.
 *
 * @param work the last entry with a request or an outcome that it has applied
 * @param controls the fingerprint of what operators had forbidden when its books last served
 */
public record Mark(Position work, long controls) {
  /** No books have this fingerprint. */
  public static final long UNKNOWN_CONTROLS = 0;

  public static final Mark NONE = new Mark(Position.START, UNKNOWN_CONTROLS);
}
