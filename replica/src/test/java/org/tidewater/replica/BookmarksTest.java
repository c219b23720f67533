package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.replica.Rig.CSD;
import static org.tidewater.replica.Rig.RESERVE;
import static org.tidewater.replica.Rig.SELLER;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CoverTag;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus.State;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/** A parent's bookmark shows work that the ledger's machines and its keeper have all lost. */
class BookmarksTest extends KeptNetwork {
  private void assertHalts(LedgerName ledger) {
    rig.run(8_000);
    assertThat(rig.leader(ledger).replica().fitness()).isEqualTo(Fitness.HALTED);
    assertServesNobody(ledger);
  }

  @ParameterizedTest
  @FieldSource("ALL")
  void aRollbackWithTheKeeperIsNoticedThoughNoTagFollowedTheWork(LedgerName ledger) {
    Runnable rollBack = snapshot(ledger);
    rig.commit(rig.followers(ledger).getFirst(), Orders.open("confirmed"));
    emptyKeeper();
    rollBack.run();

    rig.runUntil(() -> {
      assertThat(rig.group(ledger)).noneMatch(machine -> machine.replica().isOpen());
      return status(ledger).state() == State.HALTED;
    });
  }

  private void haltByALoggedBookmark() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    rig.group(SELLER).forEach(Machine::kill);
    rig.run(300);
    restart(CSD);
    restart(RESERVE);
    emptyKeeper();
    rollBack.run();

    assertHalts(SELLER);
  }

  @Test
  void andIfTheOtherParentWasDownMeanwhile() {
    rig.group(CSD).forEach(Machine::kill);
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    emptyKeeper();
    rollBack.run();
    rig.group(CSD).forEach(Machine::start);

    assertHalts(SELLER);
  }

  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, false", "false, true, false"})
  void aStartThatNeitherAParentNorARunCanProveRaisesAnAlarm(
      boolean parentsStayOut, boolean keeperIsLost, boolean alarms) {
    rig.drop = frame -> frame.from().ledger().equals(SELLER) != frame.to().ledger().equals(SELLER);
    rig.run(2_000);
    if (!parentsStayOut) {
      rig.drop = _ -> false;
    }
    Runnable rollBack = snapshot(SELLER);
    if (parentsStayOut) {
      open(SELLER, "confirmed");
    }
    rig.group(SELLER).forEach(Machine::kill);
    if (keeperIsLost) {
      emptyKeeper();
    }
    rollBack.run();
    rig.drop = _ -> false;
    await(SELLER, State.COVERED);

    LedgerReader books = rig.leader(SELLER).replica().inspect();
    assertThat(books.health(0).alarms().containsKey(Alarm.UNPROVED_START)).isEqualTo(alarms);
  }

  @Test
  void soIsThatOfAnUncoveredLedgerWithItsReferee() {
    keeper.kill();
    ALL.forEach(ledger -> await(ledger, State.UNCOVERED));
    // Or the depository would find the referee out.
    rig.drop = frame -> frame.from().ledger().equals(RESERVE) && frame.to().ledger().equals(CSD);
    rig.run(2_000);
    List<Machine> machines =
        Stream.of(SELLER, RESERVE).flatMap(one -> rig.group(one).stream()).toList();
    List<MemoryDisk> old = machines.stream().map(machine -> machine.disk.backup()).toList();

    open(SELLER, "confirmed");
    machines.forEach(machine -> machine.restartWith(old.get(machines.indexOf(machine))));
    rig.drop = _ -> false;

    assertHalts(SELLER);
  }

  @Test
  void andThatOfALedgerWithNoKeeperEachTimeItsLossIsAccepted() {
    Rig bare = Orders.funded(Rig.network(1));
    List<Machine> group = bare.group(SELLER);
    group.forEach(machine -> machine.placeBookmarks("seller"));
    bare.run(2_000);
    List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
    group.forEach(machine -> machine.restartWith(machine.disk));

    for (int time = 0; time < 2; time++) {
      bare.run(3_000);
      assertThat(bare.leader(SELLER).replica().fitness()).isEqualTo(Fitness.SERVING);
      bare.commit(bare.leader(SELLER), Orders.open("local"));
      group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine)).backup()));
      bare.run(5_000);
      assertThat(bare.leader(SELLER).replica().fitness()).isEqualTo(Fitness.HALTED);
      assertThat(bare.leader(SELLER).replica().acceptLoss()).isTrue();
    }
  }

  @Test
  void aLedgerWithNoKeeperServesAfterASecondLossOnDisksThatShowTheFirst() {
    Rig bare = Orders.funded(Rig.network(1));
    List<Machine> group = bare.group(SELLER);
    group.forEach(machine -> machine.placeBookmarks("seller"));
    group.forEach(machine -> machine.restartWith(machine.disk));
    bare.run(3_000);

    for (int time = 0; time < 2; time++) {
      List<MemoryDisk> old = group.stream().map(machine -> machine.disk.backup()).toList();
      bare.commit(bare.leader(SELLER), Orders.open("local"));
      group.forEach(machine -> machine.restartWith(old.get(group.indexOf(machine))));
      bare.run(5_000);
      assertThat(bare.leader(SELLER).replica().fitness()).isEqualTo(Fitness.HALTED);
      assertThat(bare.leader(SELLER).replica().acceptLoss()).isTrue();
      bare.run(3_000);

      assertThat(bare.leader(SELLER).replica().isOpen()).as("after loss %d", time + 1).isTrue();
    }
    bare.commit(bare.leader(SELLER), Orders.open("since"));
  }

  @Test
  void theLoggedBookmarkOfAHistoryThatWasGivenUpHaltsNobody() {
    haltByALoggedBookmark();
    rig.runUntil(() -> rig.leader(SELLER).replica().acceptLoss());
    open(SELLER, "since");

    restart(CSD);
    rig.run(5_000);

    assertHas(SELLER, "since");
  }

  @Test
  void theRightDisksServeAfterOldOnesWereFoundOut() {
    List<Machine> group = rig.group(SELLER);
    List<MemoryDisk> right = group.stream().map(machine -> machine.disk).toList();
    haltByALoggedBookmark();

    group.forEach(machine -> machine.restartWith(right.get(group.indexOf(machine))));

    assertHas(SELLER, "confirmed");
  }

  @Test
  void aRestoreComesBackDrainedThoughEveryMarkHasGoneBackToo() throws IOException {
    List<Machine> group = rig.group(SELLER);
    rig.run(2_000);
    group.forEach(machine -> machine.keepsMark = true);
    restart(SELLER);
    group.forEach(machine -> machine.keepsMark = false);
    await(SELLER, State.COVERED);
    MemoryDisk backup = rig.backUp(SELLER);
    rig.commit(rig.leader(SELLER), new Command.RequireTotals(true, Revision.ANY));
    emptyKeeper();

    group.forEach(one -> one.restartWith(one.equals(group.getLast()) ? backup : new MemoryDisk()));

    await(SELLER, State.COVERED);
    assertThat(rig.leader(SELLER).replica().inspect().closures().isDraining()).isTrue();
  }

  @Test
  void aParentGetsAsManyOfOneSizeWhateverTheWork() {
    rig.run(1_000);
    assertThat(placedInTwoSeconds(20)).isEqualTo(placedInTwoSeconds(0)).hasSize(40);
  }

  @Test
  void oneLeavesWithTheMessagesOfAnEntry() {
    for (int trade = 0; trade < 5; trade++) {
      rig.run(1_013);
      long sinceMillis = rig.nowMillis;
      assertTrades("trade" + trade);

      List<Rig.Sent> up =
          rig.sentSince(sinceMillis).stream()
              .filter(frame -> frame.from().ledger().equals(SELLER))
              .filter(frame -> frame.to().ledger().equals(CSD))
              .toList();
      long firstMillis =
          up.stream()
              .filter(
                  one -> one.content() instanceof LinkFrame.Messages m && !m.messages().isEmpty())
              .findFirst()
              .orElseThrow()
              .atMillis();
      // The last one may still be awaiting its answer.
      assertThat(up)
          .filteredOn(frame -> frame.is(LinkFrame.Place.class))
          .anyMatch(frame -> frame.atMillis() >= firstMillis && frame.atMillis() < firstMillis + 5);
    }
  }

  @Test
  void aSpareGetsThemInBatchesUntilTheOtherFollowerFallsSilent() {
    rig.run(2_000);
    List<Machine> followers = new ArrayList<>(rig.followers(CSD));
    long sinceMillis = rig.nowMillis;
    rig.run(2_000);
    followers.sort(Comparator.comparingLong(one -> timesTold(one, sinceMillis)));
    assertThat(timesTold(followers.getFirst(), sinceMillis)).isBetween(8L, 11L);
    assertThat(timesTold(followers.getLast(), sinceMillis)).isGreaterThanOrEqualTo(40);

    followers.getLast().paused = true;
    rig.run(200);
    long pausedMillis = rig.nowMillis;
    rig.run(2_000);

    assertThat(timesTold(followers.getFirst(), pausedMillis)).isGreaterThanOrEqualTo(40);
  }

  private long timesTold(Machine follower, long sinceMillis) {
    return rig.sentSince(sinceMillis).stream()
        .filter(frame -> frame.to().equals(follower) && frame.is(PeerMessage.Bookmarked.class))
        .map(Rig.Sent::atMillis)
        .distinct()
        .count();
  }

  private List<String> placedInTwoSeconds(int writes) {
    long sinceMillis = rig.nowMillis;
    for (int i = 0; i < writes; i++) {
      rig.leader(SELLER).replica().submit(List.of(Orders.open("local")), _ -> {});
      rig.run(37);
    }
    rig.runUntil(() -> rig.nowMillis >= sinceMillis + 2_000);
    Map<Bookmark, String> seen = new LinkedHashMap<>();
    for (Rig.Sent frame : rig.sentSince(sinceMillis)) {
      if (frame.from().ledger().equals(SELLER)
          && frame.content() instanceof LinkFrame.Place place) {
        seen.put(
            place.next(), (frame.atMillis() - sinceMillis) + " " + place.next().sealed().length);
      }
    }
    return List.copyOf(seen.values());
  }

  @Test
  void parentsOfAnEarlierReleaseAreSentNoneAndKeepNobodyWaiting() {
    List<Rig.Sent> answers = new ArrayList<>();
    rig.drop =
        frame -> {
          boolean isCall =
              frame.from().ledger().equals(SELLER) && frame.content().equals(LinkFrame.Place.CALL);
          if (isCall) {
            var glance = new LinkFrame.Swapped(LinkFrame.Place.CALL.nonce(), CoverTag.NONE);
            answers.add(
                new Rig.Sent(
                    0,
                    frame.to(),
                    frame.from(),
                    new Envelope(
                        SELLER,
                        frame.to().ledger(),
                        rig.group(frame.to().ledger()).indexOf(frame.to()),
                        glance)));
          }
          return isCall;
        };
    long sinceMillis = rig.nowMillis;
    restart(SELLER);
    rig.runUntil(() -> !answers.isEmpty());
    answers.forEach(Rig.Sent::deliver);
    long calledMillis = rig.nowMillis;

    open(SELLER, "served");

    assertThat(rig.nowMillis - calledMillis).isLessThan(200);
    assertThat(rig.sentSince(sinceMillis))
        .noneMatch(
            frame -> frame.from().ledger().equals(SELLER) && frame.is(LinkFrame.Place.class));
  }

  @Test
  void aParentsLeaderThatIsCutOffFromItsFollowersTakesNone() {
    Runnable rollBack = snapshot(SELLER);
    Machine cutOff = rig.leader(CSD);
    rig.drop = frame -> frame.touches(cutOff) && frame.from().ledger().equals(frame.to().ledger());
    open(SELLER, "confirmed");
    rig.group(SELLER).forEach(Machine::kill);
    rig.run(3_000);
    rig.drop = _ -> false;
    emptyKeeper();
    rollBack.run();

    assertHalts(SELLER);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void theParentsNextLeaderLogsOneThatOnlyOneFollowerHeld(int deaf, boolean restartsAtOnce) {
    Runnable rollBack = snapshot(SELLER);
    Machine leader = rig.leader(CSD);
    Machine unaware = rig.followers(CSD).get(deaf);
    rig.drop = frame -> frame.to().equals(unaware) && frame.is(PeerMessage.Bookmarked.class);
    open(SELLER, "confirmed");
    rig.group(SELLER).forEach(Machine::kill);
    leader.kill();
    if (restartsAtOnce) {
      leader.start();
    }
    rig.drop = _ -> false;
    rig.run(3_000);
    restart(CSD);
    emptyKeeper();
    rollBack.run();

    assertHalts(SELLER);
  }

  @Test
  void oldBooksThatReachTheSamePositionAgainDoNotPassForTheLostOnes() {
    Orders.expectInVain(rig, SELLER, "due", 12_000);
    Runnable rollBack = snapshot(SELLER);
    rig.leader(SELLER).kill();
    open(SELLER, "confirmed");
    ReplicaStatus lost = rig.leader(SELLER).status();
    emptyKeeper();
    rig.drop = frame -> frame.from().ledger().equals(SELLER) && frame.to().ledger().equals(CSD);
    rollBack.run();
    rig.run(15_000);
    assertThat(rig.leader(SELLER).status().term()).isEqualTo(lost.term());
    assertThat(rig.leader(SELLER).status().appliedIndex()).isGreaterThan(lost.appliedIndex());
    assertThat(rig.leader(SELLER).replica().fitness()).isEqualTo(Fitness.PARENT_UNHEARD);

    rig.drop = _ -> false;

    assertHalts(SELLER);
  }

  @Test
  void aFollowerThatHasJustRestartedIsToldOfThemAndHoldsUpNoFailover() {
    Runnable rollBack = snapshot(SELLER);
    Machine leader = rig.leader(CSD);
    Machine restarted = rig.followers(CSD).getFirst();
    Machine unaware = rig.followers(CSD).getLast();
    rig.drop = frame -> frame.to().equals(unaware) && frame.is(PeerMessage.Bookmarked.class);
    open(SELLER, "confirmed");
    rig.group(SELLER).forEach(Machine::kill);
    restarted.restartWith(restarted.disk);
    rig.runUntil(() -> restarted.status().isCaughtUp());
    rig.run(10);
    leader.kill();
    rig.drop = _ -> false;

    rig.runUntil(() -> rig.findLeader(CSD) != null);
    long electedMillis = rig.nowMillis;
    rig.run(500);

    assertThat(rig.sentSince(electedMillis))
        .anyMatch(
            sent -> sent.from().ledger().equals(CSD) && sent.is(PeerMessage.Bookmarked.class));
    emptyKeeper();
    rollBack.run();
    assertHalts(SELLER);
  }

  @Test
  void aBookmarkOutlivesTheLeaderThatTookIt() {
    Runnable rollBack = snapshot(SELLER);
    open(SELLER, "confirmed");
    rig.leader(CSD).kill();
    emptyKeeper();
    rollBack.run();

    assertHalts(SELLER);
  }
}
