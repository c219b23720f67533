package org.tidewater.replica.link;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.wire.LinkFrame.Descent;

/**
 * A leader's estimate of how long an outcome would take to get here from the cash root, if every
 * leader on its way failed in turn. It goes by the quickest recent round trips, so only what lasts
 * counts, and a queue does not. See journal/bugs/failovers-exceed-ladder.md.
 */
public final class DescentGauge {
  /** To miss a leader, where round trips take no time. */
  private static final int NOTICE_MILLIS = 300;

  /** To doubt it, hold a trial, vote, commit a first entry, and commit and confirm the outcome. */
  private static final int TRIPS_A_FAILOVER = 6;

  /** The outcome is sent, asked for by the new leader, and sent again. */
  private static final int HALF_TRIPS_A_LINK = 3;

  /** A failover takes only two syncs, so seven in turn fit the ladder with syncs this long. */
  private static final int HARMLESS_SYNC_MILLIS = 120;

  /** With those that pass the outcome on. Seven in turn took a little over four each. */
  private static final int SYNCS_A_FAILOVER = 5;

  private static final int WINDOW_MILLIS = 5_000;
  private static final int LINK_SAMPLES = 3;

  /** Smaller changes are not worth an entry. */
  private static final int STEP_MILLIS = 500;

  private static final int MOST_MILLIS = 60_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final LedgerReader ledger;
  private final LongSupplier syncMillis;
  private final Ladder ladder;
  private final long parents;
  private final Map<LedgerName, Descent> throughParents = new HashMap<>();
  private final Map<LedgerName, Deque<Long>> linkTrips = new HashMap<>();
  private long windowEndsMillis;

  /** The group's quickest trip in this window and the two before. A new leader assumes the best. */
  private long quickestNowMillis = NEVER;

  private long quickestLastMillis;
  private long quickestBeforeMillis;
  private @Nullable Descent descent;
  private @Nullable Descent announced;
  private long loggedMillis;
  private long lastingSyncMillis;

  public DescentGauge(LedgerReader ledger, LongSupplier syncMillis, long nowMillis) {
    LedgerConfig config = ledger.config();
    this.ledger = ledger;
    this.syncMillis = syncMillis;
    this.ladder = config.ladder();
    this.parents = isTop() ? 0 : config.neighbours().stream().filter(config::trusts).count();
    this.windowEndsMillis = nowMillis + WINDOW_MILLIS;
    this.loggedMillis = ledger.wideningMillis();
    review();
  }

  /** The cash root asks the other root the time, but no outcome comes from there. */
  private boolean isTop() {
    return ledger.config().role() == Role.CENTRAL_BANK;
  }

  /** An idle group's round trips wait for no sync, so they do not show a slow disk. */
  public void noteLastingSync(long millis) {
    if (millis != lastingSyncMillis) {
      lastingSyncMillis = millis;
      review();
    }
  }

  /** {@code tripMillis} is the last to a majority of this group. */
  public void noteGroup(long tripMillis, long nowMillis) {
    long beforeMillis = groupTripMillis();
    quickestNowMillis = Math.min(quickestNowMillis, lessAHarmlessSync(tripMillis));
    if (nowMillis >= windowEndsMillis && quickestNowMillis != NEVER) {
      quickestBeforeMillis = quickestLastMillis;
      quickestLastMillis = quickestNowMillis;
      quickestNowMillis = NEVER;
      windowEndsMillis = nowMillis + WINDOW_MILLIS;
    }
    if (groupTripMillis() != beforeMillis) {
      review();
    }
  }

  /**
   * A busy follower answers only after a sync, and its disk is taken to be like this one. That may
   * excuse a trip for growing, but never makes one shorter than was known.
   */
  private long lessAHarmlessSync(long tripMillis) {
    long millis = syncMillis.getAsLong();
    return tripMillis == NEVER || millis > HARMLESS_SYNC_MILLIS
        ? tripMillis
        : Math.max(Math.min(tripMillis, groupTripMillis()), tripMillis - millis);
  }

  private long groupTripMillis() {
    return Math.min(quickestNowMillis, Math.min(quickestLastMillis, quickestBeforeMillis));
  }

  /** {@code aheadMillis} is that parent's time less this ledger's. */
  void noteParent(LedgerName parent, Descent above, long aheadMillis, long tripMillis) {
    if (isTop()) {
      return;
    }
    Deque<Long> trips = linkTrips.computeIfAbsent(parent, _ -> new ArrayDeque<>());
    trips.add(tripMillis);
    if (trips.size() > LINK_SAMPLES) {
      trips.remove();
    }
    throughParents.put(
        parent,
        bounded(
            above.millis() + HALF_TRIPS_A_LINK * Collections.min(trips) / 2,
            above.leadMillis() + aheadMillis,
            above.trailMillis() - aheadMillis));
    review();
  }

  /** Until each parent is heard again there is no descent, and any widening stays as it is. */
  void forgetParents() {
    throughParents.clear();
    descent = null;
    announced = null;
    review();
  }

  private void review() {
    if (throughParents.size() < parents) {
      return;
    }
    long millis = 0;
    long leadMillis = 0;
    long trailMillis = 0;
    for (Descent through : throughParents.values()) {
      millis = Math.max(millis, through.millis());
      leadMillis = Math.max(leadMillis, through.leadMillis());
      trailMillis = Math.max(trailMillis, through.trailMillis());
    }
    long failoverMillis =
        Math.max(TRIPS_A_FAILOVER * groupTripMillis(), SYNCS_A_FAILOVER * lastingSyncMillis);
    descent = bounded(millis + NOTICE_MILLIS + failoverMillis, leadMillis, trailMillis);
  }

  /** Between clocks that differ by more, no lock is admitted anyway. */
  private Descent bounded(long millis, long leadMillis, long trailMillis) {
    int mostSkewMillis = (int) Math.min(ladder.longestAttemptMillis(), MOST_MILLIS);
    return new Descent(
        Math.clamp(millis, 0, MOST_MILLIS),
        Math.clamp(leadMillis, 0, mostSkewMillis),
        Math.clamp(trailMillis, 0, mostSkewMillis));
  }

  /** Null until this leader has heard each parent's. */
  @Nullable Descent descent() {
    return descent;
  }

  /** Whether the descent has changed by enough to tell the children, since this last said so. */
  boolean takeNews() {
    boolean isNews =
        descent != null
            && (announced == null
                || Math.abs(descent.millis() - announced.millis()) > STEP_MILLIS
                || Math.abs(spreadMillis(descent) - spreadMillis(announced)) > STEP_MILLIS);
    if (isNews) {
      announced = descent;
    }
    return isNews;
  }

  /** Whether its parents are worth asking often. */
  boolean isUnsettled() {
    return descent == null || loggedMillis > 0 || isSkewed();
  }

  /** Clocks are mended in an instant, and near deadlines should be taken again as soon. */
  boolean isSkewed() {
    return descent == null ? loggedMillis > 0 : spreadMillis(descent) > ladder.skewMillis();
  }

  private boolean countsSkew(Descent way) {
    return spreadMillis(way) > ladder.skewMillis() + STEP_MILLIS;
  }

  private static long spreadMillis(Descent way) {
    return (long) way.leadMillis() + way.trailMillis();
  }

  public boolean needsEntry() {
    if (descent == null) {
      return false;
    }
    long millis = wideningMillis(descent);
    return (millis == 0) != (loggedMillis == 0) || Math.abs(millis - loggedMillis) > STEP_MILLIS;
  }

  /** Only if it {@link #needsEntry}. */
  public Command takeEntry() {
    Descent way = Objects.requireNonNull(descent);
    loggedMillis = wideningMillis(way);
    return new Command.Widen(loggedMillis, countsSkew(way) ? way.leadMillis() : 0);
  }

  /**
   * A cut-off may pass by the slowest clock, and a deadline by the fastest. The fastest may also
   * choose the cut-off, so it counts twice. A step is left for errors in measuring.
   */
  private long wideningMillis(Descent way) {
    long skewMillis = countsSkew(way) ? spreadMillis(way) + way.leadMillis() : 0;
    return Math.max(0, way.millis() - ladder.descentMillis()) + skewMillis;
  }
}
