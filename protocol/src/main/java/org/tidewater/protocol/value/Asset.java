package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * An ISIN or a currency code, packed as a base-36 number so that every asset has one size. An ISIN
 * whose quantities have decimals has their number in place of its check digit, so a stored quantity
 * needs no list to be read.
 */
public record Asset(long packed) implements Comparable<Asset> {
  public static final int MOST_DECIMALS = 9;

  private static final int RADIX = 36;
  private static final long FIRST_CURRENCY = Long.parseLong("AAA", RADIX);
  private static final long LAST_CURRENCY = Long.parseLong("ZZZ", RADIX);
  private static final long FIRST_ISIN = Long.parseLong("AA0000000000", RADIX);
  private static final long LAST_ISIN = Long.parseLong("ZZZZZZZZZZZ9", RADIX) + MOST_DECIMALS;
  private static final int CURRENCY_LENGTH = 3;
  private static final int ISIN_LENGTH = 12;
  private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final String RULE = "an asset is a 12-character ISIN or a 3-letter currency code";

  public Asset {
    boolean currency = packed >= FIRST_CURRENCY && packed <= LAST_CURRENCY;
    if (!currency && (packed < FIRST_ISIN || packed > LAST_ISIN)) {
      throw new IllegalArgumentException(RULE);
    }
  }

  /** Checks the shape only. Check digits and the list of currencies are the API's business. */
  public static Asset of(String code) {
    boolean isin = code.length() == ISIN_LENGTH;
    boolean valid = isin || code.length() == CURRENCY_LENGTH;
    long packed = 0;
    for (int i = 0; valid && i < code.length(); i++) {
      char c = code.charAt(i);
      boolean letter = c >= 'A' && c <= 'Z';
      valid = letter ? i < ISIN_LENGTH - 1 : isin && i >= 2 && c >= '0' && c <= '9';
      packed = packed * RADIX + (letter ? c - 'A' + 10 : c - '0');
    }
    if (!valid) {
      throw new IllegalArgumentException(RULE);
    }
    return new Asset(packed);
  }

  public Tree tree() {
    return packed <= LAST_CURRENCY ? Tree.CASH : Tree.SECURITIES;
  }

  public String code() {
    char[] code = new char[tree() == Tree.CASH ? CURRENCY_LENGTH : ISIN_LENGTH];
    long rest = packed;
    for (int i = code.length - 1; i >= 0; i--, rest /= RADIX) {
      code[i] = DIGITS.charAt((int) (rest % RADIX));
    }
    if (decimals() > 0) {
      code[ISIN_LENGTH - 1] = DIGITS.charAt(checkDigit());
    }
    return new String(code);
  }

  /**
   * Of a security's quantities. It is 0 for a currency, whose scale is in {@link CurrencyScales}.
   */
  public int decimals() {
    int mark = (int) (packed % RADIX) - 9;
    return tree() == Tree.CASH || mark < 0 || mark > MOST_DECIMALS ? 0 : mark;
  }

  /** The same ISIN, counted in units of which ten to this power make one. */
  public Asset withDecimals(int decimals) {
    if (tree() == Tree.CASH || decimals < 0 || decimals > MOST_DECIMALS) {
      throw new IllegalArgumentException("an ISIN has 0 to " + MOST_DECIMALS + " decimals");
    }
    return decimals == decimals()
        ? this
        : new Asset(stem() * RADIX + (decimals == 0 ? checkDigit() : 9 + decimals));
  }

  public Asset inWholeUnits() {
    return decimals() == 0 ? this : withDecimals(0);
  }

  /** Whether it is this currency or ISIN, whatever its decimals. */
  public boolean hasCodeOf(Asset other) {
    return equals(other) || (stem() == other.stem() && inWholeUnits().equals(other.inWholeUnits()));
  }

  /** The same for one ISIN, whatever its decimals. */
  public long stem() {
    return packed / RADIX;
  }

  /** ISO 6166: Luhn's sum over the decimal digits of each character's number. */
  private int checkDigit() {
    int sum = 0;
    boolean doubles = true;
    for (long rest = stem(); rest > 0; rest /= RADIX) {
      int number = (int) (rest % RADIX);
      do {
        int term = number % 10 * (doubles ? 2 : 1);
        sum += term / 10 + term % 10;
        doubles = !doubles;
        number /= 10;
      } while (number > 0);
    }
    return (10 - sum % 10) % 10;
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
