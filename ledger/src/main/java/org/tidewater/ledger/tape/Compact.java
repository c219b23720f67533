package org.tidewater.ledger.tape;

import java.nio.charset.StandardCharsets;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/** Encodings for history, where most numbers are small and every byte is kept for long. */
public final class Compact {
  private Compact() {}

  /** Seven bits a byte, lowest first. The number is taken as unsigned. */
  public static void writeNumber(long number, ByteWriter out) {
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  public static long readNumber(ByteReader in) {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = in.readByte();
      number |= (next & 0x7FL) << shift;
      if (next < 0x80) {
        return number;
      }
    }
    throw new MalformedException("a number is too long");
  }

  /** Writes a number as its distance from another, with the sign in the lowest bit. */
  public static void writeNear(long number, long base, ByteWriter out) {
    long distance = number - base;
    writeNumber((distance << 1) ^ (distance >> 63), out);
  }

  public static long readNear(ByteReader in, long base) {
    long folded = readNumber(in);
    return base + ((folded >>> 1) ^ -(folded & 1));
  }

  public static void writeText(String text, ByteWriter out) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeNumber(bytes.length, out);
    out.writeRaw(bytes, 0, bytes.length);
  }

  public static String readText(ByteReader in) {
    return in.readString((int) readNumber(in));
  }
}
