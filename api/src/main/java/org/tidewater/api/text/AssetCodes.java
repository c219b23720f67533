package org.tidewater.api.text;

import java.util.Map;
import org.apache.commons.validator.routines.checkdigit.ISINCheckDigit;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.CurrencyScales;
import org.tidewater.protocol.value.Tree;

/** The checks on an asset's code that go beyond its shape. */
public final class AssetCodes {
  private static final int ISIN_LENGTH = 12;
  private static final int CURRENCY_LENGTH = 3;

  private static final Map<Asset, Integer> CURRENCY_SCALES = Map.copyOf(CurrencyScales.ALL);

  private AssetCodes() {}

  /** An ISIN or a currency. */
  public static Asset parse(String code) {
    return switch (code.length()) {
      case ISIN_LENGTH -> isin(code);
      case CURRENCY_LENGTH -> currency(code);
      default ->
          throw new IllegalArgumentException(
              "an asset is a 12-character ISIN or a 3-letter currency code");
    };
  }

  public static Asset isin(String code) {
    Asset asset =
        shaped(
            code,
            ISIN_LENGTH,
            "an ISIN is 2 capital letters, 9 capital letters or digits, and a check digit");
    if (!ISINCheckDigit.ISIN_CHECK_DIGIT.isValid(code)) {
      throw new IllegalArgumentException("the ISIN's check digit is wrong");
    }
    return asset;
  }

  public static Asset currency(String code) {
    String rule = "a currency is an ISO 4217 code in capitals, such as USD";
    Asset asset = shaped(code, CURRENCY_LENGTH, rule);
    if (!CURRENCY_SCALES.containsKey(asset)) {
      throw new IllegalArgumentException(rule);
    }
    return asset;
  }

  /**
   * How many decimals the asset's amounts have: ISO 4217's, or those that its ISIN is listed with.
   */
  public static int scale(Asset asset) {
    return asset.tree() == Tree.CASH ? CURRENCY_SCALES.getOrDefault(asset, 0) : asset.decimals();
  }

  private static Asset shaped(String code, int length, String rule) {
    if (code.length() != length) {
      throw new IllegalArgumentException(rule);
    }
    try {
      return Asset.of(code);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }
}
