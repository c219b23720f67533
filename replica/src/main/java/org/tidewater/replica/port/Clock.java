package org.tidewater.replica.port;

/** This machine's two clocks. */
public interface Clock {
  /** Never goes back and is never negative. Every timeout is measured on it. */
  long monotonicMillis();

  /** Since the Unix epoch. It may be wrong, and may jump either way. */
  long wallMillis();

  /** Like the monotonic clock, but it runs while the machine is suspended. It is slow to read. */
  default long uptimeMillis() {
    return monotonicMillis();
  }

  /** How much of the processor time that a virtual machine wanted lately went to other tenants. */
  default int stolenPercent() {
    return 0;
  }

  /**
   * How much of the last second or two the machine's processors were not idle, whoever used them.
   */
  default int busyPercent() {
    return 0;
  }

  /** That, or if it is more, how much of that time this host's own thread wanted a processor. */
  default int fullPercent() {
    return busyPercent();
  }

  /** It may be up to about half a second old. */
  default ThreadTime threadTime() {
    return ThreadTime.NONE;
  }
}
