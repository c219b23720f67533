package org.tidewater.replica.write;

import java.util.function.IntSupplier;
import org.tidewater.replica.port.Clock;

/**
 * The one controller of a host's beats. They are short while its machine has room, and long when
 * its processors are full or its commits are slow, since fewer and fuller entries cost less.
 * Nothing here bears on safety. See journal/tempo.md.
 *
 * <p>Only a <em>packed</em> host does that. On any other, the load and the commits' times are one
 * firm's, and a neighbour that timed the beat would see its internal work.
 *
 * <p>A small ledger never uses up its own beats, and each entry between beats costs its host a sync
 * and a packet for every follower, keeper and neighbour. So once a host's leaders together make
 * many entries for their neighbours' messages, it is <em>busy</em>, and all keep to its beat.
 */
public final class Tempo {
  /** At ease, before the stretch. A leaf's beat is a whole number of these. */
  static final int HUB_BEAT_MILLIS = 10;

  /** On a machine that is fuller than this, beats double with every so many points. */
  private static final int ROOMY_PERCENT = 55;

  private static final double PERCENT_A_DOUBLING = 12;
  private static final double LEAST_STRETCH = 0.25;

  /** Beats alone then keep the slowest trades waiting for about 600 ms. */
  private static final int MOST_STRETCH = 2;

  /** A host that makes fewer entries than this in an unstretched beat is quiet. */
  private static final int ENTRIES_A_BEAT = 4;

  /** More than a few trades need, even if all their hubs are here. */
  private static final int BURST = 64;

  /** So that a short lull frees nobody. */
  private static final int OVERDRAFT = 32;

  /** On a full machine a loop reads its input so many times in a hub's beat. */
  private static final int TICKS_A_BEAT = 10;

  /** What a long beat, and a wait for a processor at each step, add to a neighbour's answer. */
  private static final int MOST_SLACK_MILLIS = 150;

  /** The share of entries that are let go within {@link #commitMillis}. */
  private static final double TIMELY_SHARE = 0.85;

  private static final double ENTRIES_A_HUB_BEAT_OF_CHANGE = 50;

  /**
   * A beat that is shorter than this part of a commit saves little waiting, and crowds the disk.
   */
  private static final double LEAST_PART_OF_A_COMMIT = 0.5;

  /** More ledgers than one firm has, apart from its funds. */
  private static final int PACKED_LEDGERS = 8;

  private final boolean packed;
  private final IntSupplier fullPercent;
  private int lastPercent;
  private double stretch = LEAST_STRETCH;

  /** In fractions of a millisecond, so that each entry adds a whole number. */
  private long usedUntil;

  private long busyUntilMillis;
  private double commitMillis;

  /** The same without the distance to the followers, and for each hub's beat in an entry's own. */
  private double commitMillisAUnit;

  /** Of a packed host. {@code fullPercent} says how little processor time is left for it. */
  Tempo(IntSupplier fullPercent) {
    this(true, fullPercent);
  }

  private Tempo(boolean packed, IntSupplier fullPercent) {
    this.packed = packed;
    this.fullPercent = fullPercent;
  }

  /** Of a host with so many ledgers that are not funds. */
  public static Tempo of(long ledgers, Clock clock) {
    return ledgers >= PACKED_LEDGERS
        ? new Tempo(clock::fullPercent)
        : new Tempo(false, clock::busyPercent);
  }

  boolean isPacked() {
    return packed;
  }

  /** Reading the machine's load is dear for a host that is idle, so only work does it. */
  void follow() {
    int percent = fullPercent.getAsInt();
    if (percent != lastPercent) {
      lastPercent = percent;
      double doublings = Math.max(0, percent - ROOMY_PERCENT) / PERCENT_A_DOUBLING;
      stretch = Math.min(MOST_STRETCH, LEAST_STRETCH * Math.pow(2, doublings));
    }
  }

  /** By how much the processors' load lengthens or shortens a beat. */
  double stretch() {
    return stretch;
  }

  /** The same where each ledger is a process, which is a doubling ahead. */
  double crowdedStretch() {
    double doublings = Math.max(0, (lastPercent - ROOMY_PERCENT) / PERCENT_A_DOUBLING + 1);
    return Math.min(MOST_STRETCH, LEAST_STRETCH * Math.pow(2, doublings));
  }

  /**
   * The hubs' beat. Every other on the host is a multiple, so that they share syncs and packets.
   */
  int unitMillis() {
    if (!packed) {
      return HUB_BEAT_MILLIS;
    }
    double millis = Math.max(HUB_BEAT_MILLIS * stretch, LEAST_PART_OF_A_COMMIT * commitMillisAUnit);
    return (int) Math.round(Math.min(millis, HUB_BEAT_MILLIS * MOST_STRETCH));
  }

  void proposed(int unstretchedBeatMillis, long nowMillis) {
    long beat = unstretchedBeatMillis;
    long now = nowMillis * ENTRIES_A_BEAT;
    usedUntil = Math.min(Math.max(usedUntil, now) + beat, now + (BURST + OVERDRAFT) * beat);
    busyUntilMillis = (usedUntil - BURST * beat) / ENTRIES_A_BEAT;
  }

  boolean isBusy(long atMillis) {
    return atMillis < busyUntilMillis;
  }

  /**
   * How much longer than usual its leaders should wait before they look for other help. On a full
   * machine every answer is late, and each search only adds to the work.
   */
  public int slackMillis() {
    int addedMillis = Math.max(0, unitMillis() - HUB_BEAT_MILLIS);
    return MOST_SLACK_MILLIS * addedMillis / (HUB_BEAT_MILLIS * (MOST_STRETCH - 1));
  }

  /** Hears how long an entry of neighbours' messages took, until its results were let go. */
  void committed(long tookMillis, long distanceMillis, int unitsABeat) {
    commitMillis = towards((double) tookMillis, commitMillis);
    commitMillisAUnit =
        towards((double) (tookMillis - distanceMillis) / unitsABeat, commitMillisAUnit);
  }

  /** Such steps come to rest where the timely share of the samples lie below. */
  private double towards(double sample, double estimate) {
    double step = unitMillis() / ENTRIES_A_HUB_BEAT_OF_CHANGE;
    return estimate + step * (sample > estimate ? TIMELY_SHARE : TIMELY_SHARE - 1);
  }

  /** How long after a beat most of its entries have been let go. */
  long commitMillis() {
    return (long) Math.ceil(commitMillis);
  }

  /**
   * Until when a loop that has just had input may leave more unread, or 0. On a full machine, one
   * waking for many packets leaves more time for everybody.
   */
  public long napUntilMillis(long nowMillis) {
    if (!packed) {
      return 0;
    }
    follow();
    int tickMillis = stretch > 1 ? unitMillis() / TICKS_A_BEAT : 0;
    return tickMillis == 0 ? 0 : nowMillis + tickMillis;
  }
}
