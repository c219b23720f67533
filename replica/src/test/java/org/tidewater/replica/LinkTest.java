package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;

/** Real trades over links that lose, repeat and reorder, between ledgers that change leader. */
class LinkTest {
  private static final List<LedgerName> ALL = List.of(Rig.CSD, Rig.RESERVE, Rig.SELLER, Rig.BUYER);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyTradeSettlesAndEveryOutboxEmpties(long seed) {
    Rig rig = Orders.funded(Rig.network(seed));
    rig.unreliability = 0.05;
    for (int i = 0; i < 12; i++) {
      Orders.trade(rig, "trade" + i);
      rig.run(rig.random.nextInt(20));
      Machine victim = rig.leader(ALL.get(i % ALL.size()));
      victim.restartWith(victim.disk);
      rig.runUntil(() -> victim.status().isCaughtUp());
    }
    for (int i = 0; i < 12; i++) {
      Orders.awaitStatus(rig, Rig.SELLER, "trade" + i, Status.SETTLED);
      Orders.awaitStatus(rig, Rig.BUYER, "trade" + i, Status.SETTLED);
    }

    rig.runUntil(() ->
        link(rig, Rig.SELLER, Rig.CSD).backlog() + link(rig, Rig.CSD, Rig.SELLER).backlog() == 0);
    assertThat(link(rig, Rig.CSD, Rig.SELLER).received())
        .isEqualTo(link(rig, Rig.SELLER, Rig.CSD).sent());
    ALL.forEach(rig::assertAgreed);
  }

  @Test
  void onlyABusyLeaderWithNoReaderNaps() {
    Rig rig = Orders.funded(Rig.network(1));
    Machine buyer = rig.leader(Rig.BUYER);
    rig.run(2_000);
    Orders.trade(rig, "alone");
    assertThat(napsWithin(rig, buyer, 500)).isFalse();

    for (int i = 0; i < 80; i++) {
      Orders.trade(rig, "busy" + i);
    }
    assertThat(napsWithin(rig, buyer, 80)).isTrue();

    buyer.replica().readFresh(Set.of(), _ -> 0, _ -> {});
    buyer.replica().submit(List.of(Orders.open("held")), _ -> {});
    assertThat(napsWithin(rig, buyer, 240)).isFalse();
  }

  @Test
  void aLeaderWhoseCommitIsUnderWayNapsOnlyIfItsFollowersCanWakeIt() {
    Rig rig = Orders.funded(Rig.network(1));
    Machine buyer = rig.leader(Rig.BUYER);
    for (int i = 0; i < 80; i++) {
      Orders.trade(rig, "busy" + i);
    }
    rig.drop = frame -> frame.to().equals(buyer) && frame.is(PeerMessage.Appended.class);
    rig.runUntil(() -> buyer.status().lastIndex() > buyer.status().appliedIndex());
    buyer.replica().submit(List.of(Orders.open("held")), _ -> {});
    rig.run(2);

    assertThat(buyer.host.napUntilMillis(false)).isZero();
    assertThat(buyer.host.napUntilMillis(true)).isGreaterThan(rig.nowMillis);
    List<HostId> heeded = new ArrayList<>();
    buyer.host.heed(heeded::add);
    assertThat(heeded)
        .containsAll(rig.followers(Rig.BUYER).stream().map(one -> one.config.id()).toList());
  }

  private static boolean napsWithin(Rig rig, Machine machine, int millis) {
    boolean naps = false;
    for (int i = 0; i < millis && !naps; i++) {
      rig.run(1);
      naps = machine.host.napUntilMillis(false) > rig.nowMillis;
    }
    return naps;
  }

  @Test
  void onlyCommittedPositionsAreAcknowledged() {
    Rig rig = Orders.funded(Rig.network(1));
    Machine root = rig.leader(Rig.CSD);
    long received = link(rig, Rig.CSD, Rig.BUYER).received();
    rig.followers(Rig.CSD).forEach(machine -> machine.paused = true);
    Orders.trade(rig, "trade");
    rig.run(700);

    assertThat(rig.sent)
        .filteredOn(frame -> frame.from().equals(root) && frame.to().ledger().equals(Rig.BUYER))
        .map(frame -> frame.envelope().frame())
        .contains(new LinkFrame.Resume(received, received + 1, false, received + 1))
        .noneMatch(frame -> frame instanceof LinkFrame.Messages m && m.acknowledged() > received);
  }

  @Test
  void aSilentNeighbourIsLoggedAsStalledUntilItAnswers() {
    Rig rig = Orders.funded(Rig.network(1));
    rig.run(2_000);
    rig.drop = frame -> frame.is(LinkFrame.class) && frame.from().ledger().equals(Rig.RESERVE);
    Orders.trade(rig, "trade");

    assertThat(rig.runUntil(() -> link(rig, Rig.SELLER, Rig.RESERVE).isStalled()))
        .isBetween(1_900L, 2_100L);
    rig.drop = _ -> false;
    rig.runUntil(() -> !link(rig, Rig.SELLER, Rig.RESERVE).isStalled());
    Orders.awaitStatus(rig, Rig.SELLER, "trade", Status.SETTLED);
  }

  @Test
  void aChildThatIsFarBehindIsNotHeardUntilItCatchesUp() {
    Limits fewUnacknowledged =
        new Limits(
            100,
            100,
            1_000,
            60_000,
            100,
            100,
            4,
            100,
            Limits.DEFAULT.postingsMillis(),
            Limits.DEFAULT.pageBytes(),
            Limits.NO_MEMORY_LIMIT);
    Rig rig = new Rig(1, 3, Rig.SMALL, fewUnacknowledged, ALL.toArray(LedgerName[]::new));
    Orders.funded(rig.settled());
    for (int i = 0; i < 12; i++) {
      Orders.expectInVain(rig, Rig.BUYER, "vain" + i, 12_000);
    }
    rig.run(2_500);
    rig.drop = frame -> frame.is(LinkFrame.Messages.class);
    rig.run(4_000);
    assertThat(link(rig, Rig.CSD, Rig.BUYER).backlog()).isEqualTo(12);

    long heard = link(rig, Rig.CSD, Rig.BUYER).received();
    rig.drop = frame -> frame.is(LinkFrame.Messages.class) && frame.to().ledger().equals(Rig.BUYER);
    rig.run(1_000);
    assertThat(link(rig, Rig.BUYER, Rig.CSD).sent()).isGreaterThan(heard);
    assertThat(link(rig, Rig.CSD, Rig.BUYER).received()).isEqualTo(heard);

    rig.drop = _ -> false;
    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.BUYER, "trade", Status.SETTLED);
  }

  @Test
  void nothingThatANeighbourSendsHaltsAReplica() {
    Rig rig = Orders.funded(Rig.network(1));
    Orders.trade(rig, "trade");
    rig.read(rig.leader(Rig.SELLER), _ -> 0);
    List<Rig.Sent> samples = rig.sent.stream().filter(frame -> frame.is(LinkFrame.class)).toList();
    for (int i = 0; i < 20_000; i++) {
      Rig.Sent sample = samples.get(rig.random.nextInt(samples.size()));
      byte[] packet = PacketCodec.encode(List.of(sample.envelope()));
      packet[rig.random.nextInt(packet.length)] = (byte) rig.random.nextInt();
      sample.to().receive(sample.from().config.id(), packet);
      rig.run(i % 2);
    }

    assertThat(rig.leader(Rig.CSD).host.stats().refusedFrames()).isPositive();
    assertThat(rig.leader(Rig.CSD).warnings).hasSizeLessThan(20);
    rig.commit(rig.leader(Rig.CSD), Orders.open("still-here"));
  }

  @Test
  void aHostMaySpeakOnlyForItsOwnLedgersAndOnlyToTheirNeighbours() {
    Rig rig = Rig.network(1);
    Machine target = rig.leader(Rig.SELLER);
    Frame resume = new LinkFrame.Resume(0, 0, true, 0);
    List<Envelope> forged =
        List.of(
            new Envelope(Rig.SELLER, Rig.BUYER, 0, resume),
            new Envelope(Rig.SELLER, Rig.RESERVE, 0, resume),
            new Envelope(Rig.SELLER, Rig.CSD, 9, resume),
            new Envelope(Rig.SELLER, Rig.CSD, 0, new Frame.Detoured(3, LinkFrame.Probe.CALL)),
            new Envelope(Rig.BUYER, Rig.CSD, 0, resume),
            new Envelope(
                Rig.SELLER, Rig.CSD, 0, new Frame.Peer(0, new PeerMessage.Barrier(0, 0, 0))));

    target.receive(new HostId("csd-0"), PacketCodec.encode(forged));
    target.receive(new HostId("buyer-0"), PacketCodec.encode(forged));
    assertThat(target.host.stats().refusedFrames()).isEqualTo(2L * forged.size());
  }

  @Test
  void workInsideALedgerChangesNoFrameOutsideIt() {
    assertThat(framesBetweenLedgers(300)).isEqualTo(framesBetweenLedgers(0)).isNotEmpty();
  }

  private static List<String> framesBetweenLedgers(int privateEntries) {
    Rig rig = Rig.network(1);
    long start = rig.nowMillis;
    for (int i = 0; i < privateEntries; i++) {
      rig.commit(rig.followers(Rig.SELLER).getFirst(), Orders.open("private" + i));
      rig.read(rig.leader(Rig.SELLER), _ -> 0);
    }
    rig.run(start + 5_000 - rig.nowMillis);
    Orders.trade(Orders.funded(rig), "trade");
    rig.read(rig.leader(Rig.SELLER), _ -> 0);
    rig.run(3_000);
    assertThat(rig.sent).anyMatch(frame -> frame.is(LinkFrame.Sync.class));
    return rig.sent.stream()
        .filter(frame -> frame.is(LinkFrame.class))
        .map(Rig.Sent::toBytes)
        .toList();
  }

  private static Link link(Rig rig, LedgerName at, LedgerName neighbour) {
    return rig.leader(at).replica().inspect().links().get(neighbour);
  }
}
