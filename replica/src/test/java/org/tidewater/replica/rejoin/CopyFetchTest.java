package org.tidewater.replica.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.PeerMessage;

class CopyFetchTest {
  @ParameterizedTest
  @CsvSource({"3, 2000", "50, 5000", "100000, 10000"})
  void aLargerCopySitsOutALongerPause(int mib, long patienceMillis) {
    CopyFetch fetch = new CopyFetch((_, _) -> {}, null, 1, 7, Position.START, 0);

    fetch.receive(
        new PeerMessage.CopyPart(7, 1, 0, (1 << 20) / FetchWindow.SLICE_BYTES * mib, new byte[1]),
        0);

    assertThat(fetch.hasFailed(patienceMillis - 1)).isFalse();
    assertThat(fetch.hasFailed(patienceMillis)).isTrue();
  }
}
