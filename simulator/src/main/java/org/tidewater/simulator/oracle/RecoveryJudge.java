package org.tidewater.simulator.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.port.Background;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * No crash makes a replica forget its term or an entry that it had applied; only damage to its
 * drive may. Peers would nearly always mend the loss unseen, so it is caught earlier. Where a sync
 * runs beside the loop, that holds from when the host sees it end, for all that came before it.
 */
final class RecoveryJudge implements SimulatedMachine.Watcher {
  private record Memory(SimulatedMachine machine, LedgerName ledger, int damages) {}

  private record Reached(int term, long appliedIndex) {}

  /** How things stood in the turn that began a sync. */
  private record Sealed(Host host, Background.Job sync, List<ReplicaStatus> statuses) {}

  private final Map<Memory, Reached> reached = new HashMap<>();
  private final Map<SimulatedMachine, Sealed> sealed = new HashMap<>();

  @Override
  public void turned(SimulatedMachine machine, Host host) {
    // A host that died during this turn ran on in memory, with no disk.
    if (machine.host().filter(host::equals).isEmpty()) {
      return;
    }
    Background.Job sync = machine.syncUnderWay().orElse(null);
    Sealed last = sealed.get(machine);
    if (last != null && last.sync().equals(sync)) {
      return;
    }
    sealed.remove(machine);
    if (last != null && last.host().equals(host)) {
      last.statuses().forEach(status -> judge(machine, status));
    }
    List<ReplicaStatus> statuses = host.replicas().stream().map(Replica::status).toList();
    if (sync == null) {
      statuses.forEach(status -> judge(machine, status));
    } else {
      statuses.forEach(status -> requireNothingForgotten(machine, status));
      sealed.put(machine, new Sealed(host, sync, statuses));
    }
  }

  void judge(SimulatedMachine machine, ReplicaStatus now) {
    Reached before = requireNothingForgotten(machine, now);
    reached.put(
        memory(machine, now),
        new Reached(now.term(), Math.max(before.appliedIndex(), now.appliedIndex())));
  }

  private Reached requireNothingForgotten(SimulatedMachine machine, ReplicaStatus now) {
    Reached before = reached.getOrDefault(memory(machine, now), new Reached(0, 0));
    if (now.term() < before.term() || now.lastIndex() < before.appliedIndex()) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          machine + " had " + before + ", and with no damage to its drive is back at " + now);
    }
    return before;
  }

  private static Memory memory(SimulatedMachine machine, ReplicaStatus status) {
    return new Memory(machine, status.ledger(), machine.drive().damages());
  }
}
