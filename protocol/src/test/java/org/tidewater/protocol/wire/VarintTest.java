package org.tidewater.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VarintTest {
  @Test
  void eachLengthHasTheSameBytesWithRoomToSpareAsWithout() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      for (long number : new long[] {(1L << bits) - 1, 1L << bits, -1L << bits}) {
        byte[] roomy = new ByteWriter().writeVarint(number).writeByte(7).toArray();
        byte[] tight = new ByteWriter(1).writeVarint(number).writeByte(7).toArray();

        assertThat(roomy).isEqualTo(tight);
        ByteReader in = new ByteReader(roomy);
        assertThat(in.readVarint()).isEqualTo(number);
        assertThat(in.readByte()).isEqualTo(7);
      }
    }
  }

  @Test
  void theLowBitsComeFirst() {
    assertThat(new ByteWriter().writeVarint(300).toArray()).containsExactly(0xac, 0x02);
  }
}
