package org.tidewater.ledger.command;

/** How long a short instruction may pause once it is funded. They are stored by place. */
public enum PausePolicy {
  FULL(3_600_000),
  MINUTE(60_000),
  OFF(0),
  /** As FULL, but the desks that see a trade may learn that the whole ledger was short. */
  OUTSIDERS(3_600_000);

  private final long mostMillis;

  PausePolicy(long mostMillis) {
    this.mostMillis = mostMillis;
  }

  public long mostMillis() {
    return mostMillis;
  }

  public boolean hidesFromDesks() {
    return this == FULL || this == MINUTE;
  }
}
