package org.tidewater.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunksTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 13, 1_000})
  void valuesAreReadAcrossAnyCut(int cutBytes) {
    ByteWriter out = new ByteWriter();
    for (int i = 0; i < 40; i++) {
      out.writeByte(i).writeLong(-i).writeString("x".repeat(i)).writeInt(i);
    }
    List<byte[]> chunks = new ArrayList<>();
    for (int at = 0; at < out.size(); at += cutBytes) {
      chunks.add(out.copy(at, Math.min(at + cutBytes, out.size())));
    }

    ByteReader in = ByteReader.ofChunks(chunks.stream().map(ByteBuffer::wrap).toList());
    assertThat(in.remaining()).isEqualTo(out.size());
    for (int i = 0; i < 40; i++) {
      assertThat(in.peekByte(12)).isEqualTo(i);
      assertThat(in.readByte()).isEqualTo(i);
      assertThat(in.readLong()).isEqualTo(-i);
      assertThat(in.readString()).isEqualTo("x".repeat(i));
      assertThatThrownBy(in::expectEnd).isInstanceOf(MalformedException.class);
      assertThat(in.readInt()).isEqualTo(i);
    }
    in.expectEnd();
    assertThatThrownBy(in::readByte).isInstanceOf(MalformedException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 300, 1_000})
  void noChunkIsEmptyOrTooLarge(int chunkBytes) {
    List<byte[]> chunks = new ArrayList<>();
    ByteWriter out = ByteWriter.inChunks(chunkBytes, chunks::add);
    out.writeBytes(new byte[2_500]).writeLong(7);
    chunks.add(out.toArray());

    assertThat(chunks).allSatisfy(chunk -> assertThat(chunk.length).isBetween(1, chunkBytes));
    ByteReader in = ByteReader.ofChunks(chunks.stream().map(ByteBuffer::wrap).toList());
    assertThat(in.readBytes()).hasSize(2_500);
    assertThat(in.readLong()).isEqualTo(7);
  }
}
