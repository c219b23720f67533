package org.tidewater.ledger.command;

import java.util.HexFormat;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** How far a ledger's log has come, sealed so that the parent who holds it can read nothing. */
public record Bookmark(String hex) {
  private static final int MOST_BYTES = 128;

  public static final Bookmark NONE = new Bookmark("");

  public static Bookmark of(byte[] sealed) {
    return new Bookmark(HexFormat.of().formatHex(sealed));
  }

  public byte[] sealed() {
    return HexFormat.of().parseHex(hex);
  }

  public void write(ByteWriter out) {
    out.writeBytes(sealed());
  }

  public static Bookmark read(ByteReader in) {
    byte[] sealed = in.readBytes();
    if (sealed.length > MOST_BYTES) {
      throw new MalformedException("a bookmark has at most " + MOST_BYTES + " bytes");
    }
    return of(sealed);
  }
}
