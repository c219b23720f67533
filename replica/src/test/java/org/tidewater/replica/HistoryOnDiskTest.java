package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.PeerMessage;

/** Pages of history through crashes, copies, damage and retention. */
class HistoryOnDiskTest {
  private static final long KEEP_MILLIS = 20_000;
  private static final int COUNT = 600;
  private static final int IN_SECOND_PAGE = MemoryDisk.PAGE_BYTES + 44;
  private static final Limits LIMITS =
      new Limits(
          100,
          100,
          100_000,
          KEEP_MILLIS,
          100,
          100,
          100_000,
          100,
          KEEP_MILLIS,
          256,
          Limits.NO_MEMORY_LIMIT);

  private final Rig rig = new Rig(1, 3, Rig.SMALL, LIMITS, Rig.CSD).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine follower = rig.followers(Rig.CSD).getFirst();

  HistoryOnDiskTest() {
    Orders.write(rig, leader, "kept", COUNT);
    rig.settled();
  }

  @Test
  void aPowerCutLosesNoPageAndNeedsNoCopy() {
    follower.restartWith(follower.disk);

    assertWhole(follower, COUNT);
    assertThat(follower.warnings).isEmpty();
    assertThat(follower.notices).noneMatch(text -> text.contains("copying"));
  }

  @Test
  void aTornWriteOfASmallPageSparesTheSyncedOneBeforeIt() {
    MemoryDisk disk = new MemoryDisk();
    disk.tearsPages = true;
    LedgerReader books = leader.replica().inspect();
    DiskShelf shelf = new DiskShelf(disk, books.config());
    shelf.write(Series.POSTINGS, 0, books.shelf().read(Series.POSTINGS, 0));
    shelf.syncNow(List.of(new Extent(Series.POSTINGS, 0, 1)));
    shelf.write(Series.POSTINGS, 1, books.shelf().read(Series.POSTINGS, 1));
    disk.cutPower();

    assertThat(shelf.find(Series.POSTINGS, 0)).isNotNull();
    assertThat(shelf.find(Series.POSTINGS, 1)).isNull();
  }

  @Test
  void smallPagesThatReleaseOnePackedTogetherStillOpen() {
    follower.kill();
    for (String name : follower.disk.list().stream().filter(n -> n.contains("+")).toList()) {
      byte[] wide = follower.disk.get(name);
      ByteArrayOutputStream packed = new ByteArrayOutputStream();
      for (int at = 0; at < wide.length; at += MemoryDisk.PAGE_BYTES) {
        packed.write(wide, at, LIMITS.pageBytes());
      }
      follower.disk.delete(name);
      follower.disk.put(name.replace('+', '-'), packed.toByteArray());
    }
    follower.start();

    assertWhole(follower, COUNT);
    assertThat(follower.warnings).isEmpty();
    assertThat(follower.disk.named("postings-")).isNotEmpty().allMatch(name -> name.contains("+"));
  }

  @Test
  void anEmptyDiskIsSentEveryPageOverALossyNetworkAndKeepsThem() {
    rig.unreliability = 0.05;
    follower.restartWith(new MemoryDisk());
    rig.runUntil(() -> follower.status().isCaughtUp());
    rig.unreliability = 0;
    rig.settled();
    follower.restartWith(follower.disk);

    assertWhole(follower, COUNT);
    assertThat(follower.warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyDiskServesBeforeItHasItsOldPostingsAndThenGetsThem(boolean losesPowerMeanwhile) {
    rig.drop =
        sent ->
            sent.peerMessage() instanceof PeerMessage.PageRequest(Extent wanted)
                && wanted.series() == Series.POSTINGS
                && wanted.first() < 8;
    follower.restartWith(new MemoryDisk());
    rig.run(10_000);
    assertThat(follower.status().isCaughtUp()).isTrue();
    assertThat(follower.warnings).isEmpty();
    assertThat(follower.replica().lacksHistory()).isTrue();

    if (losesPowerMeanwhile) {
      follower.restartWith(follower.disk);
    }
    rig.drop = _ -> false;
    rig.run(10_000);
    assertWhole(follower, COUNT);
    assertThat(follower.replica().lacksHistory()).isFalse();
  }

  @Test
  void aReplicaThatLagsIsSentOnlyThePagesThatItLacks() {
    follower.cutPower();
    Orders.write(rig, leader, "later", COUNT);
    follower.start();
    long held = follower.replica().inspect().extents().getLast().end();
    assertThat(held).isPositive();

    assertWhole(follower, 2 * COUNT);
    assertThat(
            rig.sent.stream()
                .map(Rig.Sent::peerMessage)
                .filter(PeerMessage.PageRun.class::isInstance)
                .map(PeerMessage.PageRun.class::cast)
                .filter(run -> run.series() == Series.POSTINGS))
        .isNotEmpty()
        .allMatch(run -> run.first() >= held);
  }

  @Test
  void damagedOutcomesAreReportedAtAStartAndCopiedFromPeers() {
    follower.disk.flipBit(follower.disk.named("outcomes-").getFirst(), IN_SECOND_PAGE);
    follower.restartWith(follower.disk);

    assertThat(follower.warnings).anyMatch(text -> text.contains("tape is damaged"));
    assertWhole(follower, COUNT);
  }

  @Test
  void soIsADamagedIndex() {
    follower.disk.named("register_").forEach(file -> follower.disk.flipBit(file, 100));
    follower.restartWith(follower.disk);

    assertThat(follower.warnings).anyMatch(text -> text.contains("REGISTER_"));
    assertWhole(follower, COUNT);
    assertThat(Orders.has(follower.replica().inspect(), "kept0")).isTrue();
  }

  @Test
  void aStartReadsNoOldPageButOneThatWasMissed() {
    damageAnOldMove();
    follower.restartWith(follower.disk);
    assertThat(follower.warnings).isEmpty();

    assertThatThrownBy(() -> Orders.has(follower.replica().inspect(), "kept0"))
        .isInstanceOf(PageLostException.class);
    follower.restartWith(follower.disk);

    assertCopiedForTheOldMove();
  }

  @Test
  void norDoesAStartFailIfItsLogNeedsSuchAPage() {
    String file = follower.disk.named("register-").getFirst();
    damageAnOldMove();
    follower.disk.flipBit(file, 100);
    rig.commit(leader, Orders.issue("kept0", Orders.SHARE));
    Orders.write(rig, leader, "later", 2);
    rig.settled();

    follower.disk.flipBit(file, 100);
    follower.restartWith(follower.disk);

    assertCopiedForTheOldMove();
  }

  private void damageAnOldMove() {
    for (int batch = 0; batch < 100; batch++) {
      rig.submit(leader, issues("more" + batch + "-"));
    }
    rig.settled();
    follower.disk.flipBit(follower.disk.named("register-").getFirst(), 100);
  }

  private void assertCopiedForTheOldMove() {
    assertThat(follower.warnings).anyMatch(text -> text.contains("REGISTER tape is damaged"));
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(follower.replica().inspect(), "kept0")).isTrue();
  }

  @Test
  void aLookUpThatMeetsADamagedPageFailsAndThePageIsReplaced() {
    follower.disk.flipBit(follower.disk.named("register-").getFirst(), 100);
    assertThat(rig.read(follower, books -> Orders.has(books, "kept0")))
        .isEqualTo(Rig.failed(Failure.UNAVAILABLE));

    awaitWarning(follower, "replaced from a peer");
    assertThat(Rig.<Boolean>valueOf(rig.read(follower, books -> Orders.has(books, "kept0"))))
        .isTrue();
  }

  @Test
  void aPageThatWasReplacedSurvivesAPowerCut() {
    String file = follower.disk.named("postings-").getFirst();
    byte sound = follower.disk.get(file)[IN_SECOND_PAGE];
    follower.disk.flipBit(file, IN_SECOND_PAGE);
    follower.restartWith(follower.disk);
    awaitWarning(follower, "replaced from a peer");
    follower.cutPower();

    assertThat(follower.disk.get(file)[IN_SECOND_PAGE]).isEqualTo(sound);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outcomes-", "postings-"})
  void aPageThatAKilledProcessMendedButNeverSyncedIsDurableOnceAStartReliesOnIt(String tape) {
    String file = follower.disk.named(tape).getFirst();
    byte[] sound = follower.disk.get(file);
    follower.kill();
    follower.disk.flipBit(file, IN_SECOND_PAGE);
    follower.disk.putInCache(file, sound);
    follower.start();
    rig.settled();
    follower.cutPower();

    assertThat(follower.warnings).isEmpty();
    assertThat(follower.disk.get(file)).isEqualTo(sound);
  }

  @Test
  void aSnapshotThatWasRefusedIsKeptButNeverStartedFrom() {
    byte[] snapshot = follower.disk.get("snapshot-csd");
    follower.disk.flipBit(follower.disk.named("outcomes-").getFirst(), IN_SECOND_PAGE);
    follower.restartWith(follower.disk);
    follower.backgroundHeld = true;
    rig.run(1_000); // A copy writes every page again, but not its snapshot.
    follower.kill();
    follower.start();

    assertThat(follower.status().appliedIndex()).isZero();
    assertThat(follower.disk.get("refused-snapshot-csd")).isEqualTo(snapshot);
    follower.backgroundHeld = false;
    assertWhole(follower, COUNT);
  }

  @Test
  void damagedPostingsAreFoundAfterAStartAndReplacedWithoutACopy() {
    follower.disk.flipBit(follower.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    follower.restartWith(follower.disk);
    awaitWarning(follower, "replaced from a peer");

    assertWhole(follower, COUNT);
    assertThat(follower.notices).noneMatch(text -> text.contains("copying"));
  }

  @Test
  void aReplicaCountsAsFailedUntilItsPostingsAreMended() {
    follower.disk.flipBit(follower.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    rig.drop = sent -> sent.is(PeerMessage.PageRequest.class);
    follower.restartWith(follower.disk);
    rig.run(2_000);
    assertThat(follower.replica().status().isCaughtUp()).isFalse();

    rig.drop = _ -> false;
    rig.run(1_000);
    assertThat(follower.replica().status().isCaughtUp()).isTrue();
    assertWhole(follower, COUNT);
  }

  @Test
  void aPageThatCannotBeFetchedDoesNotKeepAReplicaOutForEver() {
    follower.disk.flipBit(follower.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    rig.drop = sent -> sent.is(PeerMessage.PageRequest.class);
    follower.restartWith(follower.disk);
    rig.run(6_000);

    assertThat(follower.replica().status().isCaughtUp()).isTrue();
  }

  @Test
  void postingsLostEverywhereCostStatementsButNeitherTheBooksNorACopy() {
    for (Machine machine : rig.group(Rig.CSD)) {
      machine.disk.delete(machine.disk.named("postings-").getFirst());
      machine.restartWith(machine.equals(follower) ? new MemoryDisk() : machine.disk);
    }
    awaitWarning(follower, "damaged on every replica");
    rig.assertAgreed(Rig.CSD);

    assertThat(Orders.has(follower.replica().inspect(), "kept0")).isTrue();
    assertThatThrownBy(() -> audit(follower)).isInstanceOf(PageLostException.class);
  }

  @Test
  void aPageThatACopyWentWithoutComesFromTheOtherPeer() {
    leader.disk.flipBit(leader.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    rig.drop = sent -> sent.from().equals(leader) && sent.is(PeerMessage.PageRequest.class);
    follower.restartWith(new MemoryDisk());
    awaitWarning(follower, "replaced from a peer");

    assertWhole(follower, COUNT);
  }

  @Test
  void aPageThatOnlyTheLeaderMadeAndThenLostIsMadeAgainFromItsPeersLogs() {
    commitUnknownToFollowers();
    runLeadersLogOn();
    rig.group(Rig.CSD).forEach(Machine::cutPower);
    leader.disk.named("postings-").forEach(leader.disk::delete);
    rig.drop = _ -> false;
    rig.group(Rig.CSD).forEach(Machine::start);

    assertCopiedAndWhole();
  }

  @Test
  void aLostPageIsMadeAgainFromALogThatTheCopyHasPassedByATerm() {
    Machine absent = rig.followers(Rig.CSD).getLast();
    absent.cutPower();
    commitUnknownToFollowers();
    rig.drop = sent -> sent.touches(follower);
    runLeadersLogOn();
    leader.cutPower();
    leader.disk.named("postings-").forEach(leader.disk::delete);
    // The others go on without the only entry from which the lost pages can be made.
    rig.drop = sent -> sent.touches(follower) && !(sent.content() instanceof Frame.Hello);
    leader.start();
    absent.start();
    rig.runUntil(() -> absent.status().isCaughtUp());
    Orders.write(rig, absent, "later", 100);
    rig.group(Rig.CSD).forEach(machine -> machine.restartWith(machine.disk));
    rig.drop = _ -> false;

    assertCopiedAndWhole();
  }

  @Test
  void aFileLostWhileRunningFailsOneReadAndIsMadeGoodFromPeers() {
    rig.run(5_000); // Past the check that follows a start.
    leader.disk.delete(leader.disk.named("postings-").get(1));

    assertThatThrownBy(() -> audit(leader)).isInstanceOf(PageLostException.class);
    awaitWarning(leader, "replaced from a peer (16 so far)");
    assertWhole(leader, COUNT);
  }

  @Test
  void aPageThatRotsAndThatNobodyReadsIsFoundAndReplaced() {
    rig.run(5_000); // Past the check that follows a start.
    String file = follower.disk.named("postings-").getFirst();
    byte[] sound = follower.disk.get(file);
    follower.disk.flipBit(file, IN_SECOND_PAGE);

    for (int minute = 0; minute < 10 && follower.warnings.isEmpty(); minute++) {
      rig.run(60_000);
    }

    assertThat(follower.warnings).anyMatch(text -> text.contains("replaced from a peer"));
    assertThat(follower.disk.get(file)).isEqualTo(sound);
  }

  @Test
  void anUnreadableSectorIsMendedLikeAnyOtherBadPage() {
    rig.run(5_000);
    follower.disk.badSectorIn = follower.disk.named("postings-").getFirst();

    for (int minute = 0; minute < 10 && follower.warnings.isEmpty(); minute++) {
      rig.run(60_000);
    }

    assertThat(follower.warnings).anyMatch(text -> text.contains("replaced from a peer"));
    assertThat(follower.disk.badSectorIn).isNull();
  }

  @Test
  void aPageThatIsRottenEverywhereIsNotAskedForEndlessly() {
    for (Machine machine : rig.group(Rig.CSD)) {
      machine.disk.flipBit(machine.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    }
    assertThatThrownBy(() -> audit(follower)).isInstanceOf(PageLostException.class);
    awaitWarning(follower, "damaged on every replica");
    rig.run(5_000);
    long sinceMillis = rig.nowMillis;

    rig.run(20_000);

    assertThat(rig.sentSince(sinceMillis))
        .filteredOn(sent -> sent.is(PeerMessage.PageRequest.class))
        .hasSizeLessThan(10);
  }

  @Test
  void aDiskThatLacksAFileOfPostingsCannotBeVouchedFor() {
    rig.followers(Rig.CSD).getLast().cutPower();
    follower.disk.delete(follower.disk.named("postings-").getFirst());
    follower.restartWith(follower.disk);

    assertThat(follower.replica().vouchForDisk()).isFalse();
  }

  @Test
  void norCanOneWithABadPageOfThem() {
    rig.group(Rig.CSD).forEach(Machine::cutPower);
    follower.disk.flipBit(follower.disk.named("postings-").getFirst(), IN_SECOND_PAGE);
    follower.start();
    rig.run(100);

    assertThat(follower.replica().vouchForDisk()).isFalse();
  }

  @Test
  void aPageThatOnlyAnAbsentPeerHasHoldsUpNoOther() {
    rig.run(5_000);
    List<String> files = follower.disk.named("postings-");
    byte[] sound = follower.disk.get(files.get(1));
    leader.disk.flipBit(files.getFirst(), IN_SECOND_PAGE);
    follower.disk.flipBit(files.getFirst(), IN_SECOND_PAGE);
    follower.disk.flipBit(files.get(1), IN_SECOND_PAGE);
    rig.followers(Rig.CSD).getLast().cutPower();
    assertThatThrownBy(() -> audit(follower)).isInstanceOf(PageLostException.class);

    awaitWarning(follower, "replaced from a peer");
    assertThat(follower.disk.get(files.get(1))).isEqualTo(sound);
  }

  @Test
  void aSnapshotNeverNamesAPageWhoseWriteWasLostInSilence() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    LedgerReader books = leader.replica().inspect();
    DiskShelf shelf = new DiskShelf(disk, books.config());
    shelf.write(Series.POSTINGS, 0, books.shelf().read(Series.POSTINGS, 0));
    DiskShelf.Unsynced written = shelf.takeUnsynced();
    disk.cutPower();

    written.sync(List.of(new Extent(Series.POSTINGS, 1, 2)));
    assertThatThrownBy(() -> written.sync(books.extents())).hasMessageContaining("lost a write");
  }

  @Test
  void postingsThatRotBeforeTheyAreReadBackAreMendedAndHaltNothing() {
    long sealed = postingsAt(leader).end();
    int writes = 0;
    while (postingsAt(leader).end() == sealed) {
      rig.commit(leader, Orders.issue("fresh" + writes++, Orders.SHARE));
    }
    String file = leader.disk.named("postings-").getLast();
    leader.disk.flipBit(file, leader.disk.get(file).length - 100);

    Orders.write(rig, leader, "later", COUNT);

    awaitWarning(leader, "replaced from a peer");
    assertWhole(leader, 2 * COUNT + writes);
  }

  private static Extent postingsAt(Machine machine) {
    return machine.replica().inspect().extents().getLast();
  }

  @Test
  void filesGoOnceTheirTimeHasPassed() {
    List<String> first =
        List.of(
            follower.disk.named("outcomes-").getFirst(),
            follower.disk.named("postings-").getFirst());
    for (int round = 0; round < 4; round++) {
      rig.run(KEEP_MILLIS / 2 + 1);
      Orders.write(rig, leader, "round" + round + "-", COUNT);
    }
    rig.settled();
    follower.restartWith(follower.disk);
    rig.assertAgreed(Rig.CSD);

    assertThat(follower.disk.list()).doesNotContainAnyElementsOf(first);
    assertThat(follower.replica().inspect().events(Orders.DESK, 0, 1).expired()).isTrue();
    assertThat(Orders.has(follower.replica().inspect(), "kept0")).as("an issue").isTrue();
    assertThat(Orders.has(follower.replica().inspect(), "round3-0")).isTrue();
    assertThat(audit(follower).findings().failed()).isEmpty();
    assertThat(follower.warnings).isEmpty();
  }

  private void commitUnknownToFollowers() {
    long committed = leader.status().appliedIndex();
    rig.drop =
        sent ->
            sent.is(PeerMessage.VoteRequest.class)
                || (sent.peerMessage() instanceof PeerMessage.Append append
                    && append.committed() > committed);
    rig.submit(leader, issues("logged"));
  }

  /** Its snapshot then passes what it has committed, and the others must copy from it. */
  private void runLeadersLogOn() {
    for (int batch = 0; batch < 8; batch++) {
      leader.replica().submit(List.of(issues("lone" + batch + "-")), _ -> {});
      rig.run(50);
    }
  }

  private void assertCopiedAndWhole() {
    rig.assertAgreed(Rig.CSD);
    assertThat(follower.notices).anyMatch(text -> text.contains("copying"));
    assertThat(Orders.has(follower.replica().inspect(), "logged0")).isTrue();
    assertThat(audit(follower).findings().failed()).isEmpty();
  }

  private static Command.Request[] issues(String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(i -> Orders.issue(prefix + i, Orders.SHARE))
        .toArray(Command.Request[]::new);
  }

  private void awaitWarning(Machine machine, String words) {
    rig.runUntil(() -> machine.warnings.stream().anyMatch(text -> text.contains(words)));
  }

  private void assertWhole(Machine machine, int outcomes) {
    rig.assertAgreed(Rig.CSD);
    assertThat(machine.replica().inspect().events(Orders.DESK, 0, outcomes + 1).outcomes())
        .hasSize(outcomes);
    assertThat(audit(machine).postings()).isEqualTo(outcomes);
    assertThat(audit(machine).findings().failed()).isEmpty();
  }

  static Auditor audit(Machine machine) {
    return new Auditor(machine.replica().inspect().export(), List.of());
  }
}
