package org.tidewater.ledger.liquidity;

/**
 * A line's place among those that have somebody to fund. The highest priority goes first, whichever
 * line it is in, and lines of one priority take turns.
 *
 * @param priority the highest in the line that has not been reached
 */
record Backlog(int priority, long ticket) implements Comparable<Backlog> {
  @Override
  public int compareTo(Backlog other) {
    return priority != other.priority
        ? Integer.compare(other.priority, priority)
        : Long.compare(ticket, other.ticket);
  }
}
