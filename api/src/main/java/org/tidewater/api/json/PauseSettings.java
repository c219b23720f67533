package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How long a short instruction may pause once it is funded, so that nobody outside can tell by
 * which credit. An account follows the nearest sub-tree above it that has a policy of its own.
 *
 * @param policy of the account that was asked about, or else of the whole ledger
 * @param subtrees every account or group that has a policy of its own, in order of path
 * @param pauseRevision rises with each change
 * @param whenLedgerShort whether that account's trades pause even if the whole ledger was short.
 *     Absent before 0.6.0
 */
public record PauseSettings(
    Policy policy,
    List<Setting> subtrees,
    long pauseRevision,
    @Nullable WhenLedgerShort whenLedgerShort) {
  /** The parent knows when a whole ledger is short, so a pause then hides it only from desks. */
  public enum WhenLedgerShort {
    ALWAYS,
    /** Not now. A credential that is limited to this account or group would start such pauses. */
    WITH_A_DESK,
    NEVER
  }

  /** The most private is first. */
  public enum Policy {
    /** Up to an hour. It is the default. */
    FULL,
    /** The same, with none for the sake of the desks that see these accounts. */
    OUTSIDERS,
    MINUTE,
    OFF
  }

  /**
   * One sub-tree's own policy.
   *
   * @param account an account or a group; absent for the whole ledger
   * @param policy absent in a request for it to follow the sub-tree above it again
   */
  public record Setting(@Nullable String account, @Nullable Policy policy) {}
}
