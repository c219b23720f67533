package org.tidewater.protocol.value;

import org.jspecify.annotations.Nullable;

/**
 * The securities in which cash proceeds go down the securities tree. Each currency has one, and one
 * unit of it is worth one minor unit. Its ISIN is XVDUE, the currency, 000 and a check digit.
 */
public final class Vouchers {
  private static final long FIRST = Asset.of("XVDUE0000000").packed();
  private static final long AFTER_LAST = Asset.of("XVDUF0000000").packed();

  private Vouchers() {}

  public static Asset of(Asset currency) {
    // Going through a scale works out the check digit.
    return Asset.of("XVDUE" + currency.code() + "0000").withDecimals(1).inWholeUnits();
  }

  /** Whether its ISIN is among those kept for vouchers. */
  public static boolean isOne(Asset asset) {
    return asset.packed() >= FIRST && asset.packed() < AFTER_LAST;
  }

  /** Null unless it is some currency's voucher. */
  public static @Nullable Asset currencyOf(Asset asset) {
    String code = isOne(asset) ? asset.code().substring(5, 8) : "";
    return code.matches("[A-Z]{3}") && of(Asset.of(code)).equals(asset) ? Asset.of(code) : null;
  }
}
