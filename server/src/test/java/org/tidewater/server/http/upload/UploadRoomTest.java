package org.tidewater.server.http.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class UploadRoomTest {
  private final UploadRoom room = new UploadRoom(64 << 20);

  @Test
  void theLargestFileFitsAloneAndOthersWaitForIt() {
    long taken = room.take(room.maxBytes());
    assertThatThrownBy(() -> room.take(1)).hasMessageContaining("overloaded");
    room.giveBack(taken);
    assertThat(room.take(1)).isLessThan(taken);
  }
}
