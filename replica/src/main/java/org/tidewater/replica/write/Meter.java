package org.tidewater.replica.write;

/**
 * Lets sales into the log at about their ledger's pace. The books know nothing of the sales that
 * are on their way to the log, so by the books alone each batch would be offered the same credit,
 * and every replica would have to log and apply the excess only to refuse it.
 */
public final class Meter {
  /** Credit is in thousandths of a sale, so a millisecond earns the pace a second. */
  private static final long SALE = 1_000;

  /** As much as a ledger saves up, so that a lump which it would take is not refused here. */
  private static final long SAVED_MILLIS = 500;

  private static final long FEW = 32 * SALE;

  private long owed;
  private long atMillis;

  /** Counts one sale if it may pass. */
  public boolean tryPass(long paceASecond, long nowMillis) {
    // A little over the pace, since a ledger raises it only while its credit is being used up.
    long rate = paceASecond + paceASecond / 4;
    long most = FEW + rate * SAVED_MILLIS;
    owed =
        Math.max(
            0,
            Math.min(owed, most) - rate * Math.clamp(nowMillis - atMillis, 0, Integer.MAX_VALUE));
    atMillis = nowMillis;
    if (owed + SALE > most) {
      return false;
    }
    owed += SALE;
    return true;
  }
}
