package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** H: the SHA-256 of a trade's secret, which locks every hop of both legs. */
public record HashLock(long word0, long word1, long word2, long word3)
    implements Comparable<HashLock> {
  public void write(ByteWriter out) {
    out.writeLongs(word0, word1, word2, word3);
  }

  public void put(byte[] bytes, int at) {
    ByteWriter.putLongs(bytes, at, word0, word1, word2, word3);
  }

  public static HashLock read(ByteReader in) {
    return new HashLock(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  public static HashLock at(byte[] bytes, int at) {
    return new HashLock(
        ByteReader.longAt(bytes, at),
        ByteReader.longAt(bytes, at + 8),
        ByteReader.longAt(bytes, at + 16),
        ByteReader.longAt(bytes, at + 24));
  }

  // Written out because a record's own versions, which go through method handles, took an eighth of
  // a root's time.
  @Override
  public boolean equals(Object other) {
    return other instanceof HashLock that && compareTo(that) == 0;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(word0 ^ word1 ^ word2 ^ word3);
  }

  /** Also keeps hash tables fast when a neighbour picks hashes that collide in them. */
  @Override
  public int compareTo(HashLock other) {
    if (word0 != other.word0) {
      return Long.compare(word0, other.word0);
    }
    if (word1 != other.word1) {
      return Long.compare(word1, other.word1);
    }
    return word2 != other.word2
        ? Long.compare(word2, other.word2)
        : Long.compare(word3, other.word3);
  }

  @Override
  public String toString() {
    return String.format("%016x%016x%016x%016x", word0, word1, word2, word3);
  }
}
