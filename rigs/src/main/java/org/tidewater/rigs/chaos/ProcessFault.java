package org.tidewater.rigs.chaos;

/** All that is done to a network. */
enum ProcessFault {
  KILL,
  /** Killed and started again at once. */
  RESTART,
  /** Killed again and again while it starts and catches up. */
  CRASH_LOOP,
  PAUSE,
  ISOLATE_REPLICA,
  /** One replica can send but not receive, or the reverse. */
  ONE_WAY,
  /** Two replicas lose each other, and both still reach the rest. */
  CUT_PAIR,
  /** A minority, most often with the leader, reaches its own group but no neighbour. */
  CUT_UPLINK,
  WIPE_DISK,
  ROLL_BACK_DISK,

  KILL_MAJORITY,
  PAUSE_LEDGER,
  ISOLATE_LEDGER,
  /** A ledger loses a parent, in one direction or both. */
  CUT_PARENT_LINK,
  CUT_ROOTS_LINK,
  /** Every replica is killed at once, and one comes back with an earlier copy of its disk. */
  POWER_CUT_OLD_DISK,
  POWER_CUT_EMPTY_DISK;

  /** Whether it takes a ledger, or one of its links, out of service. */
  boolean isOutage() {
    return compareTo(KILL_MAJORITY) >= 0;
  }
}
