package org.tidewater.network.holding;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.apache.commons.validator.routines.checkdigit.CheckDigitException;
import org.apache.commons.validator.routines.checkdigit.ISINCheckDigit;
import org.tidewater.protocol.value.Asset;

/** Invented securities with valid check digits, and the currency that pays for them. */
public final class Instruments {
  public static final Asset CURRENCY = Asset.of("USD");

  private Instruments() {}

  public static Asset isin(int number) {
    String body = String.format(Locale.ROOT, "XS%09d", number);
    try {
      return Asset.of(body + ISINCheckDigit.ISIN_CHECK_DIGIT.calculate(body));
    } catch (CheckDigitException e) {
      throw new IllegalArgumentException(number + " does not fit in an ISIN", e);
    }
  }

  public static List<Asset> first(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Instruments::isin).toList();
  }
}
