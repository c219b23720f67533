package org.tidewater.protocol.value;

/** The one spelling rule for names of ledgers, clients and accounts. */
public final class Names {
  private Names() {}

  /** Whether the text between two offsets is a name. */
  public static boolean isName(String text, int start, int end, int maxLength) {
    if (end <= start || end - start > maxLength) {
      return false;
    }
    for (int i = start; i < end; i++) {
      char c = text.charAt(i);
      boolean plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
      if (!plain && (i == start || (c != '-' && c != '_' && c != '.'))) {
        return false;
      }
    }
    return true;
  }

  /** The rule, for an error message. */
  public static String rule(int maxLength) {
    return "1 to "
        + maxLength
        + " letters, digits, '-', '_' or '.', starting with a letter or digit";
  }
}
