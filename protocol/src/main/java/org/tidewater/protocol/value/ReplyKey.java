package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Two words that a ticket may end with. Under 0.5.0 they were a random key, which let its taker
 * write to its issuer. Every release takes them, so they also serve to say when it was issued.
 */
public record ReplyKey(long word0, long word1) {
  public static ReplyKey ofIssue(long millis) {
    return new ReplyKey(0, millis);
  }

  /** 0 if this is a key. */
  public long issuedMillis() {
    return word0 == 0 ? word1 : 0;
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
