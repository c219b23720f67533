package org.tidewater.files.instruct;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads numbers with grouped digits or a decimal comma, going by how the rest of the file spells
 * them.
 */
final class NumberSpelling {
  /** One of the ways in which it reads a number. */
  interface Reader {
    String plain(String text, int scale, char separator);
  }

  private static final Pattern GAP = Pattern.compile("[\\h'’]");

  private static final Pattern EXPONENT = Pattern.compile("\\d([.,]\\d{1,30})?[eE][-+]?\\d{1,2}");

  /** Three decimals, or thousands with a gap left out, as in 2500,000. */
  private static final Pattern HALF_GROUPED = Pattern.compile("[1-9]\\d{3,}[.,]\\d{3}");

  private static final int GROUP_DIGITS = 3;
  private static final int MAX_LENGTH = 60;

  private final @Nullable DecimalMark chosen;
  private final Set<DecimalMark> seen = EnumSet.noneOf(DecimalMark.class);

  /**
   * The decimal marks that some number has elsewhere than before three digits with a spare zero.
   */
  private final Set<DecimalMark> proved = EnumSet.noneOf(DecimalMark.class);

  NumberSpelling(@Nullable DecimalMark chosen) {
    this.chosen = chosen;
  }

  /** Notes the decimal mark, if this number can be read in only one way. */
  void observe(String text) {
    if (isWhole(text)) {
      return;
    }
    if (hasPlainPoint(text)) {
      seen.add(DecimalMark.POINT);
      proved.add(DecimalMark.POINT);
      return;
    }
    List<DecimalMark> fitting = fitting(text);
    if (fitting.size() == 1) {
      seen.add(fitting.getFirst());
      if (!(HALF_GROUPED.matcher(text).matches() && text.endsWith("0"))) {
        proved.add(fitting.getFirst());
      }
    }
  }

  /** Plain digits with an optional point. {@code scale} is the asset's. */
  String plain(String text, int scale, char separator) {
    if (isWhole(text) || (chosen != DecimalMark.COMMA && hasPlainPoint(text))) {
      return text;
    }
    List<DecimalMark> fitting =
        chosen == null ? fitting(text) : fitting(text).stream().filter(chosen::equals).toList();
    if (EXPONENT.matcher(text).matches()) {
      return expand(text, scale);
    }
    if (fitting.isEmpty()) {
      throw new IllegalArgumentException(
          "expected a number such as "
              + (chosen == DecimalMark.COMMA ? "1250,50" : "1250.50")
              + ", with no sign or symbol");
    }
    if (chosen == null && mayBeHalfGrouped(text, fitting.getFirst(), scale, separator)) {
      throw twoReadings();
    }
    String digits = GAP.matcher(text).replaceAll("");
    boolean open = fitting.stream().map(mark -> mark.plain(digits)).distinct().count() > 1;
    return (open ? settle(text, scale, separator) : fitting.getFirst()).plain(digits);
  }

  /** As {@link #plain}, for a figure whose length nothing else limits. */
  String plainTotal(String text, int scale, char separator) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("a number has at most " + MAX_LENGTH + " characters");
    }
    return plain(text, scale, separator);
  }

  /** As {@link #plain}, but any reading will do, even one that the file or the user rules out. */
  String anyReading(String text, int scale, char separator) {
    try {
      return plain(text, scale, separator);
    } catch (IllegalArgumentException e) {
      return fitting(text).stream()
          .findFirst()
          .orElseThrow(() -> e)
          .plain(GAP.matcher(text).replaceAll(""));
    }
  }

  /** Only if its digits reach down to the asset's smallest unit. */
  private static String expand(String text, int scale) {
    BigDecimal number = new BigDecimal(text.replace(',', '.'));
    if (number.scale() < scale) {
      throw new IllegalArgumentException(
          "a spreadsheet drops digits when it writes an exponent; format the column as plain numbers");
    }
    return number.toPlainString();
  }

  /**
   * If the file has the other decimal mark, or these decimals are spare and nothing shows this
   * mark. Commas between cells show that the point is decimal.
   */
  private boolean mayBeHalfGrouped(String text, DecimalMark mark, int scale, char separator) {
    boolean isShown = proved.contains(mark) || (mark == DecimalMark.POINT && separator == ',');
    boolean otherIsLikely =
        seen.contains(mark == DecimalMark.POINT ? DecimalMark.COMMA : DecimalMark.POINT)
            || (!isShown && scale < GROUP_DIGITS);

    return otherIsLikely && HALF_GROUPED.matcher(text).matches();
  }

  private DecimalMark settle(String text, int scale, char separator) {
    // Where the comma is the decimal mark, spreadsheets separate fields with something else. But
    // someone who types 2.500 there may mean thousands, and its spare zero would pass as a decimal.
    // And 2,500 of a currency with three decimals is as likely to be two and a half.
    boolean unproved =
        seen.isEmpty()
            && (DecimalMark.POINT.isIn(text)
                ? scale < GROUP_DIGITS && text.endsWith("0")
                : scale >= GROUP_DIGITS);
    if (separator == ',' && !seen.contains(DecimalMark.COMMA) && !unproved) {
      return DecimalMark.POINT;
    }
    if (seen.size() == 1) {
      DecimalMark mark = seen.iterator().next();
      if (!mark.isIn(text) || scale >= GROUP_DIGITS) {
        return mark;
      }
    }
    throw twoReadings();
  }

  private static IllegalArgumentException twoReadings() {
    return new IllegalArgumentException(
        "this could be thousands or decimals; say which mark is decimal with --decimal-mark (decimal_mark in the API): point or comma");
  }

  private static boolean isWhole(String text) {
    return text.chars().allMatch(c -> c >= '0' && c <= '9');
  }

  /** The usual spelling of an amount, which needs no pattern and can mean only one thing. */
  private static boolean hasPlainPoint(String text) {
    int point = text.length() - GROUP_DIGITS;
    return point > 0
        && text.charAt(point) == '.'
        && isWhole(text.substring(0, point))
        && isWhole(text.substring(point + 1));
  }

  /** How many digits follow the last point or comma. */
  static int decimals(String number) {
    int mark = Math.max(number.lastIndexOf('.'), number.lastIndexOf(','));
    return mark < 0 ? 0 : number.length() - mark - 1;
  }

  static boolean fits(String text, DecimalMark mark) {
    return text.length() <= MAX_LENGTH && mark.fits(text);
  }

  static List<DecimalMark> fitting(String text) {
    return Arrays.stream(DecimalMark.values()).filter(mark -> fits(text, mark)).toList();
  }
}
