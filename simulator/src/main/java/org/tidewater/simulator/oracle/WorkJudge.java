package org.tidewater.simulator.oracle;

import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * However many blocks are open, and however many inputs name them, one entry sets off no more work
 * than a few dozen of the largest take. A replica forgets its worst when it restarts.
 */
final class WorkJudge {
  /**
   * A block of 1,000 allocations takes about 6,000 looks to start, and 13,000 to go right through.
   */
  private static final long MOST = 330_000;

  private WorkJudge() {}

  static void judge(Cluster cluster) {
    for (LedgerName ledger : cluster.topology().names()) {
      for (Replica replica : cluster.replicas(ledger)) {
        long looks = replica.inspect().mostWorkOfAnEntry();
        if (looks > MOST) {
          throw Promise.BOUNDED_WORK.broken(
              "one entry at %s looked at accounts %d times, where %d are allowed"
                  .formatted(ledger, looks, MOST));
        }
      }
    }
  }
}
