package org.tidewater.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.config.Limits.NO_MEMORY_LIMIT;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ProcessMemory.Use;

class ProcessMemoryTest {
  @Test
  @ExpectedToFail(
      value = "one-institution-stops-packed-network",
      withExceptions = AssertionError.class)
  void theLedgerThatFillsAProcessIsRefusedBeforeOneThatHoldsLittle() {
    ProcessMemory memory = new ProcessMemory(256, 256L << 20);
    var _ = memory.isShortWith(new LedgerName("full"), new Use(NO_MEMORY_LIMIT, 77L << 20, 0));

    assertThat(memory.isShortWith(new LedgerName("small"), new Use(NO_MEMORY_LIMIT, 1 << 20, 0)))
        .isFalse();
  }
}
