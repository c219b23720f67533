package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Whose LOCK a ledger is passing up, or whose EXPECT a custodian or a bank is, encrypted so that
 * only it can tell. The parent keeps this with the posting, and gives it back if that ledger loses
 * its memory.
 */
public record Via(int bits) {
  public static final Via NONE = new Via(0);

  public boolean isPresent() {
    return bits != 0;
  }

  public void write(ByteWriter out) {
    out.writeInt(bits);
  }

  public static Via read(ByteReader in) {
    return new Via(in.readInt());
  }
}
