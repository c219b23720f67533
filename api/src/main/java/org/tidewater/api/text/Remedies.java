package org.tidewater.api.text;

import java.util.Locale;
import java.util.Map;

/** What an operator does about an alarm that ends by itself once its cause has gone. */
public final class Remedies {
  /** After a limit's name. */
  public static final String NEAR_LIMIT = "_near_limit";

  public static final String HISTORY_INCOMPLETE = "history_incomplete";

  public static final String POSTINGS_EXPIRING = "postings_expiring";

  private static final Map<String, String> OF_HISTORY =
      Map.of(
          HISTORY_INCOMPLETE,
          "this replica is fetching it, so keep the others' disks until then",
          POSTINGS_EXPIRING,
          "to keep them, run 'tidewater limits --raise postings_days=N'",
          "store_unreachable",
          "check the object store and object-store.json; the log says why",
          "store_damaged",
          "put back the object that the log names",
          "history_over_budget",
          "mend the object store, or raise historyMib in object-store.json");

  private Remedies() {}

  /** The alarm's name, with its remedy if it has one that fits in a line. */
  public static String explain(String alarm) {
    String name = alarm.toLowerCase(Locale.ROOT);
    if (OF_HISTORY.containsKey(name)) {
      return alarm + " (" + OF_HISTORY.get(name) + ")";
    } else if (!name.endsWith(NEAR_LIMIT)) {
      return alarm;
    }
    String limit = name.substring(0, name.length() - NEAR_LIMIT.length());
    return "%s (%srun 'tidewater limits --raise %s=N')"
        .formatted(
            alarm, limit.equals("memory_mib") ? "raise each replica's -Xmx, then " : "", limit);
  }
}
