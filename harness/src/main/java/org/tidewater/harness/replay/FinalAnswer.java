package org.tidewater.harness.replay;

import java.util.Locale;
import org.tidewater.api.json.InstructionStatus;

/** A party's final answer. */
public enum FinalAnswer {
  /** It was told nothing, or never instructed. */
  NONE,
  SETTLED,
  /** Expired with nothing moved. */
  REFUNDED,
  REFUSED,
  /** Its ledger lost work while it was open, and nothing moved. */
  LOST,
  PARTLY_SETTLED;

  static FinalAnswer of(InstructionStatus outcome) {
    return switch (outcome) {
      case SETTLED -> SETTLED;
      case EXPIRED, CANCELLED -> REFUNDED;
      case LOST -> LOST;
      case PARTLY_SETTLED -> PARTLY_SETTLED;
      default -> throw new IllegalStateException("an instruction ended " + outcome);
    };
  }

  /** As outcomes.csv spells it. */
  public String label() {
    return this == NONE ? "" : name().toLowerCase(Locale.ROOT);
  }
}
