package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether trades may settle in parts. An account follows the nearest sub-tree above it that has a
 * setting of its own, and is off if there is none.
 *
 * @param on for the account that was asked about, or else the whole ledger
 * @param subtrees every account or group that has a setting of its own, in order of path
 * @param partialsRevision rises with each change
 */
public record PartialSettings(boolean on, List<Setting> subtrees, long partialsRevision) {
  /**
   * One sub-tree's own setting.
   *
   * @param account an account or a group; absent for the whole ledger
   * @param on absent in a request for it to follow the sub-tree above it again
   */
  public record Setting(@Nullable String account, @Nullable Boolean on) {}
}
