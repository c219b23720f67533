package org.tidewater.protocol.value;

import java.util.HexFormat;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The X25519 public key on a card, as the 32 bytes of RFC 7748. */
public record CardKey(long word0, long word1, long word2, long word3) {
  private static final int DIGITS = 64;

  CardKey xor(CardKey other) {
    return new CardKey(
        word0 ^ other.word0, word1 ^ other.word1, word2 ^ other.word2, word3 ^ other.word3);
  }

  public static CardKey parse(String hex) {
    if (hex.length() != DIGITS || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException("a card's key is " + DIGITS + " hexadecimal digits");
    }
    return read(new ByteReader(HexFormat.of().parseHex(hex)));
  }

  public byte[] toArray() {
    ByteWriter out = new ByteWriter();
    write(out);
    return out.toArray();
  }

  public void write(ByteWriter out) {
    out.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
  }

  public static CardKey read(ByteReader in) {
    return new CardKey(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toArray());
  }
}
