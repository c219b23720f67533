package org.tidewater.simulator.world;

/** A moment at which a process can die. */
public enum CrashPoint {
  /** Just before any call to its disk or network. */
  ANY,
  /** Just before a sync, when it has most to lose. */
  SYNC
}
