package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.wire.PeerMessage;

/** Pages that no replica has come from the keeper: from its base, or from its entries. */
class HistoryFromKeeperTest {
  /** So few that the keeper has them only as entries. */
  private static final int POSTINGS = 500;

  private static final long HOUR_MILLIS = 3_600_000;
  private static final Limits SMALL_PAGES =
      new Limits(
          100,
          100,
          100_000,
          HOUR_MILLIS,
          100,
          100,
          100_000,
          100,
          HOUR_MILLIS,
          256,
          Limits.NO_MEMORY_LIMIT);

  /** Enough for the keeper to be sent a base that has the first pages. */
  private static final int PAST_A_BASE = 1_000;

  private final Rig rig = Rig.keptNetwork(1, SMALL_PAGES);
  private final List<Machine> group = rig.group(Rig.CSD);
  private final Machine first = group.getFirst();

  @ParameterizedTest
  @ValueSource(ints = {POSTINGS, PAST_A_BASE})
  void oldPostingsComeFromTheKeeperWhenTheOnlyDiskLeftLacksThem(int postings) {
    write(postings);
    leaveFirstDiskIncomplete();

    empty(group.subList(1, 3));

    assertWhole(postings);
  }

  @Test
  void theyDoOnceThatDiskIsEmptiedToo() {
    write(POSTINGS);
    leaveFirstDiskIncomplete();
    empty(group.subList(1, 3));

    empty(group);

    assertWhole(POSTINGS);
  }

  @ParameterizedTest
  @CsvSource({"postings-, 500", "outcomes-, 500", "register-, 500", "outcomes-, 1000"})
  void soDoesAnyPageThatHasRottedOnTheOnlyDiskLeft(String tape, int postings) {
    write(postings);
    rot(first, tape);

    empty(group.subList(1, 3));
    rig.runUntil(() -> group.stream().allMatch(machine -> machine.status().isCaughtUp()));
    rig.run(5_000);

    assertWhole(postings);
  }

  @Test
  void aPageThatFollowsABaseIsMadeAgainFromIt() {
    write(PAST_A_BASE);
    for (Machine machine : group) {
      machine.disk.delete(machine.disk.named("postings-").reversed().get(1));
      machine.restartWith(machine.equals(first) ? machine.disk : new MemoryDisk());
    }

    rig.run(30_000);

    assertWhole(PAST_A_BASE);
  }

  @Test
  void aMachineThatIsGoneIsNotWaitedFor() {
    write(POSTINGS);
    group.getLast().kill();
    List<Machine> left = group.subList(0, 2);
    left.forEach(this::loseAPageOfPostings);

    rig.run(30_000);

    left.forEach(
        machine -> assertThat(HistoryOnDiskTest.audit(machine).postings()).isEqualTo(POSTINGS));
  }

  @Test
  void theAlarmStaysUntilAKeeperThatIsOutHasReturned() {
    write(POSTINGS);
    rig.keeper.stop();
    group.forEach(this::loseAPageOfPostings);
    rig.run(30_000);
    assertThat(group).allMatch(machine -> machine.replica().lacksHistory());

    rig.keeper.start();
    rig.run(15_000);

    assertWhole(POSTINGS);
  }

  private void write(int postings) {
    rig.runUntil(
        () -> rig.leader(Rig.CSD).replica().keeper().state() == KeeperStatus.State.COVERED);
    Orders.write(rig, rig.leader(Rig.CSD), "kept", postings);
    rig.run(5_000);
  }

  private void leaveFirstDiskIncomplete() {
    rig.drop =
        sent ->
            sent.peerMessage() instanceof PeerMessage.PageRequest(Extent wanted)
                && wanted.series() == Series.POSTINGS
                && wanted.first() < 8;
    first.restartWith(new MemoryDisk());
    rig.runUntil(() -> first.status().isCaughtUp() && first.replica().lacksHistory());
    rig.drop = _ -> false;
  }

  private static void rot(Machine machine, String tape) {
    machine.disk.flipBit(machine.disk.named(tape).getFirst(), MemoryDisk.PAGE_BYTES + 44);
  }

  private void loseAPageOfPostings(Machine machine) {
    rot(machine, "postings-");
    assertThatThrownBy(() -> HistoryOnDiskTest.audit(machine))
        .isInstanceOf(PageLostException.class);
  }

  private void empty(List<Machine> machines) {
    machines.forEach(machine -> machine.restartWith(new MemoryDisk()));
    rig.run(15_000);
  }

  private void assertWhole(int postings) {
    rig.assertAgreed(Rig.CSD);
    for (Machine machine : group) {
      assertThat(HistoryOnDiskTest.audit(machine).postings()).isEqualTo(postings);
      assertThat(machine.replica().lacksHistory()).isFalse();
    }
  }
}
