package org.tidewater.ledger.table;

import java.util.zip.CRC32C;

/**
 * Checks for damage to memory. Peers compare only what entries give out, so none of them could
 * dispute something that is only read, sent on or copied.
 */
public final class Damage {
  private Damage() {}

  public static void check(boolean sound, String what) {
    if (!sound) {
      throw new DamagedMemoryError(what);
    }
  }

  public static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** For a word with only one bit to spare. It sets that bit if an odd number of others are. */
  public static long withParity(long word, long spareBit) {
    return word | (spareBit & -(Long.bitCount(word) & 1));
  }

  /** Returns such a word as it is, unless one of its bits has flipped. */
  public static long checkParity(long word, String what) {
    check((Long.bitCount(word) & 1) == 0, what);
    return word;
  }
}
