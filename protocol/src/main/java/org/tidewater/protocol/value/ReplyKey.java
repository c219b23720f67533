package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Under 0.5.0 it let a ticket's taker write to its issuer. */
public record ReplyKey(long word0, long word1) {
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
