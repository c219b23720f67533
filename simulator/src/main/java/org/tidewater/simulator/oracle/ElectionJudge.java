package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/** No term has two leaders. That would lose a write only by bad luck, so it is caught earlier. */
final class ElectionJudge implements SimulatedMachine.Watcher {
  private record Term(LedgerName ledger, int number) {}

  /** A restarted replica is another object, and must not lead its old term again. */
  private final Map<Term, Replica> leaders = new HashMap<>();

  /** A term in which nothing left the ledger is forgotten with the last of its disks. */
  void forget(LedgerName ledger) {
    leaders.keySet().removeIf(term -> term.ledger().equals(ledger));
  }

  @Override
  public void turned(SimulatedMachine machine, Host host) {
    for (Replica replica : host.replicas()) {
      ReplicaStatus status = replica.status();
      if (status.isLeader()) {
        Term term = new Term(replica.name(), status.term());
        if (!leaders.computeIfAbsent(term, _ -> replica).equals(replica)) {
          throw Promise.SAVED_ON_A_MAJORITY.broken(machine + " is the second leader of " + term);
        }
      }
    }
  }
}
