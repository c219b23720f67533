package org.tidewater.ledger.instruction;

/**
 * What an open instruction is waiting for. {@link Phases} has one function for each. Snapshots
 * store a phase by its place here, so a new one goes last.
 */
public enum Phase {
  /** Nothing: it is finding its next phase, within one command. */
  DUE,
  HELD,
  SCHEDULED,
  SHORT,
  PAUSED,
  /** A parent that it needs is taking no work. */
  STALLED,
  /** Its parent has no room for its EXPECT. */
  NO_ROOM,
  /** It backs off after a failure, or makes way for a moment. */
  RESTING,
  /** Only 0.5.0 and earlier gave it, to one that fell due with others. It is as the next. */
  IN_CROWD,
  /** It waits for a place in its route's window. */
  IN_LINE,
  /** Its EXPECT is out, and it waits for its counterparty. */
  ASKING,
  LOCKED,
  /** It will start no more attempts, and waits for its last record to end. */
  ENDING,
  /** It goes by name, and has no hash to try until matching finds its other side. */
  UNMATCHED,
  /** Its hours have changed, and it takes the new ones once its EXPECT has ended. */
  CHANGING_DAY
}
