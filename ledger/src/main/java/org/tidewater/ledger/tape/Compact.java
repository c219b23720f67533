package org.tidewater.ledger.tape;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Encodings for history, where most numbers are small and every byte is kept for long. */
public final class Compact {
  private Compact() {}

  /** The number is taken as unsigned. */
  public static void writeNumber(long number, ByteWriter out) {
    out.writeVarint(number);
  }

  public static long readNumber(ByteReader in) {
    return in.readVarint();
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
    out.writeShortText(text);
  }

  public static String readText(ByteReader in) {
    return in.readString((int) readNumber(in));
  }
}
