package org.tidewater.simulator.oracle;

import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * However many blocks are open, one command or message sets off no more work than a few of the
 * largest take. So an entry's work is bounded by what it names. A replica forgets its worst when it
 * restarts.
 */
final class WorkJudge {
  /** A pace lets ten of them go at once, and one more if it has any room left. */
  private static final long BLOCKS_AT_ONCE = 11;

  /** To fund, reserve, lock and post one share, with a look at its line and liens each time. */
  private static final long LOOKS_AT_A_SHARE = 30;

  private static final long MOST = BLOCKS_AT_ONCE * Split.MAX_ALLOCATIONS * LOOKS_AT_A_SHARE;

  private WorkJudge() {}

  static void judge(Cluster cluster) {
    for (LedgerName ledger : cluster.topology().names()) {
      for (Replica replica : cluster.replicas(ledger)) {
        long looks = replica.inspect().mostWorkOfAnInput();
        if (looks > MOST) {
          throw Promise.BOUNDED_WORK.broken(
              "one input at %s looked at accounts %d times, where %d are allowed"
                  .formatted(ledger, looks, MOST));
        }
      }
    }
  }
}
