package org.tidewater.ledger.matching;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.wire.ByteReader;

/**
 * In a channel's new epoch, its allegements go and all that is open is said again. With many
 * listings that takes several entries. Meanwhile that pair sends, hears and matches nothing, so it
 * is as if the epoch had begun in the last of them.
 */
final class Epochs {
  private record Heard(int pair, Note note) {}

  private final Context context;
  private final Matching matching;
  private final Listings listings;
  private final Outgoing outgoing;
  private final ObjIntConsumer<Note> hear;

  /**
   * The pairs that this sweep is for, and those that wait for the next. So none can put it back.
   */
  private final BitSet current = new BitSet();

  private final BitSet next = new BitSet();
  private final List<Heard> putOff = new ArrayList<>();

  Epochs(Context context, Matching matching, ObjIntConsumer<Note> hear) {
    this.context = context;
    this.matching = matching;
    this.listings = matching.listings;
    this.outgoing = matching.outgoing;
    this.hear = hear;
  }

  void begin(int pair) {
    next.set(pair);
    putOff.removeIf(heard -> heard.pair == pair);
    runTimers();
  }

  boolean isChanging(int pair) {
    return current.get(pair) || next.get(pair);
  }

  /** The channel gives out boxes a round trip at a time, so few can come during a sweep. */
  boolean putsOff(int pair, Note note) {
    return isChanging(pair) && putOff.add(new Heard(pair, note));
  }

  void runTimers() {
    Sweep sweep = listings.epochSweep();
    if (current.isEmpty()) {
      if (next.isEmpty()) {
        return;
      }
      current.or(next);
      next.clear();
      sweep.start();
    }
    sweep.run(context.nowMillis(), slot -> renew(listings.at(slot)));
    if (!sweep.isUnderWay()) {
      int[] pairs = current.stream().toArray();
      List<Heard> notes = List.copyOf(putOff);
      current.clear();
      putOff.clear();
      IntStream.of(pairs).forEach(outgoing::send);
      notes.forEach(heard -> hear.accept(heard.note, heard.pair));
    }
  }

  private void renew(Listing listing) {
    if (current.get(listing.pair())) {
      outgoing.setOffered(listing, false);
      switch (listing.state()) {
        case ALLEGED -> listings.remove(listing);
        case OPEN -> outgoing.offer(listing, false);
        case TAKING -> outgoing.owe(listing, Listing.Owed.TAKE);
        case CONFIRMING -> outgoing.owe(listing, Listing.Owed.CONFIRM);
        case MATCHED -> matching.remind(listing);
        case CLOSED, GUESSING, WAITING -> {}
      }
    }
  }

  long nextTimerMillis() {
    return current.isEmpty() && next.isEmpty() ? Timers.NEVER : context.nowMillis() + 1;
  }

  Section section() {
    return Section.flat(
        "epochs",
        out ->
            out.writeBytes(current.toByteArray())
                .writeBytes(next.toByteArray())
                .writeList(
                    putOff,
                    (heard, to) ->
                        to.writeInt(heard.pair)
                            .writeBytes(heard.note.toBytes(Dialect.THIRD_LEVEL))),
        in -> {
          current.or(BitSet.valueOf(in.readBytes()));
          next.or(BitSet.valueOf(in.readBytes()));
          putOff.addAll(
              in.readList(
                  from -> new Heard(from.readInt(), Note.read(new ByteReader(from.readBytes())))));
        });
  }
}
