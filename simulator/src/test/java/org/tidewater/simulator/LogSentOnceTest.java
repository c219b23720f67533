package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.fault.SlowPart;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.KeeperMachine;
import org.tidewater.simulator.world.SimulatedMachine;

/** A busy root, with a near follower, a far spare and a keeper. */
class LogSentOnceTest {
  private static final String ROOT = TopologyBuilder.DEPOSITORY;
  private static final int FAR_MICROS = 10_000;

  private final Simulation sim =
      Simulation.start(
          Layout.of(TopologyBuilder.ofInstitutions("alice", "bob"))
              .kept(false)
              .with(new Tuning(32_768, 65_536, 8_192, 200)),
          1);
  private final LedgerName root = sim.ledger(ROOT);
  private final SimulatedMachine leader = sim.leader(ROOT);
  private final SimulatedMachine near = sim.followers(ROOT).getFirst();
  private final SimulatedMachine far = sim.followers(ROOT).getLast();
  private final KeeperMachine keeper = sim.cluster().keeper(root);
  private final List<Deal> trades = new ArrayList<>();
  private final List<String> logged = new ArrayList<>();

  // What each replica has sent since the last reset.
  private final Map<SimulatedMachine, Integer> entries = new HashMap<>();
  private final Map<SimulatedMachine, Integer> parts = new HashMap<>();
  private int rebases;
  private long firstIndex;

  LogSentOnceTest() {
    List<HostId> hosts = List.of(leader.id(), near.id(), far.id(), keeper.id());
    for (HostId from : hosts) {
      for (HostId to : hosts) {
        int micros = from.equals(far.id()) || to.equals(far.id()) ? FAR_MICROS : 500;
        sim.world().wires().between(from, to).setLatency(micros, 200);
      }
    }
    keeper.setEarlierRelease(false);
    sim.fund("alice", TopologyBuilder.SHARES, 10_000);
    sim.fund("bob", TopologyBuilder.CASH, 10_000);
    sim.clients().stayWithLeaders();
    sim.group(ROOT).forEach(machine -> machine.watch(new Counter()));
    sim.runFor(16_000); // Until no follower counts as cold.
    trade(1_000);
    reset();
  }

  private final class Counter implements SimulatedMachine.Watcher {
    @Override
    public void sent(SimulatedMachine machine, List<byte[]> packets) {
      for (Envelope one : packets.stream().flatMap(p -> PacketCodec.decode(p).stream()).toList()) {
        switch (one.frame()) {
          case Frame.Peer(_, PeerMessage.Append append) -> count(machine, append.run());
          case Frame.Peer(_, PeerMessage.Passed passed) -> count(machine, passed.append().run());
          case KeeperFrame.Append append -> count(machine, append.entries());
          case KeeperFrame.Put _ -> parts.merge(machine, 1, Integer::sum);
          case KeeperFrame.Rebase _ -> rebases++;
          default -> {}
        }
      }
    }

    private void count(SimulatedMachine machine, EntryRun run) {
      entries.merge(machine, run.entries().size(), Integer::sum);
    }

    @Override
    public void logged(SimulatedMachine machine, String line) {
      logged.add(line);
    }
  }

  private void reset() {
    entries.clear();
    parts.clear();
    trades.clear();
    logged.clear();
    rebases = 0;
    firstIndex = lastIndex(leader);
  }

  private long lastIndex(SimulatedMachine machine) {
    return machine.replica(root).orElseThrow().status().lastIndex();
  }

  private void trade(int millis) {
    for (int left = millis; left > 0; left -= 25) {
      trades.add(sim.trade("alice", "bob", 1, 1));
      sim.runFor(25);
    }
  }

  private double timesTheLog(SimulatedMachine sender) {
    return entries.getOrDefault(sender, 0) / (double) (lastIndex(leader) - firstIndex);
  }

  /** The root has kept its leader and its cover, and nobody has needed a copy. */
  private void assertUndisturbed() {
    sim.runUntil("all have settled", () -> trades.stream().allMatch(Deal::isSettled));
    assertThat(logged)
        .noneMatch(line -> Stream.of("keeper", "leads", "copying").anyMatch(line::contains));
    assertThat(trades.stream().map(t -> t.receiver().toldMicros() - t.deliverer().sentMicros()))
        .allMatch(micros -> micros < 1_000_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeaderSendsEachEntryOnceAndTheSpareSendsTheBases(boolean keeperIsEarlier) {
    keeper.setEarlierRelease(keeperIsEarlier);

    trade(5_000);

    assertThat(timesTheLog(leader)).isBetween(0.95, 1.05);
    assertThat(timesTheLog(near)).isBetween(1.7, 2.3); // The spare's come a second at a time.
    assertThat(parts).containsOnlyKeys(far);
    assertThat(rebases).isPositive();
    assertUndisturbed();
    sim.finish();
  }

  @Test
  void theSameWithTheNearFollowerLost() {
    sim.faults().isolate(near);
    trade(1_000);
    reset();

    trade(5_000);

    assertThat(timesTheLog(far)).isBetween(0.95, 1.05);
    assertThat(parts).containsOnlyKeys(far);
    assertThat(rebases).isPositive();
    assertUndisturbed();
    sim.finish();
  }

  @Test
  void aLeaderThatIsShortOfTimeDoesNotBlameItsCarrier() {
    leader.setBusyPercent(95);
    sim.faults().slow(SlowPart.LINK, 45, List.of(leader));
    trade(1_000);
    reset();

    trade(3_000);

    assertThat(timesTheLog(leader)).isLessThan(1.1);
    sim.finish();
  }

  enum Trouble {
    CARRIER_PAUSED,
    CARRIER_KILLED,
    CARRIERS_LINKS_SLOW,
    CARRIERS_DISK_SLOW,
    CARRIER_CUT_FROM_KEEPER,
    CARRIER_CUT_FROM_SPARE,
    SPARE_CUT_FROM_KEEPER
  }

  @ParameterizedTest
  @EnumSource
  void aFollowerThatFailsStallsNeitherTheKeeperNorTheSpare(Trouble trouble) {
    Runnable mend = cause(trouble);

    trade(7_000);

    assertUndisturbed();
    assertThat(rebases).isPositive();
    sim.runUntil("the spare is level", () -> lastIndex(far) >= lastIndex(leader));
    mend.run();
    sim.finish();
  }

  private Runnable cause(Trouble trouble) {
    switch (trouble) {
      case CARRIER_PAUSED -> sim.faults().pause(near);
      case CARRIER_KILLED -> sim.faults().kill(near);
      case CARRIERS_LINKS_SLOW -> sim.faults().slow(SlowPart.LINK, 150, List.of(near));
      case CARRIERS_DISK_SLOW -> sim.faults().slowDisk(near, 150_000);
      case CARRIER_CUT_FROM_KEEPER -> {
        return cut(near.id(), keeper.id());
      }
      case CARRIER_CUT_FROM_SPARE -> {
        return cut(near.id(), far.id());
      }
      case SPARE_CUT_FROM_KEEPER -> {
        return cut(far.id(), keeper.id());
      }
    }
    return () -> {};
  }

  private Runnable cut(HostId from, HostId to) {
    sim.world().wires().between(from, to).cut();
    return sim.world().wires().between(from, to)::mend;
  }

  @Test
  void theNearFollowerIsCountedOnAgainAfterAPause() {
    var pause = sim.faults().pause(near);
    trade(1_000);
    pause.heal();
    trade(3_000);
    reset();

    trade(3_000);

    assertThat(timesTheLog(leader)).isLessThan(1.05);
    assertThat(timesTheLog(far)).isZero();
    sim.finish();
  }

  @Test
  void aRootThatLosesEveryDiskComesBackFromWhatItsFollowersSent() {
    trade(5_000);
    assertThat(parts).containsOnlyKeys(far);

    sim.faults().ofKeepers().wipe(root);
    sim.oracle().forgetWhatNeverLeft(root);
    sim.heal();

    assertThat(trades).allMatch(Deal::isSettled);
    sim.finish();
  }
}
