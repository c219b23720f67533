package org.tidewater.api.text;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/** Amounts as decimal strings at their asset's scale. Nothing is ever rounded. */
public final class Decimals {
  private static final int MAX_LENGTH = 40;

  private Decimals() {}

  public static String format(Asset asset, long units) {
    int scale = AssetCodes.scale(asset);
    return scale == 0 ? Long.toString(units) : BigDecimal.valueOf(units, scale).toPlainString();
  }

  /** For a sum that can pass 63 bits. */
  public static String format(Asset asset, BigInteger units) {
    return new BigDecimal(units, AssetCodes.scale(asset)).toPlainString();
  }

  /** A ledger writes every decimal, so its text shows how many an ISIN is listed with. */
  public static Asset assetAsWritten(String code, String amount) {
    Asset asset = Asset.of(code);
    int point = amount.indexOf('.');
    return asset.tree() == Tree.CASH || point < 0
        ? asset
        : asset.withDecimals(amount.length() - point - 1);
  }

  /** Reads plain digits with an optional point. Zeros past the scale change nothing, and pass. */
  public static Amount parse(Asset asset, String text) {
    if (!isPlain(text)) {
      throw new IllegalArgumentException(
          "an amount is digits with an optional decimal point, and no sign, exponent or grouping");
    }
    int scale = AssetCodes.scale(asset);
    BigDecimal units = new BigDecimal(text).movePointRight(scale);
    if (units.scale() > 0 && units.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException(
          asset + " has " + (scale == 0 ? "no" : scale) + " decimals, and nothing is rounded");
    }
    try {
      return new Amount(units.longValueExact());
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "an amount of " + asset + " is at most " + format(asset, Long.MAX_VALUE), e);
    }
  }

  /** How many decimals it needs, or 0 if it is no amount. */
  public static int places(@Nullable String text) {
    return text != null && text.contains(".") && isPlain(text)
        ? Math.max(0, new BigDecimal(text).stripTrailingZeros().scale())
        : 0;
  }

  /** As JSON spells one. The JDK's parser also takes a plus sign, and any script's digits. */
  public static long wholeNumber(String text) {
    long number = Long.parseLong(text);
    if (!Long.toString(number).equals(text)) {
      throw new NumberFormatException("a whole number is plain digits, with no leading zero");
    }
    return number;
  }

  private static boolean isPlain(String text) {
    int point = text.indexOf('.');
    boolean plain = text.length() <= MAX_LENGTH && point != 0 && point != text.length() - 1;
    for (int i = 0; plain && i < text.length(); i++) {
      plain = i == point || (text.charAt(i) >= '0' && text.charAt(i) <= '9');
    }
    return plain;
  }
}
