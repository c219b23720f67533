package org.tidewater.replica.consensus;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.store.ReplicaStore;
import org.tidewater.replica.wire.PeerMessage;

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

  /** A log never goes back, so a longer step ahead than this needs a second opinion. */
  public static final int LEAP_MILLIS = 60_000;

  /** The rest of {@link #LEAP_MILLIS} is what a restart may take. */
  private static final int SAVE_MILLIS = 15_000;

  /** Another clock less this machine's monotonic one, and the monotonic time of that reading. */
  private record Reading(long offsetMillis, long atMillis) {}

  private final SteadyClock clock;
  private final ReplicaStore store;
  private final @Nullable Reading[] peers;
  private final long[] peersSavedMillis;
  private @Nullable Reading carried;
  private @Nullable Reading neighbour;
  private boolean justCarried;

  LogClock(SteadyClock clock, ReplicaStore store, int size) {
    this.clock = clock;
    this.store = store;
    this.peers = new Reading[size];
    this.peersSavedMillis = new long[size];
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
      // Rounding alone must not move the time, or it would show which follower had answered when.
      long most = wallMillis - (now - askedMillis > PROMPT_MILLIS ? askedMillis : now - 1);
      peers[peer] = new Reading(Math.clamp(thought, wallMillis - now, most), now);
    }
  }

  /**
   * A leader's word may have lain unread too, so it only bounds the agreed time in the same way.
   * With nothing carried, it is taken only if it cannot be old.
   */
  void follow(PeerMessage.Briefing briefing) {
    var _ = clock.wallMillis(); // It notices a suspension.
    long now = clock.monotonicMillis();
    long earliest = Math.min(now, briefing.earliestMillis().orElse(clock.startedMillis()));
    if (earliest < clock.wokeMillis()) {
      return;
    }
    boolean recent = now - earliest <= SteadyClock.TOLERANCE_MILLIS;
    if (briefing.agreedMillis().isPresent()) {
      long least = briefing.agreedMillis().getAsLong() - now;
      long most = least + (now - earliest > PROMPT_MILLIS ? now - earliest : 0);
      if (carried != null && isUsable(carried)) {
        carry(new Reading(Math.clamp(carried.offsetMillis(), least, most), now));
      } else if (recent) {
        carry(new Reading(least, now));
      }
    }
    if (recent) {
      briefing.neighbourMillis().ifPresent(clock::confirm);
    }
  }

  private void carry(Reading agreed) {
    carried = agreed;
    justCarried = true;
    clock.confirm(agreed.atMillis() + agreed.offsetMillis());
  }

  /** A neighbour's time sets no clock here. It only bears out those that are near it. */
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

  /**
   * For a leader. Empty unless enough peers have reported lately. While their clocks {@linkplain
   * #leapMillis leap}, it goes on from the time that it carries, if any.
   */
  OptionalLong agreedMillis() {
    OptionalLong reached = reachedMillis();
    if (reached.isEmpty() || !isUsable(carried)) {
      return OptionalLong.empty();
    }
    if (!isLeap(reached.getAsLong())) {
      accept(reached.getAsLong());
    }
    return OptionalLong.of(estimateMillis());
  }

  /** Whether it has had an agreed time since this machine started or woke. */
  public boolean hasTime() {
    return isUsable(carried);
  }

  /**
   * Saves the agreed time now and then while the log is quiet, or a start would take the quiet for
   * a leap. An entry would do too, but could never be taken back if the time proved wrong. It saves
   * only as the time is heard, so no sync begins in the silence before an election.
   */
  public void saveIfQuiet(long loggedMillis, BooleanSupplier hasTimer) {
    if (justCarried && carried != null && isUsable(carried)) {
      long agreedMillis = clock.monotonicMillis() + carried.offsetMillis();
      if (agreedMillis - loggedMillis >= SAVE_MILLIS
          && Math.abs(agreedMillis - store.timeMillis()) >= SAVE_MILLIS
          && hasTimer.getAsBoolean()) {
        store.saveTime(agreedMillis);
      }
      store.timeIdleDisk();
    }
    justCarried = false;
  }

  public void reportSaved(int peer, long savedMillis) {
    peersSavedMillis[peer] = savedMillis;
  }

  /** The latest in the group, since this replica may have been down for longer than the rest. */
  public long savedMillis() {
    return Arrays.stream(peersSavedMillis).reduce(store.timeMillis(), Math::max);
  }

  /** What a majority's clocks have reached, if that is far past the time carried, or none is. */
  public OptionalLong leapMillis() {
    OptionalLong reached = reachedMillis();
    return reached.isPresent() && isLeap(reached.getAsLong()) ? reached : OptionalLong.empty();
  }

  private boolean isLeap(long reachedMillis) {
    return !isUsable(carried) || reachedMillis - estimateMillis() > LEAP_MILLIS;
  }

  /** Makes what a majority's clocks have just reached the agreed time. */
  public void accept(long reachedMillis) {
    long now = clock.monotonicMillis();
    carry(new Reading(reachedMillis - now, now));
  }

  /** Whether a majority have reported, and differ too much to tell the time without the rest. */
  public boolean isSplit() {
    return heardMillis().length > peers.length / 2 && reachedMillis().isEmpty();
  }

  private OptionalLong reachedMillis() {
    long[] heard = heardMillis();
    int majority = peers.length / 2 + 1;
    if (heard.length < majority) {
      return OptionalLong.empty();
    }
    // Whatever the others show, the result lies between two clocks that were heard.
    long least = heard[heard.length - majority];
    long most = heard[majority - 1];
    long now = clock.monotonicMillis();
    Reading standIn = isUsable(carried) ? carried : neighbour;
    if (standIn != null && isUsable(standIn)) {
      return OptionalLong.of(Math.clamp(now + standIn.offsetMillis(), least, most));
    }
    return most - least <= ALARMING_MILLIS ? OptionalLong.of(least) : OptionalLong.empty();
  }

  /** This machine's clock and each peer's that has reported lately, earliest first. */
  private long[] heardMillis() {
    long[] times = new long[peers.length];
    int count = 0;
    times[count++] = clock.wallMillis();
    long now = clock.monotonicMillis();
    for (Reading reading : peers) {
      if (reading != null && isFresh(reading, now)) {
        times[count++] = now + reading.offsetMillis();
      }
    }
    Arrays.sort(times, 0, count);
    return Arrays.copyOf(times, count);
  }

  /** The agreed time as it was last known, carried forward; failing that, this machine's. */
  public long estimateMillis() {
    long own = clock.wallMillis();
    return carried != null && isUsable(carried)
        ? clock.monotonicMillis() + carried.offsetMillis()
        : own;
  }

  /** The {@link #estimateMillis estimate} less the monotonic clock, which time does not change. */
  public long settingMillis() {
    return estimateMillis() - clock.monotonicMillis();
  }

  /** Whether this machine's clock has stepped unbelieved, or is far from the agreed time. */
  public boolean isOwnClockWrong() {
    return !isShown(estimateMillis()) || clock.isStepDoubted();
  }

  /** Whether this machine's own clock, believed or not, is near that time. */
  public boolean isShown(long millis) {
    return Math.abs(millis - clock.shownMillis()) <= ALARMING_MILLIS;
  }

  private boolean isFresh(Reading reading, long nowMillis) {
    return isUsable(reading) && nowMillis - reading.atMillis() < FRESH_MILLIS;
  }

  private boolean isUsable(@Nullable Reading reading) {
    return reading != null && reading.atMillis() >= clock.wokeMillis();
  }
}
