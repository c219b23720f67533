package org.tidewater.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.config.Limits.NO_MEMORY_LIMIT;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.Shortage;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ProcessMemory.Use;

class ProcessMemoryTest {
  /** Its heap holds 100 MiB of ledgers. */
  private final ProcessMemory memory = new ProcessMemory(314);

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
  @ExpectedToFail(value = "long-route-stops-packed-network", withExceptions = AssertionError.class)
  void norWhenItHasFourAncestorsInTheProcess() {
    use("full", 104);
    IntStream.range(0, 4).forEach(ancestor -> use("above-" + ancestor, 9));

    assertThat(use("small", 1)).isNull();
  }

  @Test
  void ledgersThatGrowAlikeStopWithinTheMarginAndKeepRoomToTradeIn() {
    assertThat(fillFiftyUntil(Shortage.ACCOUNTS)).isBetween(100, 107);
    assertThat(fillFiftyUntil(Shortage.INSTRUCTIONS)).isBetween(115, 119);
    assertThat(fillFiftyUntil(Shortage.EXPECTS)).isBetween(120, 125);
  }

  @Test
  void aLimitKeepsItsWholeRoomFromLedgersThatHaveNone() {
    assertThat(memory.shortageWith(new LedgerName("limited"), new Use(80, 0, false))).isNull();
    assertThat(use("alder", 19)).isEqualTo(Shortage.INSTRUCTIONS);
    assertThat(memory.shortageWith(new LedgerName("limited"), new Use(80, 79 << 20, false)))
        .isNull();
  }

  /** Returns how many MiB they then hold together. */
  private int fillFiftyUntil(Shortage shortage) {
    for (int mib = 1; ; mib++) {
      assertThat(mib).isLessThan(200);
      Use each = new Use(NO_MEMORY_LIMIT, ((long) mib << 20) / 50, false);
      IntStream.range(1, 50).forEach(n -> memory.shortageWith(new LedgerName("l" + n), each));
      if (memory.shortageWith(new LedgerName("l0"), each) == shortage) {
        return mib;
      }
    }
  }

  private @Nullable Shortage use(String ledger, long mib) {
    return memory.shortageWith(new LedgerName(ledger), new Use(NO_MEMORY_LIMIT, mib << 20, false));
  }
}
