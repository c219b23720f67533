package org.tidewater.simulator.oracle;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * No crash makes a replica forget its term or an entry that it had applied; only damage to its
 * drive may. Peers would nearly always mend the loss unseen, so it is caught earlier. Where a sync
 * runs beside the loop, that holds from when the host sees it end, for all that came before it.
 * Meanwhile it holds at once for every term and entry that the replica tells a peer it has.
 */
final class RecoveryJudge implements SimulatedMachine.Watcher {
  private record Memory(SimulatedMachine machine, LedgerName ledger, int damages) {}

  private record Reached(int term, long appliedIndex) {}

  /** How things stood in the turn that began a sync. */
  private record Sealed(Host host, Background.Job sync, List<ReplicaStatus> statuses) {}

  private final Map<Memory, Reached> reached = new HashMap<>();
  private final Map<SimulatedMachine, Sealed> sealed = new HashMap<>();

  /** The latest term that it has named to a peer, and the most that it acknowledged in that. */
  private record Said(int term, long index) {}

  private final Map<Memory, Said> said = new HashMap<>();

  @Override
  public void sent(SimulatedMachine machine, List<byte[]> packets) {
    if (machine.isUp() && machine.syncUnderWay().isEmpty()) {
      return; // All that it holds is judged, whatever it said.
    }
    for (byte[] packet : packets) {
      for (Envelope envelope : PacketCodec.decode(packet)) {
        hear(new Memory(machine, envelope.from(), machine.drive().damages()), envelope.frame());
      }
    }
  }

  private void hear(Memory memory, Frame frame) {
    Said now =
        switch (frame) {
          case Frame.Hello hello -> new Said(hello.standing().term(), 0);
          case Frame.Peer(_, PeerMessage.Appended reply) -> new Said(reply.term(), reply.index());
          case Frame.Peer(_, PeerMessage.OnDisk(Position entry)) ->
              new Said(entry.term(), entry.index());
          // A request for votes promises nothing, and leaves before its term is synced.
          case Frame.Peer(_, PeerMessage.Raft raft)
              when !raft.isHypothetical() && !(raft instanceof PeerMessage.VoteRequest) ->
              new Said(raft.term(), 0);
          default -> new Said(0, 0);
        };
    said.merge(
        memory,
        now,
        BinaryOperator.maxBy(Comparator.comparingInt(Said::term).thenComparingLong(Said::index)));
  }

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
    Said told = said.getOrDefault(memory(machine, now), new Said(0, 0));
    if (now.term() < told.term() || (now.term() == told.term() && now.lastIndex() < told.index())) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(
          machine + " had " + told + ", and with no damage to its drive is back at " + now);
    }
    return before;
  }

  private static Memory memory(SimulatedMachine machine, ReplicaStatus status) {
    return new Memory(machine, status.ledger(), machine.drive().damages());
  }
}
