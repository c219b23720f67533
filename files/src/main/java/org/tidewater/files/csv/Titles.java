package org.tidewater.files.csv;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/** Compares what a file calls a column with the column's name. */
public final class Titles {
  private static final Pattern FILLER = Pattern.compile("[\\h\\v\\p{Cf}_.,:/#*-]+");
  private static final Pattern NO_LETTER = Pattern.compile("^(on|is)[\\h_-]*|[^a-z0-9]");

  /** Up to this length, one other letter often makes another word, as in "ticker". */
  private static final int SHORT_NAME = 6;

  private Titles() {}

  /** What is compared, so that "Cash Parent" and "cashParent" both name cash_parent. */
  public static String key(String title) {
    return FILLER.matcher(title).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Whether the title may be the column's name mistyped, cut short or with a word added. */
  static boolean resembles(String title, String column) {
    String typed = NO_LETTER.matcher(title.strip().toLowerCase(Locale.ROOT)).replaceAll("");
    String name = key(column);
    return isShortFor(typed, name)
        || (typed.length() == name.length() + 1 && isShortFor(name, typed))
        || (typed.length() == name.length() && isSlip(typed, name))
        || (column.contains("_") && typed.contains(name));
  }

  /** It has the first letter of the whole, and at least half of them all in their order. */
  private static boolean isShortFor(String part, String whole) {
    int found = 0;
    for (int at = 0; at < whole.length() && found < part.length(); at++) {
      found += whole.charAt(at) == part.charAt(found) ? 1 : 0;
    }
    return found == part.length()
        && found > 2
        && 2 * found >= whole.length()
        && part.charAt(0) == whole.charAt(0);
  }

  /** Two letters have changed places, or one of a long name is wrong. */
  private static boolean isSlip(String typed, String name) {
    int at = Arrays.mismatch(typed.toCharArray(), name.toCharArray());
    if (at < 0 || typed.substring(at + 1).equals(name.substring(at + 1))) {
      return name.length() > SHORT_NAME;
    }
    return typed.charAt(at) == name.charAt(at + 1)
        && typed.charAt(at + 1) == name.charAt(at)
        && typed.substring(at + 2).equals(name.substring(at + 2));
  }
}
