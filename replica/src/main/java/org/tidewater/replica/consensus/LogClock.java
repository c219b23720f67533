package org.tidewater.replica.consensus;

import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The <em>agreed time</em>: the latest that a majority of the replicas' clocks have reached. Each
 * replica carries it forward, and a leader lets that stand in for a clock that it has not heard. So
 * no minority's clocks can move it, even across an election or while another replica is down.
 */
public final class LogClock {
  /** Twice what clocks may differ by, so that no delay in hearing one looks like an error. */
  public static final int ALARMING_MILLIS = 2 * SteadyClock.TOLERANCE_MILLIS;

  /** An older reading is dropped, or a dead replica's wrong clock would keep its say for ever. */
  private static final int FRESH_MILLIS = 3_000;

  /** An answer that comes this soon is taken as just written, which errs only on the slow side. */
  private static final int PROMPT_MILLIS = 10;

  private static final long NEVER = Long.MAX_VALUE;

  /** Another clock less this machine's monotonic one, and the monotonic time of that reading. */
  private record Reading(long offsetMillis, long atMillis) {}

  private final SteadyClock clock;
  private final @Nullable Reading[] peers;
  private @Nullable Reading carried;
  private @Nullable Reading neighbour;
  private long slowerSinceMillis = NEVER;

  LogClock(SteadyClock clock, int size) {
    this.clock = clock;
    this.peers = new Reading[size];
  }

  /**
   * A peer read its clock at some moment since it was asked, and its answer may have lain unread
   * through a pause. So a late one only bounds its clock, and what was thought before moves no
   * further than it must.
   */
  void report(int peer, long wallMillis, long askedMillis) {
    long own = clock.wallMillis();
    long now = clock.monotonicMillis();
    if (askedMillis >= clock.wokeMillis()) {
      Reading last = isUsable(peers[peer]) ? peers[peer] : carried;
      long thought = last != null && isUsable(last) ? last.offsetMillis() : own - now;
      long most = wallMillis - (now - askedMillis > PROMPT_MILLIS ? askedMillis : now);
      peers[peer] = new Reading(Math.clamp(thought, wallMillis - now, most), now);
    }
  }

  /** A leader's word may have been delayed, so an earlier time is taken only if it persists. */
  void follow(long agreedMillis) {
    long now = clock.monotonicMillis();
    Reading told = new Reading(agreedMillis - now, now);
    if (carried != null && isUsable(carried) && told.offsetMillis() < carried.offsetMillis()) {
      slowerSinceMillis = Math.min(slowerSinceMillis, now);
      if (now - slowerSinceMillis < FRESH_MILLIS) {
        return;
      }
    }
    carry(told);
  }

  private void carry(Reading agreed) {
    carried = agreed;
    slowerSinceMillis = NEVER;
    clock.confirm(agreed.atMillis() + agreed.offsetMillis());
  }

  /** A neighbour's time sets no clock here. It only bears out a step that has landed on it. */
  public void hearNeighbour(long itsMillis) {
    long now = clock.monotonicMillis();
    neighbour = new Reading(itsMillis - now, now);
    clock.confirm(itsMillis);
  }

  /** For a leader to pass on. Empty unless one has been heard lately. */
  OptionalLong neighbourMillis() {
    long now = clock.monotonicMillis();
    return neighbour != null && isFresh(neighbour, now)
        ? OptionalLong.of(now + neighbour.offsetMillis())
        : OptionalLong.empty();
  }

  /** A peer's wall clock less this machine's, if it has reported lately. */
  OptionalLong offsetMillis(int peer) {
    long own = clock.wallMillis();
    long now = clock.monotonicMillis();
    Reading reading = peers[peer];
    return reading != null && isFresh(reading, now)
        ? OptionalLong.of(now + reading.offsetMillis() - own)
        : OptionalLong.empty();
  }

  /** For a leader. Empty unless enough peers have reported lately. */
  OptionalLong agreedMillis() {
    long[] times = new long[peers.length];
    int count = 0;
    times[count++] = clock.wallMillis();
    long now = clock.monotonicMillis();
    for (Reading reading : peers) {
      if (reading != null && isFresh(reading, now)) {
        times[count++] = now + reading.offsetMillis();
      }
    }
    int majority = peers.length / 2 + 1;
    if (count < majority) {
      return OptionalLong.empty();
    }
    // These are a minority, so the result still lies between two clocks that were heard.
    while (count < times.length && carried != null && isUsable(carried)) {
      times[count++] = now + carried.offsetMillis();
    }
    Arrays.sort(times, 0, count);
    carry(new Reading(times[count - majority] - now, now));
    return OptionalLong.of(times[count - majority]);
  }

  /** The agreed time as it was last known, carried forward; failing that, this machine's. */
  public long estimateMillis() {
    long own = clock.wallMillis();
    return carried != null && isUsable(carried)
        ? clock.monotonicMillis() + carried.offsetMillis()
        : own;
  }

  /** Whether this machine's clock has stepped unbelieved, or is far from the agreed time. */
  public boolean isOwnClockWrong() {
    long errorMillis = estimateMillis() - clock.shownMillis();
    return clock.isStepDoubted() || Math.abs(errorMillis) > ALARMING_MILLIS;
  }

  private boolean isFresh(Reading reading, long nowMillis) {
    return isUsable(reading) && nowMillis - reading.atMillis() < FRESH_MILLIS;
  }

  private boolean isUsable(@Nullable Reading reading) {
    return reading != null && reading.atMillis() >= clock.wokeMillis();
  }
}
