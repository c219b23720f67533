package org.tidewater.ledger.tape;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.Sha256;

/**
 * The layout of a page: a version (1), its number (8), the SHA-256 of the page before (32), where
 * in the payload its first record starts (2), the payload, and a CRC-32C of all that (4).
 */
public final class Page {
  public static final int HEADER_BYTES = 43;

  private static final int VERSION = 1;
  private static final int NUMBER_AT = 1;
  private static final int LINK_AT = 9;
  private static final int FIRST_RECORD_AT = 41;
  private static final char NO_RECORD = Character.MAX_VALUE;

  private Page() {}

  /** How many bytes of records a page of this size holds. */
  public static int payloadBytes(int pageBytes) {
    return pageBytes - HEADER_BYTES - Integer.BYTES;
  }

  /** Whether these bytes are the whole, undamaged page of that number. */
  public static boolean isSound(long number, byte[] page, int pageBytes) {
    return page.length == pageBytes
        && ByteBuffer.wrap(page).getInt(pageBytes - Integer.BYTES) == checksum(page)
        && isNumbered(number, page);
  }

  /** Whether a page, sealed or not, begins with this release's version and that number. */
  public static boolean isNumbered(long number, byte[] page) {
    return page[0] == VERSION && ByteBuffer.wrap(page).getLong(NUMBER_AT) == number;
  }

  /** The digest of a page, sealed or not, which stands for it and for all before it. */
  public static byte[] digest(byte[] page) {
    return Sha256.newDigest().digest(page);
  }

  /** Stands for a tape up to so many bytes of this page's payload, whatever is added later. */
  public static byte[] digestThrough(byte[] page, int used) {
    MessageDigest sha256 = Sha256.newDigest();
    sha256.update(link(page));
    sha256.update(page, HEADER_BYTES, Math.min(used, page.length - HEADER_BYTES));
    return sha256.digest();
  }

  /** The digest that this page gives for the one before it. It is zeros on page 0. */
  public static byte[] link(byte[] page) {
    return Arrays.copyOfRange(page, LINK_AT, FIRST_RECORD_AT);
  }

  /** A page of an index, which no chain links to another. */
  public static byte[] blank(long number, int pageBytes) {
    byte[] page = new byte[pageBytes];
    begin(page, number, link(page));
    return page;
  }

  static byte[] first() {
    byte[] page = new byte[HEADER_BYTES];
    begin(page, 0, link(page));
    return page;
  }

  static void begin(byte[] page, long number, byte[] link) {
    ByteBuffer.wrap(page).put((byte) VERSION).putLong(number).put(link).putChar(NO_RECORD);
  }

  /** Past the payload's end if no record starts on this page. */
  static int firstRecord(byte[] page) {
    return (page[FIRST_RECORD_AT] & 0xff) << Byte.SIZE | (page[FIRST_RECORD_AT + 1] & 0xff);
  }

  static boolean hasRecord(byte[] page) {
    return firstRecord(page) != NO_RECORD;
  }

  static void setFirstRecord(byte[] page, int offset) {
    ByteBuffer.wrap(page).putChar(FIRST_RECORD_AT, (char) offset);
  }

  /** Writes the checksum. */
  public static void seal(byte[] page) {
    ByteBuffer.wrap(page).putInt(page.length - Integer.BYTES, checksum(page));
  }

  private static int checksum(byte[] page) {
    return Damage.checksum(page, 0, page.length - Integer.BYTES);
  }
}
