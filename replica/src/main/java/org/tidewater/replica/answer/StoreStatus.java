package org.tidewater.replica.answer;

import java.util.Set;

/**
 * How one replica fares with its ledger's object store.
 *
 * @param budgetBytes 0 if it has no store
 * @param storedBytes of postings that only the store holds
 * @param lagBytes of postings that are due to move there
 * @param failures calls that have failed, or have given wrong bytes, since the process started
 */
public record StoreStatus(
    long budgetBytes, long storedBytes, long lagBytes, long failures, Set<Trouble> troubles) {
  /** Each is an alarm, which ends by itself. */
  public enum Trouble {
    STORE_UNREACHABLE,
    /** It lacks an object, or has given wrong bytes. */
    STORE_DAMAGED,
    HISTORY_OVER_BUDGET
  }
}
