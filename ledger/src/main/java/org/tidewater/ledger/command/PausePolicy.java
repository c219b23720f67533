package org.tidewater.ledger.command;

/** How long a short instruction may pause once it is funded. The most private is first. */
public enum PausePolicy {
  FULL(3_600_000),
  MINUTE(60_000),
  OFF(0);

  private final long mostMillis;

  PausePolicy(long mostMillis) {
    this.mostMillis = mostMillis;
  }

  public long mostMillis() {
    return mostMillis;
  }
}
