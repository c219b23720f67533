package org.tidewater.files.iso;

import java.util.Locale;

/** ISO 20022 counts down in urgency from 0001, and a ledger counts up from 0. */
public final class Priorities {
  private static final int NORMAL = 4;

  private Priorities() {}

  public static int fromIso(String text) {
    return of(number(text));
  }

  public static int number(String text) {
    if (!text.matches("\\d{1,4}")) {
      throw new IllegalArgumentException("expected four digits");
    }
    return Integer.parseInt(text);
  }

  static int of(int number) {
    return Math.max(0, NORMAL - number);
  }

  static String text(int number) {
    return String.format(Locale.ROOT, "%04d", number);
  }
}
