package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Lets whoever holds a ticket write to its issuer. No ledger between them sees it. */
public record ReplyKey(long word0, long word1) {
  public Secret toSecret() {
    return new Secret(word0, word1, 0, 0);
  }

  public void write(ByteWriter out) {
    out.writeLong(word0).writeLong(word1);
  }

  public static ReplyKey read(ByteReader in) {
    return new ReplyKey(in.readLong(), in.readLong());
  }

  @Override
  public String toString() {
    return "ReplyKey[hidden]";
  }
}
