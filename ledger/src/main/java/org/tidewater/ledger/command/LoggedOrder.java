package org.tidewater.ledger.command;

/**
 * An order's bytes where they lie in a log entry, which save encoding it again. They say nothing
 * that the order does not, so all are equal.
 */
@SuppressWarnings("ArrayRecordComponent")
public record LoggedOrder(byte[] bytes, int from, int to) {
  public static final LoggedOrder NONE = new LoggedOrder(new byte[0], 0, 0);

  boolean isPresent() {
    return to > from;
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
