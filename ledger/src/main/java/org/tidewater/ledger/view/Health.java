package org.tidewater.ledger.view;

import java.util.List;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;

/**
 * A ledger's open work and alarms.
 *
 * @param expects open EXPECT records
 * @param locks open lock records, in and out
 * @param overdueLocks those past their rung: the overdue alarm is raised while this is not zero
 * @param matching EXPECTs, WANTEDs and matches held as the ledger that decides
 * @param unacknowledged messages in all outboxes
 * @param alarms how often each has been raised since they were last cleared
 * @param settledLocks lock records ended by SETTLED since the ledger began; likewise refunded
 */
public record Health(
    int accounts,
    int openInstructions,
    int expects,
    int locks,
    int overdueLocks,
    int matching,
    long unacknowledged,
    List<LedgerName> stalledLinks,
    Map<Alarm, Long> alarms,
    long settledLocks,
    long refundedLocks,
    Attempts attempts) {
  /**
   * The cash root's admission, and all zero elsewhere.
   *
   * @param window how many attempts it may run at once
   * @param queued trades that wait for an attempt, with nothing locked
   * @param lapsed attempts, of those ever {@code opened}, that reached their cut-off unclaimed
   */
  public record Attempts(int window, int queued, long opened, long lapsed) {
    public static final Attempts NONE = new Attempts(0, 0, 0, 0);
  }

  public boolean isFrozen() {
    return alarms.keySet().stream().anyMatch(Alarm::freezes);
  }
}
