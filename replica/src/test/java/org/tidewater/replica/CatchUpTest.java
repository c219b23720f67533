package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.replica.wire.PeerMessage;

/** Copies that take long, of a ledger that goes on working. */
class CatchUpTest {
  private final Rig rig = Rig.alone(3);
  private final Machine leader = rig.leader(Rig.CSD);
  private final Machine wiped = rig.followers(Rig.CSD).getFirst();

  @Test
  void followersThatWereCutOffDoNotAllCopyAtOnce() {
    LongSummaryStatistics took = new LongSummaryStatistics();
    for (int round = 0; round < 8; round++) {
      long before = copies();
      cutOffUntilItNeedsACopy("round" + round + "-");

      took.accept(rig.runUntil(() -> copies() > before));
      rig.assertAgreed(Rig.CSD);
    }
    assertThat(took.getMax()).isBetween(took.getMin() + 5_000, 18_000L);
  }

  @Test
  void onABusyMachineTheyWaitLongerAndAReadAtOneDoesNotHurryIt() {
    leader.busyPercent = 90;
    LongSummaryStatistics took = new LongSummaryStatistics();
    for (int round = 0; round < 8; round++) {
      long before = copies();
      cutOffUntilItNeedsACopy("round" + round + "-");
      wiped.replica().readFresh(Set.of(), books -> books.nowMillis(), _ -> {});

      took.accept(rig.runUntil(() -> copies() > before));
      rig.assertAgreed(Rig.CSD);
    }
    assertThat(took.getMax()).isBetween(18_000L, 31_000L);
  }

  @Test
  void aFollowerThatWasCutOffCopiesAtOnceWhenACommitNeedsIt() {
    Machine other = rig.followers(Rig.CSD).getLast();
    for (int round = 0; round < 4; round++) {
      cutOffUntilItNeedsACopy("round" + round + "-");
      other.paused = true;
      long paused = rig.nowMillis;

      rig.commit(leader, Orders.open("a"));

      assertThat(rig.nowMillis - paused).isLessThan(700);
      other.paused = false;
      rig.assertAgreed(Rig.CSD);
    }
  }

  private void cutOffUntilItNeedsACopy(String prefix) {
    rig.drop = frame -> frame.touches(wiped);
    rig.run(25_000);
    Orders.write(rig, leader, prefix, 100);
    rig.drop = _ -> false;
  }

  @Test
  void aCopyIsMadeOffTheLoopAndWaitedFor() {
    Orders.write(rig, leader, "before", 300);
    leader.backgroundHeld = true;
    wiped.restartWith(new MemoryDisk());
    rig.runUntil(() -> copies() > 0);
    Orders.write(rig, leader, "during", 5);
    rig.run(10_000);
    assertThat(rig.sent)
        .noneMatch(f -> f.peerMessage() instanceof PeerMessage.CopyPart part && part.parts() > 0);

    leader.backgroundHeld = false;
    rig.assertAgreed(Rig.CSD);
    assertThat(copies()).isEqualTo(1);
  }

  @Test
  void oneCopyIsEnoughHoweverManyEntriesPassWhileItIsInstalled() {
    Orders.write(rig, leader, "before", 300);
    wiped.restartWith(new MemoryDisk());
    wiped.backgroundHeld = true;
    rig.runUntil(() -> copies() > 0);
    rig.run(100);
    Orders.write(rig, leader, "during", 10 * Rig.SMALL.retainedEntries());
    rig.run(30_000);

    wiped.backgroundHeld = false;
    rig.assertAgreed(Rig.CSD);
    assertThat(copies()).isEqualTo(1);
  }

  @Test
  void theLeaderHoldsNothingBackOnceTheCopyHasCaughtUp() {
    Orders.write(rig, leader, "before", 300);
    wiped.restartWith(new MemoryDisk());
    rig.assertAgreed(Rig.CSD);
    wiped.paused = true;
    Orders.write(rig, leader, "after", 300);

    wiped.paused = false;
    rig.assertAgreed(Rig.CSD);
    assertThat(copies()).isEqualTo(2);
  }

  @Test
  void noReplicaKeepsEntriesThatAllHave() {
    Orders.write(rig, leader, "first", 20);
    List<Command.Request> large =
        IntStream.range(0, 150)
            .mapToObj(n -> Orders.open("x".repeat(60) + "/" + "y".repeat(60) + "/a" + n))
            .toList();
    for (int i = 0; i < 10; i++) {
      rig.submit(leader, large.toArray(Command.Request[]::new));
    }
    rig.run(3_000);

    PeerMessage.Append latest =
        (PeerMessage.Append)
            rig.sent.reversed().stream()
                .filter(frame -> frame.is(PeerMessage.Append.class))
                .findFirst()
                .orElseThrow()
                .peerMessage();
    assertThat(latest.committed() - latest.droppedThrough()).isLessThanOrEqualTo(2);
  }

  private long copies() {
    return wiped.notices.stream().filter(text -> text.contains("copying")).count();
  }
}
