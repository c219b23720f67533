package org.tidewater.ledger.matching;

import java.util.Map;
import java.util.TreeMap;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.section.Section;

/**
 * How fast each busy channel carries notes. One takes only so many in a round trip, so it can be
 * the narrowest part of a route on which no link lags.
 */
final class NoteRates {
  private static final long NOTES_A_ROUND_TRIP = Counterparty.BODIES_A_ROUND_TRIP;

  /** With fewer on their way, a channel's rate says nothing of what it could carry. */
  private static final int BUSY_NOTES = 64;

  private static final long SAMPLE_MILLIS = 4_000;

  /** {@code notes} have been acknowledged since that time, which made {@code acknowledged}. */
  private record Sample(long sinceMillis, long notes, int acknowledged) {}

  private record Stored(Map<Integer, Sample> samples) {}

  private final Context context;
  private final Counterparties counterparties;
  private final Map<Integer, Sample> samples = new TreeMap<>();

  NoteRates(Context context, Counterparties counterparties) {
    this.context = context;
    this.counterparties = counterparties;
  }

  void measure(Counterparty to) {
    Sample last = samples.get(to.number());
    long nowMillis = context.nowMillis();
    if (to.queued() < BUSY_NOTES) {
      samples.remove(to.number());
    } else if (last == null) {
      long tripMillis = context.ladder().hopMillis();
      samples.put(
          to.number(), new Sample(nowMillis - tripMillis, NOTES_A_ROUND_TRIP, to.acknowledged()));
    } else {
      long notes = last.notes() + Math.max(0, to.acknowledged() - last.acknowledged());
      long millis = nowMillis - last.sinceMillis();
      int fading = millis > SAMPLE_MILLIS ? 2 : 1;
      samples.put(
          to.number(), new Sample(nowMillis - millis / fading, notes / fading, to.acknowledged()));
    }
  }

  /**
   * How long so many would take. A silent channel counts as slow, since it may wake at any time.
   */
  long millisFor(int pair, long notes, long nowMillis) {
    Sample sample = samples.get(pair);
    long tripMillis =
        sample == null
            ? context.ladder().hopMillis()
            : NOTES_A_ROUND_TRIP * (nowMillis - sample.sinceMillis()) / Math.max(1, sample.notes());
    tripMillis = Math.max(tripMillis, counterparties.backlogMillis());
    // Its answer waits behind the counterparty's queue, which drains meanwhile.
    return Math.max(notes, counterparties.get(pair).theirQueue())
        * Math.min(tripMillis, context.ladder().longestAttemptMillis())
        / NOTES_A_ROUND_TRIP;
  }

  Section section() {
    return Section.ofRecord(
        "note-rates",
        Stored.class,
        () -> new Stored(new TreeMap<>(samples)),
        stored -> samples.putAll(stored.samples()));
  }
}
