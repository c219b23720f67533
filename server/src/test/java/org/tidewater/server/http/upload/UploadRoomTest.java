package org.tidewater.server.http.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.memory.MemoryBudget;

class UploadRoomTest {
  private final MemoryBudget process = new MemoryBudget(128, 64);
  private final UploadRoom room = new UploadRoom(process);

  @Test
  void theLargestFileFitsAloneAndOthersWaitForIt() {
    MemoryBudget.Lease largest = room.take(room.maxBytes());
    long taken = largest.bytes();
    assertThatThrownBy(() -> room.take(1)).hasMessageContaining("overloaded");
    largest.close();
    assertThat(room.take(1).bytes()).isLessThan(taken);
  }

  @Test
  void itAlsoWaitsForTheDownloadOfAFullLedger() {
    long ledgerBytes = 24 << 20;
    var _ = process.noteUse(new LedgerName("alder"), ledgerBytes, false);
    room.take(room.maxBytes()).close();

    MemoryBudget.Lease frozen = process.lease(MemoryBudget.Use.FROZEN, ledgerBytes);
    assertThatThrownBy(() -> room.take(room.maxBytes())).hasMessageContaining("overloaded");
    room.take(100_000).close();

    frozen.close();
    assertThat(room.take(room.maxBytes()).bytes()).isEqualTo(64 << 20);
  }
}
