package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a rebuild has left for an operator.
 *
 * @param lostFrom with the next, the span in which changes that no neighbour saw are lost. Both are
 *     absent if the ledger was never rebuilt
 * @param unheard the children that have not answered, or have a ledger below that has not
 * @param legCount on all pages
 * @param held on the first page only, and a thousand at most
 * @param next the cursor of the next page, if there is one
 */
public record Suspense(
    @Nullable Instant lostFrom,
    @Nullable Instant lostUntil,
    List<String> unheard,
    int legCount,
    List<SuspendedLeg> legs,
    List<HeldRecord> held,
    @Nullable String next) {
  /**
   * A leg that has settled, and is not yet in the account whose it is.
   *
   * @param amount negative for a debit
   * @param cutOff it settled in the few seconds before this
   * @param waitsFor the first ten accounts that are to pay it, if they are known and cannot pay yet
   */
  public record SuspendedLeg(
      String hash,
      String kind,
      String asset,
      String amount,
      Instant cutOff,
      @Nullable List<String> waitsFor) {}

  /**
   * A child's side of an attempt whose outcome nobody can show.
   *
   * @param child absent if only the depository has shown the attempt, as are the next two
   * @param saidSettled whether a ledger below that child has booked it, with no seal to show
   * @param sought whether an instruction there waits to hear if this leg had settled. If both are
   *     true, the trade has settled, and the amount is only that instruction's word. With no child,
   *     nobody has claimed an amount yet
   */
  public record HeldRecord(
      String hash,
      @Nullable String child,
      @Nullable String asset,
      @Nullable String amount,
      boolean saidSettled,
      boolean sought) {}

  /**
   * A request to book the legs with this hash, or only those in this asset, to an account.
   *
   * @param side {@code debit} or {@code credit}, for only that one
   */
  public record Assignment(
      @Nullable String hash,
      @Nullable String asset,
      @Nullable String side,
      @Nullable String account) {}

  /**
   * An operator's word on an attempt that is held.
   *
   * @param asset with {@code amount}, the root's leg of a settled trade whose amount is lost
   */
  public record Ruling(
      @Nullable String hash,
      @Nullable Boolean settled,
      @Nullable String asset,
      @Nullable String amount) {
    public Ruling(@Nullable String hash, @Nullable Boolean settled) {
      this(hash, settled, null, null);
    }
  }
}
