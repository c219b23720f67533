package org.tidewater.simulator.fault;

import java.util.Locale;

/** The faults that a run counts. */
public enum FaultKind {
  KILL,
  CRASH_AT_OPERATION,
  POWER_CUT,
  GROUP_POWER_CUT,
  LOST_OR_TORN_WRITE,
  PAUSE,
  CORRUPT_DISK,
  CORRUPT_LAST_BATCH,
  VOUCH,
  FULL_DISK,
  SLOW_DISK,
  EMPTY_DISK,
  OLD_DISK,
  REPLICA_PARTITION,
  UPLINK_PARTITION,
  ONE_WAY_PARTITION,
  LEDGER_PARTITION,
  LINK_PARTITION,
  ROOTS_PARTITION,
  CLOGGED_LINK,
  LOSS_DELAY_AND_DUPLICATES,
  CLOCK_SKEW,
  CLOCK_JUMP,
  CLOCK_STEP,
  HANDOVER,
  SUSPENSION,
  DRAIN,
  FORGED_MESSAGE,
  LATE_COPY;

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
