package org.tidewater.replica.consensus;

import java.util.OptionalLong;
import org.tidewater.replica.wire.PeerMessage;

/** What a leader knows of one follower, and what it has sent there. */
final class Progress {
  static final long NEVER = Long.MAX_VALUE;

  private static final int SPAN_MILLIS = 500;

  final int peer;
  final RoundTrip roundTrip = new RoundTrip();
  final Passage passage = new Passage();
  long quickestMillis = NEVER;
  long lastTripMillis = NEVER;
  private long spanEndMillis;
  private long quickestInSpanMillis = NEVER;
  private long quickestBeforeMillis = NEVER;

  /** Its disk holds the leader's log up to here. */
  long match;

  /** The next entry to send. Those between {@code match} and this are on their way. */
  long next;

  /** Its log may not reach {@code next}, so nothing more is sent until it says. */
  boolean probing;

  /** The latest round of confirmation that it has answered, and that it was sent. */
  long confirmedRound;

  long sentRound;
  long toldCommitted;

  /** Commits do not usually wait for it, so it gets its entries in batches. */
  boolean spare;

  /** Whether the last append to it bore entries, so that more are likely. */
  boolean busy;

  /** Until then its process has only just started, and would lead slowly. */
  long coldUntilMillis;

  boolean hasClient;
  boolean assured;

  /** Whether the last append told it that it is not in touch. */
  boolean toldOutOfTouch;

  long attendedUntilMillis;

  final CopyTurn copyTurn = new CopyTurn();

  /** When it must be sent something, if only a heartbeat. */
  long dueMillis;

  /** Since when it has owed an answer. */
  long askedMillis = NEVER;

  long lastAskedMillis;
  long heardMillis;

  /** Its monotonic clock is at least this far ahead of the leader's. */
  private long leadMillis = NEVER;

  /** Whether it has been told the agreed time, with the means to judge how old that is. */
  boolean toldTime;

  /** Whether the probe that is due next should bear entries. */
  boolean freshProbe;

  Progress(int peer, long next, long nowMillis) {
    this.peer = peer;
    this.next = next;
    this.heardMillis = nowMillis;
  }

  void probeFrom(long index) {
    next = index;
    probing = true;
    freshProbe = true;
    dueMillis = 0;
  }

  void forgetAnswers() {
    match = 0;
    assured = false;
    leadMillis = NEVER;
    toldTime = false;
    confirmedRound = 0;
    sentRound = 0;
  }

  void asked(long nowMillis) {
    askedMillis = Math.min(askedMillis, nowMillis);
    lastAskedMillis = nowMillis;
  }

  void answered(PeerMessage.Echo echo, long nowMillis) {
    lastTripMillis = nowMillis - echo.sentMillis();
    roundTrip.note(lastTripMillis);
    quickestMillis = Math.min(quickestMillis, lastTripMillis);
    if (nowMillis >= spanEndMillis) {
      spanEndMillis = nowMillis + SPAN_MILLIS;
      quickestBeforeMillis = quickestInSpanMillis;
      quickestInSpanMillis = NEVER;
    }
    quickestInSpanMillis = Math.min(quickestInSpanMillis, lastTripMillis);
    confirmedRound = Math.max(confirmedRound, echo.round());
    heardMillis = nowMillis;
    askedMillis = echo.sentMillis() >= lastAskedMillis ? NEVER : nowMillis;
  }

  /** Its quickest round trip in about the last second of answers. */
  long latelyQuickestMillis() {
    return Math.min(quickestInSpanMillis, quickestBeforeMillis);
  }

  void clockRead(long itsMillis, long nowMillis) {
    leadMillis = itsMillis - nowMillis;
  }

  boolean awaitsTime() {
    return !toldTime && leadMillis != NEVER;
  }

  /** The least that its monotonic clock can show now. */
  OptionalLong earliestMillis(long nowMillis) {
    return leadMillis == NEVER ? OptionalLong.empty() : OptionalLong.of(nowMillis + leadMillis);
  }

  void accepted(long index) {
    match = Math.max(match, index);
    probing &= index < next - 1;
    next = Math.max(next, match + 1);
  }

  /** All the appends behind a lost one are refused, and only the first refusal is acted on. */
  void refused(PeerMessage.Mismatch mismatch) {
    long refused = mismatch.refused();
    if (refused > match + 1 && (probing ? refused == next : refused <= next)) {
      probeFrom(Math.clamp(mismatch.hint() + 1, match + 1, refused - 1));
    }
  }

  boolean isAheadOf(Progress other) {
    return match > other.match || confirmedRound > other.confirmedRound;
  }
}
