package org.tidewater.replica.log;

/** What a start can find out about its group's disks. Disks store each by its place here. */
public enum Loss {
  /** A majority were empty or old, and a whole run showed that the best lacked none of it. */
  MAJORITY,
  /** A majority were empty or old, and there was no whole run to compare with. */
  UNWITNESSED,
  /** All lacked entries, which came from a whole run. */
  RELOADED,
  /** All lacked entries, which came from a run that may have lost its end. */
  BROKEN_RUN,
  /** All lacked work that a mark names, and an operator has given that up. */
  GIVEN_UP,
  /** The operator told this very replica so. It is the only one that peers do not take over. */
  GIVEN_UP_HERE
}
