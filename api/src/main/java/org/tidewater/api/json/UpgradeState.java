package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/**
 * How far one replica's process is with a change of release.
 *
 * @param rules those that it runs
 * @param next those that are staged, or that it is switching to
 * @param problem why those cannot take over
 * @param keeperLags at a leader: a recovery would still have to begin under the last release
 */
public record UpgradeState(
    String rules,
    Stage stage,
    @Nullable String next,
    @Nullable String problem,
    boolean keeperLags) {
  /** The operator can go back from any but the last. */
  public enum Stage {
    NONE,
    WARMING,
    READY,
    REFUSED,
    SWITCHING
  }

  /** The request to switch. */
  public record Switch(String rules) {}
}
