package org.tidewater.api.text;

import java.math.BigInteger;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** BICs (ISO 9362) and LEIs (ISO 17442). */
public final class PartyCodes {
  public static final Pattern BIC =
      Pattern.compile("[A-Z0-9]{4}([A-Z]{2})[A-Z0-9]{2}([A-Z0-9]{3})?");
  public static final Pattern LEI = Pattern.compile("[A-Z0-9]{18}[0-9]{2}");
  private static final Set<String> COUNTRIES = Set.of(Locale.getISOCountries());
  private static final BigInteger MODULUS = BigInteger.valueOf(97);

  private PartyCodes() {}

  /** Whether it is more likely one of them than a name in capitals. */
  public static boolean isCode(String name) {
    Matcher bic = BIC.matcher(name);
    return LEI.matcher(name).matches() || (bic.matches() && COUNTRIES.contains(bic.group(1)));
  }

  /** Its check digits must hold too. */
  public static boolean isLei(String code) {
    StringBuilder digits = new StringBuilder();
    code.chars().forEach(letter -> digits.append(Character.digit(letter, Character.MAX_RADIX)));
    return LEI.matcher(code).matches()
        && new BigInteger(digits.toString()).mod(MODULUS).equals(BigInteger.ONE);
  }
}
