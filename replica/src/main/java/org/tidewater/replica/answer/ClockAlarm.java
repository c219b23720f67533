package org.tidewater.replica.answer;

/** One replica's own finding about time. It is in no log, and ends when its cause does. */
public enum ClockAlarm {
  /** This machine's clock has jumped, or differs from the time that its group agrees on. */
  CLOCK_WRONG,

  /** A majority's clocks are behind the log, whose time stands still until they reach it. */
  LOG_AHEAD,

  /** At a leader: a parent or the other root agrees on another time, so one group is wrong. */
  NEIGHBOUR_TIME_DIFFERS
}
