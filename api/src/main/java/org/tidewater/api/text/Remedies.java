package org.tidewater.api.text;

import java.util.Locale;

/** What an operator does about an alarm that ends by itself once its cause has gone. */
public final class Remedies {
  /** After a limit's name. */
  public static final String NEAR_LIMIT = "_near_limit";

  public static final String HISTORY_INCOMPLETE = "history_incomplete";

  private Remedies() {}

  /** The alarm's name, with its remedy if it has one that fits in a line. */
  public static String explain(String alarm) {
    String name = alarm.toLowerCase(Locale.ROOT);
    if (name.equals(HISTORY_INCOMPLETE)) {
      return alarm + " (this replica is fetching it, so keep the others' disks until then)";
    } else if (!name.endsWith(NEAR_LIMIT)) {
      return alarm;
    }
    String limit = name.substring(0, name.length() - NEAR_LIMIT.length());
    return "%s (%srun 'tidewater limits --raise %s=N')"
        .formatted(
            alarm, limit.equals("memory_mib") ? "raise each replica's -Xmx, then " : "", limit);
  }
}
