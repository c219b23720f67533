package org.tidewater.protocol.value;

import java.util.Locale;
import java.util.regex.Pattern;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An ISIN or a currency code, packed as a base-36 number so that every asset has one size. */
public record Asset(long packed) implements Comparable<Asset> {
  private static final int RADIX = 36;
  private static final long FIRST_CURRENCY = Long.parseLong("AAA", RADIX);
  private static final long LAST_CURRENCY = Long.parseLong("ZZZ", RADIX);
  private static final long FIRST_ISIN = Long.parseLong("AA0000000000", RADIX);
  private static final long LAST_ISIN = Long.parseLong("ZZZZZZZZZZZ9", RADIX);
  private static final Pattern CODE = Pattern.compile("[A-Z]{3}|[A-Z]{2}[A-Z0-9]{9}[0-9]");
  private static final String RULE = "an asset is a 12-character ISIN or a 3-letter currency code";

  public Asset {
    boolean currency = packed >= FIRST_CURRENCY && packed <= LAST_CURRENCY;
    if (!currency && (packed < FIRST_ISIN || packed > LAST_ISIN)) {
      throw new IllegalArgumentException(RULE);
    }
  }

  /** Checks the shape only. Check digits and the list of currencies are the API's business. */
  public static Asset of(String code) {
    if (!CODE.matcher(code).matches()) {
      throw new IllegalArgumentException(RULE);
    }
    return new Asset(Long.parseLong(code, RADIX));
  }

  public Tree tree() {
    return packed <= LAST_CURRENCY ? Tree.CASH : Tree.SECURITIES;
  }

  public String code() {
    return Long.toString(packed, RADIX).toUpperCase(Locale.ROOT);
  }

  public void write(ByteWriter out) {
    out.writeLong(packed);
  }

  public static Asset read(ByteReader in) {
    return new Asset(in.readLong());
  }

  @Override
  public int compareTo(Asset other) {
    return Long.compare(packed, other.packed);
  }

  @Override
  public String toString() {
    return code();
  }
}
