package org.tidewater.api.text;

import java.util.Locale;
import java.util.Map;

/** What an operator does about trouble that ends by itself once its cause has gone. */
public final class Remedies {
  /** After a limit's name. */
  public static final String NEAR_LIMIT = "_near_limit";

  public static final String HISTORY_INCOMPLETE = "history_incomplete";

  public static final String POSTINGS_EXPIRING = "postings_expiring";

  private static final Map<String, String> BY_ALARM =
      Map.of(
          HISTORY_INCOMPLETE,
          "this replica is fetching it, so keep the others' disks until then",
          POSTINGS_EXPIRING,
          "to keep them, run 'tidewater limits --raise postings_days=N'",
          "parent_unheard",
          "if that lasts, run 'tidewater next-step'",
          "store_unreachable",
          "check the object store and object-store.json; the log says why",
          "store_damaged",
          "put back the object that the log names",
          "history_over_budget",
          "mend the object store, or raise historyMib in object-store.json");

  private Remedies() {}

  /** For a replica that stays probing. It follows "this replica", or "replica 1". */
  public static String ofRestart(String ledger, int replica) {
    return ("has restarted, and waits to hear from the other replicas and any keeper. Start those"
            + " that are down. If one is gone, and this disk was not wiped or restored, run %s")
        .formatted(vouch(ledger, Integer.toString(replica)));
  }

  /** For a replica that was serving, and has lost its majority. */
  public static String ofNoLeader(String ledger) {
    return ("has no leader. If another replica has none either, start those that are down. One that"
            + " has restarted may wait for all the others, so if one is gone, run %s for the one that"
            + " has restarted")
        .formatted(vouch(ledger, "N"));
  }

  private static String vouch(String ledger, String replica) {
    return "'tidewater vouch --ledger %s --replica %s --disk-is-current'"
        .formatted(ledger, replica);
  }

  /** The alarm's name, with its remedy if it has one that fits in a line. */
  public static String explain(String alarm) {
    String name = alarm.toLowerCase(Locale.ROOT);
    if (BY_ALARM.containsKey(name)) {
      return alarm + " (" + BY_ALARM.get(name) + ")";
    } else if (!name.endsWith(NEAR_LIMIT)) {
      return alarm;
    }
    String limit = name.substring(0, name.length() - NEAR_LIMIT.length());
    return "%s (%srun 'tidewater limits --raise %s=N')"
        .formatted(
            alarm, limit.equals("memory_mib") ? "raise each replica's -Xmx, then " : "", limit);
  }
}
