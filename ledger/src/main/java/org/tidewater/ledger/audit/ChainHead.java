package org.tidewater.ledger.audit;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.ledger.tape.Page;

/**
 * Stands for a journal up to one address. Whoever keeps it can tell later whether any posting up to
 * there has been changed.
 *
 * @param digest SHA-256, in hexadecimal
 */
public record ChainHead(long end, String digest) {
  private static final Pattern TEXT = Pattern.compile("([0-9]{1,18}):([0-9a-f]{64})");

  public ChainHead {
    var _ = match(end + ":" + digest);
  }

  static ChainHead of(long end, byte[] page, int pageBytes) {
    int used = (int) (end % Page.payloadBytes(pageBytes));
    return new ChainHead(end, HexFormat.of().formatHex(Page.digestThrough(page, used)));
  }

  /** Reads what {@link #toString} gives. */
  public static ChainHead parse(String text) {
    Matcher parts = match(text);
    return new ChainHead(Long.parseLong(parts.group(1)), parts.group(2));
  }

  private static Matcher match(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a head is a number, a colon and 64 hexadecimal digits");
    }
    return parts;
  }

  @Override
  public String toString() {
    return end + ":" + digest;
  }
}
