package org.tidewater.simulator.seed;

import java.util.Map;
import org.tidewater.simulator.world.Draw;

/** The parts of a seed, each of which can run without the others. */
public enum Stage {
  /** Work under faults, the healing and the closing trade. */
  TRAFFIC(Map.of()),
  DEAF_LEADER(Map.of(Draw.MINORITY_ONLY, false)),
  STALE_HEARTBEATS(Map.of(Draw.MINORITY_ONLY, false)),
  BRIEF_OUTAGE(Map.of(Draw.MINORITY_ONLY, true)),
  RELEASES(Map.of(Draw.MINORITY_ONLY, false, Draw.CHEATERS, false)),
  LOST_BOOKS(Map.of()),
  DATED_TRADES(Map.of()),
  HANDED_OVER_NAMES(Map.of()),
  BACK_OFFICE(Map.of()),
  PARTS(Map.of()),
  LOST_PARTS(Map.of()),
  DIVIDENDS(Map.of()),
  LOST_DIVIDENDS(Map.of()),
  LATE_COPIES(Map.of()),
  SLOW_PARTS(Map.of()),
  TOGETHER(Map.of());

  @SuppressWarnings("ImmutableEnumChecker") // Map.of
  private final Map<Draw, Boolean> needs;

  Stage(Map<Draw, Boolean> needs) {
    this.needs = needs;
  }

  /** The draws without which no seed has this stage. */
  Map<Draw, Boolean> needs() {
    return needs;
  }

  boolean hasOwnNetwork() {
    return this == LOST_BOOKS
        || this == DATED_TRADES
        || this == HANDED_OVER_NAMES
        || this == BACK_OFFICE
        || this == PARTS
        || this == LOST_PARTS
        || this == DIVIDENDS
        || this == LOST_DIVIDENDS
        || this == LATE_COPIES
        || this == SLOW_PARTS
        || this == TOGETHER;
  }
}
