package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.KeeperFrame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;
import org.tidewater.simulator.client.Deal;
import org.tidewater.simulator.layout.Layout;
import org.tidewater.simulator.layout.TopologyBuilder;
import org.tidewater.simulator.world.SimulatedMachine;

/** A busy institution whose followers are far away, as when a site is lost. */
class CrowdedLeaderTest {
  private static final int FAR_MICROS = 5_000;
  private static final int SECONDS = 5;

  private final Simulation sim =
      Simulation.start(Layout.of(TopologyBuilder.ofInstitutions("alice", "bob")).kept(false), 1);
  private final SimulatedMachine leader = sim.leader("alice");
  private final List<Deal> trades = new ArrayList<>();
  private final List<Frame> sent = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"67, 12, 16", "79, 6, 8"})
  void fewerEntriesMeanFewerPackets(int busyPercent, int leastASecond, int mostASecond) {
    for (SimulatedMachine from : sim.group("alice")) {
      for (SimulatedMachine to : sim.group("alice")) {
        sim.world().wires().between(from.id(), to.id()).setLatency(FAR_MICROS, 200);
      }
    }
    sim.group("alice").forEach(machine -> machine.setBusyPercent(busyPercent));
    sim.fund("alice", TopologyBuilder.SHARES, 10_000);
    sim.fund("bob", TopologyBuilder.CASH, 10_000);
    sim.clients().stayWithLeaders();
    // A leader goes by the quickest round trip of its term.
    SimulatedMachine distant = sim.followers("alice").getFirst();
    int successor = sim.group("alice").indexOf(distant);
    leader.call(sim.ledger("alice"), replica -> replica.handOver(successor));
    trade(SECONDS);
    assertThat(sim.leader("alice")).isEqualTo(distant);
    distant.watch(
        new SimulatedMachine.Watcher() {
          @Override
          public void sent(SimulatedMachine machine, List<byte[]> packets) {
            packets.forEach(p -> PacketCodec.decode(p).forEach(one -> sent.add(one.frame())));
          }
        });

    trade(SECONDS);

    double entries = aSecond(frame -> frame instanceof Frame.Peer(_, PeerMessage.OnDisk _));
    assertThat(entries).isBetween((double) leastASecond, (double) mostASecond);
    // The spare hears up to four times a second.
    assertThat(aSecond(frame -> frame instanceof Frame.Peer(_, PeerMessage.Append _)))
        .isBetween(entries, entries + 4);
    assertThat(aSecond(KeeperFrame.Append.class::isInstance)).isBetween(entries, entries + 1);
    assertThat(aSecond(LinkFrame.Place.class::isInstance)).isBetween(entries - 1, entries * 1.5);
    sim.runUntil("all have settled", () -> trades.stream().allMatch(Deal::isSettled));
  }

  private double aSecond(Predicate<Frame> kind) {
    return sent.stream().filter(kind).count() / (double) SECONDS;
  }

  private void trade(int seconds) {
    for (int left = seconds * 1_000; left > 0; left -= 10) {
      trades.add(sim.trade("alice", "bob", 1, 1));
      sim.runFor(10);
    }
  }
}
