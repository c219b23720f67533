package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.table.DamagedMemoryError;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus.Phase;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PeerMessage;

/** Nothing leaves a replica from books that a majority has not had too. */
class ConfirmationTest {
  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void wrongBooksAnswerNoWrite(int size, boolean leads) {
    Rig rig = Rig.alone(size);
    Machine odd = leads ? rig.leader(Rig.CSD) : rig.followers(Rig.CSD).getFirst();
    openUnlogged(odd, "main/below");

    // It alone takes "main" for a group, and so refuses to open it.
    assertThat(rig.submit(odd, Orders.open("main"))).isEqualTo(Rig.failed(Failure.UNKNOWN_OUTCOME));
    assertThat(odd.status().phase()).isEqualTo(Phase.DIVERGED);
    rig.commit(rig.leader(Rig.CSD), Orders.issue("later", Orders.SHARE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damageThatNoEntryHasMetIsNotRead(boolean leads) {
    Rig rig = Rig.alone(3);
    Machine odd = leads ? rig.leader(Rig.CSD) : rig.followers(Rig.CSD).getFirst();
    Machine sound = rig.followers(Rig.CSD).getLast();
    ((Ledger) odd.replica().inspect()).limitMemory(12_345);

    assertThat(rig.<Integer>read(odd, books -> books.limits().memoryMib()))
        .isNotEqualTo(new Answer.Ok<>(12_345));
    rig.submit(sound, Orders.open("next"));
    rig.runUntil(() -> odd.status().phase() == Phase.DIVERGED);
    rig.commit(sound, Orders.open("later"));
  }

  @Test
  void wrongBooksTellANeighbourNothingAndTheNextLeaderCarriesOn() {
    Rig rig = Orders.funded(Rig.network(1));
    rig.run(3_000);
    Machine odd = rig.leader(Rig.CSD);
    openUnlogged(odd, "unlogged");
    long sinceMillis = rig.nowMillis;

    Orders.trade(rig, "trade");
    Orders.awaitStatus(rig, Rig.BUYER, "trade", Status.SETTLED);

    assertThat(odd.status().phase()).isEqualTo(Phase.DIVERGED);
    assertThat(rig.sentSince(sinceMillis))
        .filteredOn(frame -> frame.from().equals(odd))
        .noneMatch(frame ->
            frame.content() instanceof LinkFrame.Messages sent && !sent.messages().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void aLostCheckOnlyDelaysAnAnswer(int size, boolean leads) {
    Rig rig = Rig.alone(size);
    Machine at = leads ? rig.leader(Rig.CSD) : rig.followers(Rig.CSD).getLast();
    long untilMillis = rig.nowMillis + 500;
    rig.drop = frame -> frame.is(PeerMessage.Check.class) && rig.nowMillis < untilMillis;

    rig.commit(at, Orders.open("a"));

    assertThat(rig.nowMillis).isBetween(untilMillis, untilMillis + 150);
  }

  @Test
  void aFollowerThatDiesBeforeItConfirmsIsStoodInFor() {
    Rig rig = Rig.alone(3);
    rig.run(3_000);
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> silent = new ArrayList<>();
    rig.drop =
        frame -> {
          if (silent.isEmpty() && frame.is(PeerMessage.Check.class)) {
            silent.add(frame.from());
          }
          return silent.contains(frame.from());
        };
    long sentMillis = rig.nowMillis;

    rig.commit(leader, Orders.open("a"));

    assertThat(rig.nowMillis - sentMillis).isLessThan(250);
    assertThat(silent).hasSize(1).doesNotContain(leader);
  }

  @Test
  void aFreshReadCoversWhatAFollowerCommittedBeforeItsLeader() {
    Rig rig = Rig.alone(3);
    rig.commit(rig.leader(Rig.CSD), Orders.open("main"));
    rig.run(3_000);
    Machine leader = rig.leader(Rig.CSD);
    List<Machine> followers = rig.followers(Rig.CSD);
    long index = leader.status().lastIndex();
    rig.drop = frame -> frame.to().equals(leader);
    leader.replica().submit(List.of(Orders.issue("shown", Orders.SHARE)), _ -> {});
    rig.runUntil(() -> followers.stream().anyMatch(at -> at.status().appliedIndex() > index));
    Machine ahead =
        followers.stream()
            .filter(at -> at.status().appliedIndex() > index)
            .findFirst()
            .orElseThrow();

    // The other lacks the entry, and its refusals still confirm the leader.
    long untilMillis = rig.nowMillis + 120;
    rig.drop =
        frame ->
            frame.from().equals(ahead)
                || (rig.nowMillis < untilMillis
                    && frame.peerMessage() instanceof PeerMessage.Append append
                    && !append.run().entries().isEmpty());
    rig.run(30);

    assertThat(Rig.valueOf(rig.<Boolean>read(leader, books -> Orders.has(books, "shown"))))
        .isTrue();
  }

  @Test
  void booksInDisputeAreNotCopiedUntilOneSideIsEmptied() {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine sound = rig.followers(Rig.CSD).getFirst();
    Machine third = rig.followers(Rig.CSD).getLast();
    Orders.write(rig, odd, "before", 200);
    third.cutPower();
    openUnlogged(odd, "unlogged");
    rig.submit(odd, Orders.open("a"));

    third.restartWith(new MemoryDisk());
    rig.run(10_000);
    for (Machine machine : List.of(odd, sound, third)) {
      assertThat(machine.status().phase()).isEqualTo(Phase.CATCHING_UP);
    }

    odd.restartWith(new MemoryDisk());
    rig.assertAgreed(Rig.CSD);
    assertThat(Orders.has(third.replica().inspect(), "before199")).isTrue();
    assertThat(third.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
  }

  @Test
  void aPeerThatIsOnlySlowHasItsSayBeforeBooksAreCopied() {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine sound = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    openUnlogged(odd, "unlogged");
    applyUnconfirmed(rig, odd, sound);
    rig.run(2_000);
    sound.paused = false;
    rig.run(10_000);

    assertThat(sound.status().phase()).isNotEqualTo(Phase.DIVERGED);
    assertThat(taker.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
  }

  @Test
  void booksThatChangedOutsideTheLogAreNotCopiedThoughNobodyDisputesThem() {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    rig.followers(Rig.CSD).getFirst().paused = true;
    openUnlogged(odd, "unlogged");
    rig.drop = _ -> false;
    rig.run(30_000);

    assertThat(taker.notices).anyMatch(text -> text.contains("copying"));
    assertThat(taker.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
  }

  @Test
  void twoOfThreeGoOnThoughTheOnlyPeerThatCouldConfirmACopyIsGone() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    applyUnconfirmed(rig, leader, gone);

    assertThat(rig.runUntil(() -> taker.status().appliedIndex() >= leader.status().appliedIndex()))
        .isLessThan(4_000);
    rig.commit(leader, Orders.open("later"));
    assertThat(leader.warnings)
        .anyMatch(text -> text.contains("to confirm, though its own disk does"));
  }

  @Test
  void aDiskConfirmsACopyFromItsSnapshotAndTheLogAfterIt() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    for (int round = 0; !leader.disk.list().contains("snapshot-" + Rig.CSD); round++) {
      Orders.write(rig, leader, "more-" + round, 100);
    }
    applyUnconfirmed(rig, leader, gone);

    rig.runUntil(() -> taker.status().appliedIndex() >= leader.status().appliedIndex());
    assertThat(leader.warnings).anyMatch(text -> text.contains("though its own disk does"));
  }

  @Test
  void aDamagedTableEndsItsProcessAndIsNotCopied() throws ReflectiveOperationException {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    leftBehind(rig, rig.followers(Rig.CSD).getLast());
    applyUnconfirmed(rig, odd, gone);
    Object part = odd.replica().inspect();
    for (String name : List.of("parts", "book", "accounts", "names", "pages")) {
      Field field = part.getClass().getDeclaredField(name);
      field.setAccessible(true);
      part = field.get(part);
    }
    int firstLetter = 2;
    ((byte[][]) part)[0][firstLetter] ^= 1;

    assertThatThrownBy(() -> rig.run(10_000))
        .isInstanceOf(DamagedMemoryError.class)
        .hasStackTraceContaining("Copy.toParts");
  }

  @Test
  void wrongBooksAreNotCopiedThoughTheOnlyPeerThatCouldDisputeThemIsGone() {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    openUnlogged(odd, "unlogged");
    applyUnconfirmed(rig, odd, gone);
    rig.run(10_000);

    assertThat(taker.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
    assertThat(odd.warnings).anyMatch(text -> text.contains("differs from its own log's"));

    odd.kill();
    odd.restartWith(odd.disk);
    gone.paused = false;
    rig.run(10_000);
    rig.commit(taker, Orders.open("later"));
    rig.assertAgreed(Rig.CSD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wrongBooksAreNotCopiedThoughTheirOwnDiskCannotContradictThem(boolean damaged) {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    openUnlogged(odd, "unlogged");
    applyUnconfirmed(rig, odd, gone);
    if (damaged) {
      loseLog(odd);
    } else {
      odd.host.switchover().prepare(); // It takes a snapshot of the wrong books.
    }
    rig.run(20_000);

    assertThat(taker.notices).anyMatch(text -> text.contains("copying"));
    assertThat(taker.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
  }

  @Test
  void aRestartDoesNotMakeASnapshotOfWrongBooksTheirWitness() {
    Rig rig = Rig.alone(3);
    Machine odd = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    openUnlogged(odd, "unlogged");
    applyUnconfirmed(rig, odd, gone);
    rig.drop = frame -> frame.touches(taker);
    takeSnapshot(rig, odd);

    odd.restartWith(odd.disk);
    gone.paused = false;
    gone.restartWith(new MemoryDisk());
    rig.drop = _ -> false;
    rig.run(20_000);

    assertThat(taker.notices).anyMatch(text -> text.contains("copying"));
    assertThat(taker.replica().inspect().accounts(null, null, 9))
        .noneMatch(path -> path.value().equals("unlogged"));
  }

  @Test
  void aSnapshotOfSoundBooksThatNoPeerConfirmedStopsNoCopy() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    applyUnconfirmed(rig, leader, gone);
    takeSnapshot(rig, leader);

    rig.runUntil(() -> taker.status().appliedIndex() >= leader.status().appliedIndex());
    rig.commit(rig.leader(Rig.CSD), Orders.open("later"));
  }

  @Test
  void booksThatOnlyMemoryHoldsAreCopiedOnAnOperatorsWord() {
    Rig rig = Rig.alone(3);
    Machine leader = rig.leader(Rig.CSD);
    Machine gone = rig.followers(Rig.CSD).getFirst();
    Machine taker = leftBehind(rig, rig.followers(Rig.CSD).getLast());
    applyUnconfirmed(rig, leader, gone);
    loseLog(leader);
    rig.runUntil(() -> leader.warnings.stream().anyMatch(text -> text.contains("gives no copy")));

    assertThat(leader.replica().vouchForDisk()).isTrue();

    rig.runUntil(() -> taker.status().appliedIndex() >= leader.status().appliedIndex());
    rig.commit(rig.leader(Rig.CSD), Orders.open("later"));
  }

  private static void takeSnapshot(Rig rig, Machine machine) {
    machine.host.switchover().prepare();
    assertThat(machine.host.switchover().isPrepared()).isFalse();
    rig.runUntil(machine.host.switchover()::isPrepared);
  }

  private static void loseLog(Machine machine) {
    for (String name : machine.disk.list()) {
      if (name.startsWith("wal-")) {
        machine.disk.putInCache(name, new byte[machine.disk.get(name).length]);
      }
    }
  }

  /** It stays cut off, and will need a copy. */
  private static Machine leftBehind(Rig rig, Machine follower) {
    rig.drop = frame -> frame.touches(follower);
    rig.run(25_000);
    Orders.write(rig, rig.leader(Rig.CSD), "before", 100);
    return follower;
  }

  /** The follower is paused between its acknowledgement and its digest, and all cuts end. */
  private static void applyUnconfirmed(Rig rig, Machine leader, Machine follower) {
    long index = leader.status().lastIndex();
    rig.drop =
        rig.drop.or(
            frame -> frame.is(PeerMessage.Check.class) || frame.is(PeerMessage.Digest.class));
    leader.replica().submit(List.of(Orders.open("a")), _ -> {});
    rig.runUntil(() -> leader.status().appliedIndex() > index);
    follower.paused = true;
    rig.drop = _ -> false;
    leader.replica().submit(List.of(Orders.open("waiting")), _ -> {});
  }

  private static void openUnlogged(Machine machine, String account) {
    Ledger books = (Ledger) machine.replica().inspect();
    books.apply(books.nowMillis(), Orders.open(account));
  }
}
