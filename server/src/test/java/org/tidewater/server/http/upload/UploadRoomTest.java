package org.tidewater.server.http.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ProcessMemory;

class UploadRoomTest {
  private final ProcessMemory process = new ProcessMemory(128);
  private final UploadRoom room = new UploadRoom(64 << 20, process);

  @Test
  void theLargestFileFitsAloneAndOthersWaitForIt() {
    long taken = room.take(room.maxBytes());
    assertThatThrownBy(() -> room.take(1)).hasMessageContaining("overloaded");
    room.giveBack(taken);
    assertThat(room.take(1)).isLessThan(taken);
  }

  @Test
  void itAlsoWaitsForTheDownloadOfAFullLedger() {
    long ledgerBytes = 24 << 20;
    var _ =
        process.shortageWith(
            new LedgerName("alder"), new ProcessMemory.Use(25, ledgerBytes, false));
    room.giveBack(room.take(room.maxBytes()));

    process.addFrozen(ledgerBytes);
    assertThatThrownBy(() -> room.take(room.maxBytes())).hasMessageContaining("overloaded");
    room.giveBack(room.take(100_000));

    process.addFrozen(-ledgerBytes);
    assertThat(room.take(room.maxBytes())).isEqualTo(64 << 20);
  }
}
