package org.tidewater.ledger.context;

import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** What corporate actions ask of a ledger's ordinary work. */
public interface RecordDates {
  RecordDates NONE = new RecordDates() {};

  /** Any payout has reached every account this long after its cash came. */
  long PASS_MILLIS = 20 * 60_000;

  /** False while no security has a record time, so that every lock is admitted. */
  default boolean hasAny() {
    return false;
  }

  /** Whether a venue may match a lock of this security with this cut-off. */
  default boolean admits(Asset security, long cutoffMillis) {
    return true;
  }

  /** Whether this security has an action whose positions are kept. */
  default boolean follows(Asset security) {
    return false;
  }

  /** Whether a record time of this security is at hand, or may still give rise to market claims. */
  default boolean isInClaimPeriod(Asset security) {
    return false;
  }

  /** Whether a record time of this security has passed since then. */
  default boolean hasRecordSince(Asset security, long millis) {
    return false;
  }

  /**
   * The outcome of a trade in a security that it {@link #follows}, or of any that went in parts.
   */
  default void finished(ClientId client, Instruction trade) {}

  /** At the depository: every attempt with a cut-off up to this time has ended, or is held. */
  default void closedUpTo(long watermarkMillis) {}

  /** At the depository: the most of this voucher that lost books may have credited to a child. */
  default long mayHaveCredited(LedgerName child, Asset voucher) {
    return 0;
  }

  /**
   * Rule 12: whether the parent's link was restarted, and it has yet to repeat some proceeds in
   * this voucher. Until then either end may lack them. A repeat that differed has its own alarm.
   */
  default boolean mayDiffer(Asset voucher) {
    return false;
  }

  /** Whether the cash of any payout has come within {@link #PASS_MILLIS}. */
  default boolean hasPaidLately() {
    return false;
  }

  /**
   * When the cash came of the latest payout that may have credited this account since that time. It
   * is 0 unless such credits come to more than the account has to spare.
   */
  default long payoutThatFunded(
      AccountPath account, Asset asset, long sinceMillis, long spareUnits) {
    return 0;
  }

  /** Whether this account holds proceeds that have yet to be paid out, so no client debits it. */
  default boolean isIncome(AccountPath account) {
    return false;
  }
}
