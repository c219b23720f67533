package org.tidewater.harness.replay;

import java.util.Locale;

/** A party's final answer. */
public enum FinalAnswer {
  /** It was told nothing, or never instructed. */
  NONE,
  SETTLED,
  /** Expired with nothing moved. */
  REFUNDED,
  REFUSED;

  /** As outcomes.csv spells it. */
  public String label() {
    return this == NONE ? "" : name().toLowerCase(Locale.ROOT);
  }
}
