package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The locks that make up the locked balances, in order of account and asset.
 *
 * @param next the cursor of the next page, absent on the last
 */
public record LockPage(Consistency consistency, List<Lock> locks, @Nullable String next) {
  /**
   * One attempt's lock on one account.
   *
   * @param hash the trade's, which is all that a ledger knows of a child's. It is absent for
   *     instructions that the caller may not see, whose locks are summed by cut-off
   * @param dueAt when it becomes overdue
   * @param client absent, as is the reference, unless the caller may see the instruction
   */
  public record Lock(
      String account,
      String asset,
      String amount,
      @Nullable String hash,
      Instant cutoffAt,
      Instant dueAt,
      @Nullable String client,
      @Nullable String reference) {}
}
