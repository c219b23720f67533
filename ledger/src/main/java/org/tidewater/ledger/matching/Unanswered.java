package org.tidewater.ledger.matching;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.ObjIntConsumer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The TAKEs and CONFIRMs that a rebuilt ledger cannot answer yet. To say that it has no such trade
 * would consent to a cancel, while its desk may still send the instruction again. So it hears each
 * anew after the quarantine, once that instruction is open or known to be absent.
 */
final class Unanswered {
  private static final int NOTE_BYTES = 400;
  private static final int PARTS_OF_MEMORY = 4;
  private static final long LOOK_MILLIS = 250;

  /** {@code taker} is as in {@link Note.Confirm}, or 0 for a TAKE. */
  private record Subject(int pair, HashLock ticket, long taker) {
    static Subject of(int pair, Note note) {
      return new Subject(pair, note.hash(), note instanceof Note.Confirm one ? one.taker() : 0);
    }

    /** The first word of the hash of this ledger's offer. */
    long own() {
      return taker == 0 ? ticket.word0() : taker;
    }
  }

  private record Kept(int pair, int epoch, Note note, long dueMillis) {
    void write(ByteWriter out) {
      out.writeInt(pair).writeInt(epoch).writeBytes(note.toBytes()).writeLong(dueMillis);
    }

    static Kept read(ByteReader in) {
      return new Kept(
          in.readInt(), in.readInt(), Note.read(new ByteReader(in.readBytes())), in.readLong());
    }
  }

  private final Context context;
  private final Listings listings;
  private final ObjIntConsumer<Note> hear;
  private final SequencedMap<Subject, Kept> kept = new LinkedHashMap<>();

  /** How many epochs each pair has begun while notes were kept. */
  private final SequencedMap<Integer, Integer> epochs = new LinkedHashMap<>();

  private final TidyingPace pace = new TidyingPace();

  Unanswered(Context context, Listings listings, ObjIntConsumer<Note> hear) {
    this.context = context;
    this.listings = listings;
    this.hear = hear;
  }

  /** Whether a match that was lost may yet be sent again. */
  boolean mayLackMatches() {
    return context.isRaised(Alarm.REBUILT);
  }

  /** Of an instruction here that is not open, by the first word of its offer's hash. */
  boolean mayYetOpen(int pair, long firstWord) {
    return mayLackMatches() || listings.isAboutToOpen(pair, firstWord);
  }

  /**
   * For a note that no listing is for. With no room it is dropped, and its sender asks again when
   * it cancels or sees the offer.
   */
  boolean putsOff(int pair, Note note) {
    Subject subject = Subject.of(pair, note);
    if (note.hash().equals(Note.NO_HASH) || !mayYetOpen(pair, subject.own())) {
      return false;
    }
    if (heapBytes() < context.limits().memoryBytes() / PARTS_OF_MEMORY) {
      kept.putLast(subject, new Kept(pair, epochOf(pair), note, context.nowMillis() + LOOK_MILLIS));
    }
    return true;
  }

  /** A later copy takes the place of one that is kept. */
  void forget(int pair, Note note) {
    if (!kept.isEmpty() && (note instanceof Note.Take || note instanceof Note.Confirm)) {
      kept.remove(Subject.of(pair, note));
    }
  }

  boolean hasTakeOf(int pair, HashLock ticket) {
    Kept take = kept.isEmpty() ? null : kept.get(new Subject(pair, ticket, 0));
    return take != null && isCurrent(take);
  }

  /** In a new epoch the counterparty says again what still holds. */
  void outdate(int pair) {
    if (kept.isEmpty()) {
      epochs.clear();
    } else {
      epochs.merge(pair, 1, Integer::sum);
    }
  }

  private int epochOf(int pair) {
    return epochs.getOrDefault(pair, 0);
  }

  private boolean isCurrent(Kept one) {
    return one.epoch == epochOf(one.pair);
  }

  void runTimers() {
    while (dueMillis() <= context.nowMillis() && pace.step(context.nowMillis())) {
      Kept first = kept.pollFirstEntry().getValue();
      if (isCurrent(first)) {
        hear.accept(first.note, first.pair);
      }
    }
  }

  private long dueMillis() {
    return kept.isEmpty() || mayLackMatches()
        ? Timers.NEVER
        : kept.firstEntry().getValue().dueMillis;
  }

  long nextTimerMillis() {
    return pace.nextMillis(Math.max(dueMillis(), context.nowMillis() + 1), context.nowMillis());
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  long heapBytes() {
    return (long) NOTE_BYTES * kept.size();
  }

  Section section() {
    return Section.flat("unanswered", this::write, this::restore);
  }

  private void write(ByteWriter out) {
    pace.write(out);
    out.writeList(kept.values(), Kept::write)
        .writeList(
            epochs.entrySet(), (one, to) -> to.writeInt(one.getKey()).writeInt(one.getValue()));
  }

  private void restore(ByteReader in) {
    pace.restore(in);
    in.readList(Kept::read).forEach(one -> kept.put(Subject.of(one.pair, one.note), one));
    for (int left = in.readCount(); left > 0; left--) {
      epochs.put(in.readInt(), in.readInt());
    }
  }
}
