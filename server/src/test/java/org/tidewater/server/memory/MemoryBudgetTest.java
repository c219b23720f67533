package org.tidewater.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.context.Memory;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Heap;

class MemoryBudgetTest {
  private static final LedgerName ALDER = new LedgerName("alder");
  private static final LedgerName BIRCH = new LedgerName("birch");

  /** What a ledger refuses from so many percent of its share. */
  private enum Shortage {
    EXPECTS(100),
    INSTRUCTIONS(Memory.NEW_WORK_PERCENT),
    ACCOUNTS(Memory.ACCOUNTS_PERCENT);

    final int percent;

    Shortage(int percent) {
      this.percent = percent;
    }
  }

  private final MemoryBudget claims = new MemoryBudget(Heap.neededMib(200), 64);

  /** Its heap holds 100 MiB of ledgers. */
  private final MemoryBudget memory = new MemoryBudget(314, 64);

  @Test
  void aLedgerAloneIsRefusedAccountsThenInstructionsThenExpects() {
    assertThat(use("alder", 84)).isNull();
    assertThat(use("alder", 85)).isEqualTo(Shortage.ACCOUNTS);
    assertThat(use("alder", 94)).isEqualTo(Shortage.ACCOUNTS);
    assertThat(use("alder", 95)).isEqualTo(Shortage.INSTRUCTIONS);
    assertThat(use("alder", 100)).isEqualTo(Shortage.EXPECTS);
    assertThat(use("alder", 84)).isNull();
  }

  @Test
  void theLedgerThatFillsAProcessIsRefusedBeforeOneThatHoldsLittle() {
    assertThat(use("full", 101)).isEqualTo(Shortage.EXPECTS);
    assertThat(use("small", 1)).isNull();
    assertThat(use("parent", 10)).isNull();
  }

  @Test
  void norAreOthersStoppedWhenItsDatedSalesThenGrowItAndItsParents() {
    assertThat(use("full", 104)).isEqualTo(Shortage.EXPECTS);
    assertThat(use("bank", 9)).isNull();
    assertThat(use("root", 9)).isNull();
    assertThat(use("small", 1)).isNull();
  }

  @Test
  void norWhenItHasFourAncestorsInTheProcess() {
    use("full", 104);
    IntStream.range(0, 4).forEach(ancestor -> use("above-" + ancestor, 9));

    assertThat(use("small", 1)).isNull();
  }

  @Test
  void norAreThoseAncestors() {
    IntStream.range(0, 4).forEach(ancestor -> use("above-" + ancestor, 0));
    long fullBytes = 0;
    while (useBytes("fund", fullBytes) != Shortage.INSTRUCTIONS) {
      fullBytes += 1 << 20;
    }
    // Its date opens, and each grows in the same proportion as above.
    useBytes("fund", fullBytes * 104 / 95);
    long ofAnAncestor = fullBytes * 9 / 95;

    assertThat(
            IntStream.range(0, 4).mapToObj(ancestor -> useBytes("above-" + ancestor, ofAnAncestor)))
        .containsOnlyNulls();
  }

  @Test
  void ledgersThatGrowAlikeStopWithinTheMarginAndKeepRoomToTradeIn() {
    assertThat(fillFiftyUntil(Shortage.ACCOUNTS)).isBetween(100, 107);
    assertThat(fillFiftyUntil(Shortage.INSTRUCTIONS)).isBetween(115, 119);
    assertThat(fillFiftyUntil(Shortage.EXPECTS)).isBetween(120, 125);
  }

  @Test
  void aLimitKeepsItsWholeRoomFromLedgersThatHaveNone() {
    memory.noteLimit(new LedgerName("limited"), 80);
    assertThat(use("alder", 19)).isEqualTo(Shortage.INSTRUCTIONS);
    assertThat(use("limited", 79)).isNull();
  }

  @Test
  void aRaiseOnItsWayKeepsItsRoomForAWhile() {
    assertThat(claims.reserve(ALDER, 128, 0)).isEqualTo(128);
    claims.noteLimit(ALDER, 10);

    assertThat(claims.limitsMib()).isEqualTo(10);
    assertThat(claims.reserve(BIRCH, 128, 1)).isEqualTo(256);
    assertThat(claims.reserve(BIRCH, 128, MemoryBudget.RESERVED_MILLIS)).isEqualTo(138);
  }

  @Test
  void aRefusedRaiseKeepsNone() {
    assertThat(claims.holds(claims.reserve(ALDER, 201, 0))).isFalse();

    assertThat(claims.holds(claims.reserve(BIRCH, 200, 0))).isTrue();
  }

  @Test
  void onlyTheOtherLedgersAreAsked() {
    claims.add(ALDER, () -> CompletableFuture.failedFuture(new IOException("no leader")));
    claims.add(BIRCH, () -> CompletableFuture.completedFuture(128));

    assertThat(claims.learnAllBut(ALDER)).isCompleted();
    assertThat(claims.limitsMib()).isEqualTo(128);
    assertThat(claims.learnAllBut(BIRCH)).isCompletedExceptionally();
  }

  /** Returns how many MiB they then hold together. */
  private int fillFiftyUntil(Shortage shortage) {
    for (int mib = 1; ; mib++) {
      assertThat(mib).isLessThan(200);
      long each = ((long) mib << 20) / 50;
      IntStream.range(1, 50).forEach(n -> useBytes("l" + n, each));
      if (useBytes("l0", each) == shortage) {
        return mib;
      }
    }
  }

  private @Nullable Shortage use(String ledger, long mib) {
    return useBytes(ledger, mib << 20);
  }

  private @Nullable Shortage useBytes(String ledger, long bytes) {
    Command.MemoryShare share = memory.noteUse(new LedgerName(ledger), bytes, false);
    return Stream.of(Shortage.values())
        .filter(worst -> share != null && share.percentFull(bytes) >= worst.percent)
        .findFirst()
        .orElse(null);
  }
}
