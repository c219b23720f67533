package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.simulator.world.Machine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * No crash makes a replica forget its term or an entry that it had applied; only damage to its
 * drive may. Peers would nearly always mend the loss unseen, so it is caught earlier.
 */
final class RecoveryJudge implements Machine.Watcher {
  private record Memory(Machine machine, LedgerName ledger, int damages) {}

  private record Reached(int term, long appliedIndex) {}

  private final Map<Memory, Reached> reached = new HashMap<>();

  @Override
  public void turned(Machine machine, Host host) {
    // A host that died during this turn ran on in memory, with no disk.
    if (machine.host().filter(host::equals).isPresent()) {
      host.replicas().stream().map(Replica::status).forEach(status -> judge(machine, status));
    }
  }

  void judge(Machine machine, ReplicaStatus now) {
    Memory memory = new Memory(machine, now.ledger(), machine.drive().damages());
    Reached before = reached.getOrDefault(memory, new Reached(0, 0));
    if (now.term() < before.term() || now.lastIndex() < before.appliedIndex()) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          machine + " had " + before + ", and with no damage to its drive is back at " + now);
    }
    reached.put(
        memory, new Reached(now.term(), Math.max(before.appliedIndex(), now.appliedIndex())));
  }
}
