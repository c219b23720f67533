package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;

/**
 * An order's bytes where they lie in a log entry, and what may have been worked out from them
 * ahead. Both only save work, and say nothing that the order does not, so all are equal.
 */
public final class LoggedOrder {
  public static final LoggedOrder NONE = new LoggedOrder(new byte[0], 0, 0);

  private final byte[] bytes;
  private final int from;
  private final int to;
  private @Nullable Foresight foresight;

  public LoggedOrder(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  public boolean isPresent() {
    return to > from;
  }

  byte[] bytes() {
    return bytes;
  }

  int from() {
    return from;
  }

  int to() {
    return to;
  }

  public @Nullable Foresight foresight() {
    return foresight;
  }

  /** Only for one that is present, and before its command is handed to the ledger. */
  public void keep(Foresight worked) {
    foresight = worked;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LoggedOrder;
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public String toString() {
    return "";
  }
}
