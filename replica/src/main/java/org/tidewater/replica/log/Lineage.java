package org.tidewater.replica.log;

import java.util.List;
import java.util.stream.Stream;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Where each earlier term ended among the entries that a ledger has applied, oldest first. It tells
 * a peer which of its own entries were committed, long after they have left this replica's log.
 */
public record Lineage(List<Position> termEnds) {
  public static final Lineage NONE = new Lineage(List.of());

  private static final int MOST_TERMS = 1_024;

  /** What it becomes when the entry at {@code next} is applied after that at {@code applied}. */
  public Lineage advance(Position applied, Position next) {
    if (next.term() == applied.term()) {
      return this;
    }
    int forgotten = Math.max(0, termEnds.size() + 1 - MOST_TERMS);
    return new Lineage(
        Stream.concat(termEnds.stream().skip(forgotten), Stream.of(applied)).toList());
  }

  /** A term has one leader, which wrote each entry of it on top of all its earlier ones. */
  public boolean includes(Position applied, Position entry) {
    Position end = applied;
    for (int earlier = termEnds.size(); end.term() > entry.term() && earlier > 0; ) {
      end = termEnds.get(--earlier);
    }
    return end.term() == entry.term() && end.index() >= entry.index();
  }

  public void write(ByteWriter out) {
    out.writeList(termEnds, Position::write);
  }

  public static Lineage read(ByteReader in) {
    return new Lineage(in.readList(Position::read));
  }
}
