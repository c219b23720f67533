package org.tidewater.protocol.value;

import org.jspecify.annotations.Nullable;

/**
 * The securities in which cash proceeds go down the securities tree. One unit is worth one minor
 * unit. Each paying ledger has a series of its own, so it is never asked to buy another's. The ISIN
 * is XVDUE, the currency, three characters for the series, and a check digit.
 */
public final class Vouchers {
  private static final int RADIX = 36;

  /** How many there are for each currency. */
  public static final int SERIES = RADIX * RADIX * RADIX;

  private static final long FIRST = Asset.of("XVDUE0000000").packed();
  private static final long AFTER_LAST = Asset.of("XVDUF0000000").packed();

  private Vouchers() {}

  public static Asset of(Asset currency, int series) {
    long stem = Asset.of("XVDUE" + currency.code() + "0000").stem() + checkSeries(series);
    // Going through a scale works out the check digit.
    return new Asset(stem * RADIX).withDecimals(1).inWholeUnits();
  }

  public static int checkSeries(int series) {
    if (series < 0 || series >= SERIES) {
      throw new IllegalArgumentException("no such series of vouchers");
    }
    return series;
  }

  /** Whether its ISIN is among those kept for vouchers. */
  public static boolean isOne(Asset asset) {
    return asset.packed() >= FIRST && asset.packed() < AFTER_LAST;
  }

  /** Null unless it is some currency's voucher. */
  public static @Nullable Asset currencyOf(Asset asset) {
    String code = isOne(asset) ? asset.code().substring(5, 8) : "";
    int series = (int) (asset.stem() % SERIES);
    return code.matches("[A-Z]{3}") && of(Asset.of(code), series).equals(asset)
        ? Asset.of(code)
        : null;
  }
}
