package org.tidewater.ledger.context;

import java.util.EnumMap;
import java.util.Map;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;

/**
 * The limits that a ledger was founded with, as operators have since raised them through its log.
 * None is ever lowered, so no table is found over its limit, and a late copy undoes nothing.
 */
final class LoggedLimits {
  private static final Limit[] LIMITS = Limit.values();

  private final Map<Limit, Integer> raised = new EnumMap<>(Limit.class);
  private Limits current;

  LoggedLimits(Limits founding) {
    current = founding;
  }

  Limits current() {
    return current;
  }

  Result raise(Limit limit, int value) {
    if (value < current.of(limit)) {
      return new Result.Refused(Refusal.LIMIT_LOWERED, Field.VALUE);
    }
    raised.put(limit, value);
    current = current.atLeast(raised);
    return Result.DONE;
  }

  void addTo(RunningDigest digest) {
    for (Limit limit : LIMITS) {
      digest.mix(current.of(limit));
    }
    digest.mix(current.keepMillis());
    digest.mix(current.postingsMillis());
  }

  Map<Limit, Integer> raised() {
    return new EnumMap<>(raised);
  }

  void restore(Map<Limit, Integer> stored) {
    raised.putAll(stored);
    current = current.atLeast(raised);
  }
}
