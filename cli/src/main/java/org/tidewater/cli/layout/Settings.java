package org.tidewater.cli.layout;

import java.util.Map;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.replica.config.Tuning;

/** What every process of a new network is told alike. */
public record Settings(Ladder ladder, Limits limits, Tuning tuning, Routing routing) {
  public static final Settings DEFAULT =
      new Settings(Ladder.DEFAULT, Limits.DEFAULT, Tuning.DEFAULT, Routing.DIRECT);

  public Settings withTuning(Tuning tuning) {
    return new Settings(ladder, limits, tuning, routing);
  }

  public Settings withMemoryAtLeast(int mib) {
    return new Settings(ladder, limits.withMemoryAtLeast(mib), tuning, routing);
  }

  public Settings withLimitsAtLeast(Map<Limit, Integer> floors) {
    return new Settings(ladder, limits.atLeast(floors), tuning, routing);
  }

  public Settings withRouting(Routing routing) {
    return new Settings(ladder, limits, tuning, routing);
  }
}
