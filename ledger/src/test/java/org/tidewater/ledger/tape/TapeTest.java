package org.tidewater.ledger.tape;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.wire.ByteWriter;

class TapeTest {
  @ParameterizedTest
  @ValueSource(ints = {256, 4_096})
  void recordsThatAreWrittenInPlaceMakeTheSamePages(int pageBytes) {
    Tape copied = new Tape(Series.POSTINGS, new HeapShelf(), pageBytes);
    Tape inPlace = new Tape(Series.POSTINGS, new HeapShelf(), pageBytes);
    Random random = new Random(pageBytes);
    for (int record = 0; record < 5_000; record++) {
      // Some need a longer length, and some outgrow the page.
      byte[] bytes = new byte[1 + random.nextInt(random.nextInt(20) == 0 ? 2 * pageBytes : 140)];
      random.nextBytes(bytes);
      copied.append(new ByteWriter().writeRaw(bytes, 0, bytes.length).writeVarint(record));
      inPlace.finish(inPlace.begin().writeRaw(bytes, 0, bytes.length).writeVarint(record));
      if (random.nextInt(10) == 0) {
        inPlace.checkAll();
      }
    }

    FrozenTape expected = copied.freeze();
    FrozenTape actual = inPlace.freeze();
    assertThat(actual.end()).isEqualTo(expected.end());
    for (long page = 0; page <= expected.pageOf(expected.end()); page++) {
      assertThat(actual.pages().apply(page)).isEqualTo(expected.pages().apply(page));
    }
  }
}
