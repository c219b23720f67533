package org.tidewater.rigs.scenario.timing;

import java.util.List;

/**
 * One desk's trade, seen going ahead. All but {@code funder} is the attacker's to use.
 *
 * @param lags the credits that came before it, latest first
 * @param funder the place among those of the one that funded it, or -1 if it was never short
 * @param sinceNoteMillis from the last note to or from the firm, or 0 if there was none
 */
record Sighting(List<Lag> lags, int funder, long sinceNoteMillis) {
  /** One of which the attacker has only a single time. */
  static Sighting of(long millis, boolean wasShort) {
    return new Sighting(List.of(new Lag(millis, 0, false)), wasShort ? 0 : -1, 0);
  }

  /**
   * @param millis from the credit to the trade's lock
   * @param windowMillis of the pause that the trade would have drawn, had this credit funded it
   * @param delayed whether the attacker kept this credit back
   */
  record Lag(long millis, long windowMillis, boolean delayed) {}

  boolean wasShort() {
    return funder >= 0;
  }
}
