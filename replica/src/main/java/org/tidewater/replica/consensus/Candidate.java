package org.tidewater.replica.consensus;

/** What a follower last reported, for its leader's {@link Successors}. */
final class Candidate {
  final int replica;
  long heardMillis = Long.MIN_VALUE;
  boolean quickDisk;
  int stolenPercent;
  int busyPercent;
  double peakBusyPercent;
  int grantedPercent;

  /** Whether it holds nearly all the log, and has not just started. */
  boolean isReady;

  /** Since when it has kept up in this term, on a sound machine. */
  long steadyMillis = Long.MAX_VALUE;

  Candidate(int replica) {
    this.replica = replica;
  }

  int busyPercent(boolean forWork) {
    return forWork ? (int) peakBusyPercent : busyPercent;
  }
}
