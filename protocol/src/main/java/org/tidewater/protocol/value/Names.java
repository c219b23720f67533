package org.tidewater.protocol.value;

/** The one spelling rule for names of ledgers, clients and accounts. */
public final class Names {
  /** A table, because tests of ranges are mispredicted at every change from letter to digit. */
  private static final boolean[] ALLOWED = new boolean[128];

  static {
    for (char c = 0; c < ALLOWED.length; c++) {
      ALLOWED[c] = isPlain(c) || c == '-' || c == '_' || c == '.';
    }
  }

  private Names() {}

  /** Whether the text between two offsets is a name. */
  public static boolean isName(String text, int start, int end, int maxLength) {
    if (end <= start || end - start > maxLength) {
      return false;
    }
    for (int i = start + 1; i < end; i++) {
      char c = text.charAt(i);
      if (c >= ALLOWED.length || !ALLOWED[c]) {
        return false;
      }
    }
    return isPlain(text.charAt(start));
  }

  private static boolean isPlain(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
  }

  /** The rule, for an error message. */
  public static String rule(int maxLength) {
    return "1 to "
        + maxLength
        + " letters, digits, '-', '_' or '.', starting with a letter or digit";
  }
}
