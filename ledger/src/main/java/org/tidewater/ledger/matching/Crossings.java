package org.tidewater.ledger.matching;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The common ids whose one side has matched an instruction with no id. If the other side comes
 * after all, it is an <em>orphan</em>. Two orphans may match whatever their ids, since both desks
 * have then instructed both trades. Only the taker's ledger chooses, so only it need know.
 */
final class Crossings {
  /** Its terms, and its place in a map. */
  private static final int CROSSING_BYTES = 360;

  /** A desk that never gives ids would leave one for every trade, so the oldest make way. */
  private static final int PARTS_OF_MEMORY = 32;

  private record Key(int pair, long commonId, Side side) {}

  /** One side of a match between strangers. */
  private record Crossing(int pair, MatchTerms terms) {
    Key key() {
      return new Key(pair, terms.commonId(), terms.side().opposite());
    }

    void write(ByteWriter out) {
      terms.write(out.writeVarint(pair));
    }

    static Crossing read(ByteReader in) {
      return new Crossing((int) in.readVarint(), MatchTerms.read(in));
    }
  }

  private final Context context;
  private final Listings listings;
  private final Fit fit;

  /** The stranger's ticket that each open taker has taken, by the taker's number. */
  private final Map<Long, Crossing> asked = new TreeMap<>();

  /** By the side that is yet to come, the oldest first. */
  private final SequencedMap<Key, Crossing> made = new LinkedHashMap<>();

  /**
   * How many TAKEs that await their answers would each use up a crossing. The other fills of an id
   * must wait for those, or one crossing would let them all match.
   */
  private final Map<Key, Integer> atStake = new LinkedHashMap<>();

  Crossings(Context context, Listings listings, Fit fit) {
    this.context = context;
    this.listings = listings;
    this.fit = fit;
  }

  /** This ledger has chosen these two. A desk that accepts an allegement crosses nothing. */
  void asks(Listing taker, Listing ticket) {
    if (taker.isStrangerTo(ticket)) {
      asked.put(taker.number(), new Crossing(ticket.pair(), ticket.terms()));
      stake(taker, 1);
    }
  }

  /** Call it before the taker's state changes. */
  void drop(Listing taker) {
    if (taker.state() == Listing.State.TAKING) {
      stake(taker, -1);
    }
    asked.remove(taker.number());
  }

  private void stake(Listing taker, int takes) {
    Crossing ticket = asked.get(taker.number());
    if (ticket != null) {
      for (MatchTerms terms : List.of(taker.terms(), ticket.terms)) {
        atStake.merge(
            keyOf(taker.pair(), terms), takes, (old, more) -> old + more == 0 ? null : old + more);
      }
    }
  }

  /** Whether these have two ids, and the answer to a TAKE will show if both are still orphans. */
  boolean mustWait(Listing taker, Listing ticket) {
    return taker.hasCommonId()
        && ticket.hasCommonId()
        && Stream.of(taker, ticket)
            .anyMatch(one -> atStake.containsKey(keyOf(one.pair(), one.terms())));
  }

  /** Returns the listings that have become orphans. */
  List<Listing> confirmed(Listing taker) {
    Crossing ticket = asked.get(taker.number());
    if (ticket == null) {
      return List.of();
    }
    stake(taker, -1);
    Crossing own = new Crossing(taker.pair(), taker.terms());
    note(own);
    note(ticket);
    return Stream.concat(
            listings.alleged().namesakes(own.pair, own.terms).stream(),
            listings.unmatched().stream()
                .flatMap(index -> index.namesakes(own.pair, ticket.terms).stream()))
        .filter(this::isOrphan)
        .toList();
  }

  /** Once both its sides are matched, a later instruction with that id is another trade. */
  private void note(Crossing side) {
    if (side.terms.commonId() != CommonId.NONE
        && made.remove(keyOf(side.pair, side.terms)) == null) {
      made.putLast(side.key(), side);
      forgetOldest();
      forgetOldest(); // Two for each that comes, so that lapsed ones drain.
    }
  }

  /** Its match has been cancelled or has expired, and so leaves no orphan. */
  void undo(Listing taker) {
    Crossing ticket = asked.get(taker.number());
    if (ticket != null && taker.state() == Listing.State.MATCHED) {
      for (Crossing side : List.of(ticket, new Crossing(taker.pair(), taker.terms()))) {
        made.remove(side.key(), side);
      }
    }
  }

  private void forgetOldest() {
    long most =
        Math.min(
            Matching.MOST_ALLEGEMENTS,
            context.limits().memoryBytes() / PARTS_OF_MEMORY / CROSSING_BYTES);
    if (!made.isEmpty()
        && (made.size() > most
            || made.firstEntry().getValue().terms.deadline().epochMillis() < context.nowMillis())) {
      made.pollFirstEntry();
    }
  }

  boolean isOrphan(Listing listing) {
    if (made.isEmpty()) {
      return false;
    }
    MatchTerms terms = listing.terms();
    Crossing crossing = made.get(keyOf(listing.pair(), terms));
    return crossing != null && fit.matches(crossing.terms, terms, context.nowMillis());
  }

  private static Key keyOf(int pair, MatchTerms terms) {
    return new Key(pair, terms.commonId(), terms.side());
  }

  long heapBytes() {
    return (long) CROSSING_BYTES * (asked.size() + made.size());
  }

  Section section() {
    return new Section("crossings", this::freeze, this::restore);
  }

  private Frozen freeze() {
    Map<Long, Crossing> open = new TreeMap<>(asked);
    List<Crossing> all = List.copyOf(made.values());
    return out ->
        out.writeList(all, Crossing::write)
            .writeList(
                open.entrySet(), (one, to) -> one.getValue().write(to.writeVarint(one.getKey())));
  }

  private void restore(ByteReader in) {
    in.readList(Crossing::read).forEach(one -> made.put(one.key(), one));
    for (int left = in.readCount(); left > 0; left--) {
      asked.put(in.readVarint(), Crossing.read(in));
    }
    listings.inState(Listing.State.TAKING).forEach(taker -> stake(taker, 1));
  }
}
