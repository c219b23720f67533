package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** s: 256 random bits, drawn by the seller's ledger. */
public record Secret(long word0, long word1, long word2, long word3) {
  public HashLock hash() {
    return new Hasher().hash(this);
  }

  public boolean opens(HashLock lock) {
    return hash().equals(lock);
  }

  public void write(ByteWriter out) {
    out.writeLongs(word0, word1, word2, word3);
  }

  public void put(byte[] bytes, int at) {
    ByteWriter.putLongs(bytes, at, word0, word1, word2, word3);
  }

  public static Secret read(ByteReader in) {
    return new Secret(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  /** A secret must never reach a log line. */
  @Override
  public String toString() {
    return "Secret[hidden]";
  }
}
