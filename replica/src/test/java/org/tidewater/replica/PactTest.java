package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;

/** Two replicas of three restart in turn beside a dead one. The cash root has no other stand-in. */
class PactTest extends KeptNetwork {
  enum Disk {
    SAME,
    OLD,
    EMPTY
  }

  private final Machine leader = rig.leader(RESERVE);
  private final Machine follower = rig.followers(RESERVE).getFirst();
  private final Machine third = rig.followers(RESERVE).getLast();

  /** As when a process ends on a machine that stays up. */
  private void kill(Machine victim) {
    victim.kill();
    refuse(victim);
  }

  private void hangUp(Machine from) {
    tellPeers(from, peer -> peer.lost(from));
  }

  private void refuse(Machine from) {
    tellPeers(
        from,
        peer -> {
          peer.lost(from);
          peer.refused(from);
        });
  }

  private void tellPeers(Machine from, Consumer<Machine> news) {
    rig.run(5);
    rig.group(from.ledger()).stream()
        .filter(peer -> peer.isRunning() && !peer.equals(from))
        .forEach(news);
    rig.run(20);
  }

  private void restart(Machine machine, MemoryDisk disk) {
    kill(machine);
    machine.restartWith(disk);
  }

  private void assertServes(LedgerName ledger, String next, String... earlier) {
    open(ledger, next);
    assertReads(ledger, earlier);
  }

  @ParameterizedTest
  @CsvSource({
    "SAME, false",
    "OLD, false",
    "EMPTY, false",
    "SAME, true",
    "OLD, true",
    "EMPTY, true"
  })
  void eitherComesBackOnAnyDiskAndThenSoDoesTheOther(Disk disk, boolean leaderFirst) {
    Machine first = leaderFirst ? leader : follower;
    Machine second = leaderFirst ? follower : leader;
    MemoryDisk old = first.disk.backup();
    kill(third);
    open(RESERVE, "one");

    restart(
        first,
        switch (disk) {
          case SAME -> first.disk;
          case OLD -> old;
          case EMPTY -> new MemoryDisk();
        });
    rig.runUntil(() -> first.status().isCaughtUp());
    assertServes(RESERVE, "two", "one");
    restart(second, second.disk);
    rig.runUntil(() -> second.status().isCaughtUp());
    assertServes(RESERVE, "three", "one", "two");

    third.start();
    assertHas(RESERVE, "one", "two", "three");
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "down", "restarted"})
  void aLedgerWithARefereeDoesSoWhateverHasBecomeOfItsKeeper(String keeperIs) {
    List<Machine> followers = rig.followers(SELLER);
    kill(followers.getFirst());
    open(SELLER, "one");
    kill(followers.getLast());
    if (!keeperIs.equals("running")) {
      keeper.kill();
    }
    if (keeperIs.equals("restarted")) {
      keeper.start();
    }

    followers.getLast().start();

    // The keeper's run would stand in only after two seconds.
    assertThat(rig.runUntil(() -> followers.getLast().status().isCaughtUp())).isLessThan(2_000);
    assertServes(SELLER, "two", "one");
  }

  @Test
  void anEmptyDiskRejoinsThoughTheKeeperWasStoppedMeanwhile() {
    kill(rig.followers(SELLER).getFirst());
    open(SELLER, "one");
    Machine second = rig.leader(SELLER);
    kill(second);
    keeper.stop();
    keeper.start();

    second.restartWith(new MemoryDisk());

    assertServes(SELLER, "two", "one");
  }

  @Test
  void aDeadLeadersAppendThatIsPassedOnLateIsNoSignOfLife() {
    long sinceMillis = rig.nowMillis;
    open(RESERVE, "one");
    rig.run(500);
    Frame.Peer append = lastFrame(leader, third, PeerMessage.Append.class, sinceMillis);
    kill(leader);
    sinceMillis = rig.nowMillis;
    open(RESERVE, "two");
    int carriersToken = lastFrame(follower, third, PeerMessage.class, sinceMillis).token();
    List<Machine> group = rig.group(RESERVE);
    var passed =
        new PeerMessage.Passed(
            group.indexOf(leader), append.token(), (PeerMessage.Append) append.message());
    var envelope =
        new Envelope(
            RESERVE, RESERVE, group.indexOf(follower), new Frame.Peer(carriersToken, passed));
    new Rig.Sent(rig.nowMillis, follower, third, envelope).deliver();
    rig.run(2_000);

    restart(third, third.disk);

    assertServes(RESERVE, "three", "one", "two");
  }

  private Frame.Peer lastFrame(Machine from, Machine to, Class<?> type, long sinceMillis) {
    return rig.sentSince(sinceMillis).stream()
        .filter(sent -> sent.from().equals(from) && sent.to().equals(to))
        .filter(sent -> type.isInstance(sent.peerMessage()))
        .map(sent -> (Frame.Peer) sent.envelope().frame())
        .toList()
        .getLast();
  }

  @Test
  void onceTheThirdIsBackItAndEitherOfThemAreAMajority() {
    kill(third);
    open(RESERVE, "one");
    third.start();
    rig.runUntil(() -> third.status().isCaughtUp());

    kill(leader);

    assertServes(RESERVE, "two", "one");
  }

  @Test
  void aPeerThatWasCutOffSinceThenNoLongerAnswersForAnOldDisk() {
    kill(third);
    MemoryDisk old = follower.disk.backup();
    third.start();
    rig.runUntil(() -> third.status().isCaughtUp());
    rig.drop = frame -> frame.touches(leader);
    rig.runUntil(() -> !leader.status().isLeader());
    open(RESERVE, "confirmed");

    kill(third);
    restart(follower, old);
    rig.drop = _ -> false;
    rig.run(10_000);

    assertThat(follower.status().phase()).isEqualTo(Phase.PROBING);
    third.start();
    assertHas(RESERVE, "confirmed");
  }

  /** A replica that hears nothing gives up its connections, and still listens. */
  @Test
  void aThirdThatOnlyHungUpServesWithTheOneThatOutlivesTheLeader() {
    third.paused = true;
    hangUp(third);
    rig.run(2_000);

    leader.cutPower();
    third.paused = false;

    open(RESERVE, "later");
  }

  @Test
  @ExpectedToFail(value = "pact-outlives-partner", withExceptions = AssertionError.class)
  void soDoesOneWhoseFirewallRefusedThem() {
    third.paused = true;
    refuse(third);

    leader.cutPower();
    third.paused = false;

    open(RESERVE, "later");
  }

  /** The third was never dead. Its partner's word would be false if the follower went with it. */
  @Test
  void oneThatHasPledgedWaitsForItsPartnerOrAnOperator() {
    third.paused = true;
    refuse(third);
    rig.drop = frame -> frame.touches(leader);
    third.paused = false;
    rig.run(10_000);

    assertThat(List.of(follower, third)).noneMatch(machine -> machine.status().isLeader());
    assertThat(follower.warnings).anyMatch(text -> text.contains("'tidewater vouch --ledger"));

    kill(leader);
    assertThat(follower.replica().vouchForDisk()).isTrue();
    open(RESERVE, "later");
  }

  @Test
  void aRefusalBetweenTheFollowersAloneBindsNobody() {
    rig.drop = frame -> frame.touches(follower) && frame.touches(third);
    follower.lost(third);
    follower.refused(third);
    rig.run(3_000);
    rig.drop = _ -> false;

    leader.cutPower();

    open(RESERVE, "later");
  }

  @Test
  void theKeeperStillStandsInForAPartnerThatDiesBeforeTheThirdReturns() {
    Machine partner = rig.leader(SELLER);
    Machine returning = rig.followers(SELLER).getFirst();
    kill(returning);
    open(SELLER, "one");
    kill(partner);

    returning.start();

    await(SELLER, State.COVERED);
    assertServes(SELLER, "two", "one");
  }

  @Test
  void aWholeGroupSaysNothingOfPacts() {
    kill(third);
    third.start();
    rig.runUntil(() -> third.status().isCaughtUp());
    rig.run(2_000);
    long sinceMillis = rig.nowMillis;
    rig.run(5_000);

    assertThat(rig.sentSince(sinceMillis))
        .isNotEmpty()
        .noneMatch(sent -> sent.envelope().frame() instanceof Frame.Peer(_, PeerMessage.Terms _));
  }
}
