package org.tidewater.replica.link;

import java.util.ArrayDeque;
import org.tidewater.ledger.link.Link;

/** How much of an outbox may leave: what was put there by entries whose books are confirmed. */
final class Clearance {
  /** The outbox's length once that entry was applied. */
  private record Mark(long index, long position) {}

  private final Link link;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long marked;
  private long position;

  Clearance(Link link) {
    this.link = link;
    marked = link.acknowledged();
    position = marked;
  }

  void update(long applied, long confirmed) {
    if (link.sent() > marked) {
      marked = link.sent();
      marks.add(new Mark(applied, marked));
    }
    while (!marks.isEmpty() && marks.getFirst().index() <= confirmed) {
      position = marks.removeFirst().position();
    }
  }

  long position() {
    return position;
  }
}
