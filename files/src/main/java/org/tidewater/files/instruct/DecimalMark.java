package org.tidewater.files.instruct;

import java.util.regex.Pattern;

/**
 * What stands before a number's decimals. The other mark, a space or an apostrophe groups its
 * digits.
 */
public enum DecimalMark {
  POINT(".", ","),
  COMMA(",", ".");

  private final String mark;
  private final String grouping;
  private final Pattern shape;

  DecimalMark(String mark, String grouping) {
    this.mark = mark;
    this.grouping = grouping;
    // With gaps of two kinds, the decimal comma of 1 250,500 would pass for one.
    String grouped =
        String.join("|", grouped("[" + grouping + "]"), grouped("\\h"), grouped("['’]"));
    this.shape = Pattern.compile("(\\d+|" + grouped + ")([" + mark + "]\\d+)?");
  }

  /** Groups are threes, or twos and then a three as in India. */
  private static String grouped(String gap) {
    return "[1-9]\\d{0,2}(" + gap + "\\d{3})+|[1-9]\\d?(" + gap + "\\d{2})+" + gap + "\\d{3}";
  }

  boolean fits(String number) {
    return shape.matcher(number).matches();
  }

  boolean isIn(String number) {
    return number.contains(mark);
  }

  String plain(String number) {
    return number.replace(grouping, "").replace(mark, ".");
  }
}
