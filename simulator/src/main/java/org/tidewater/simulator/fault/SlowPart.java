package org.tidewater.simulator.fault;

/** What can be slow, and yet never silent. Each says what its degree, in milliseconds, measures. */
public enum SlowPart {
  /** Each sync of the keeper. */
  KEEPERS_DISK,
  /** Each way between the keeper and the replicas. */
  KEEPERS_LINK,
  /** Each kibibyte on that way, so that packets queue. */
  KEEPERS_THIN_LINK,
  /** Each sync of one replica. */
  DISK,
  /** Each turn of one replica's loop. */
  PROCESSOR,
  /** Each way between one replica and every other machine. */
  LINK,
  /** Each kibibyte on those ways. */
  THIN_LINK,
  /** Each way between one replica and other ledgers, but not its peers. */
  UPLINK;

  public boolean isOfKeeper() {
    return this == KEEPERS_DISK || this == KEEPERS_LINK || this == KEEPERS_THIN_LINK;
  }
}
