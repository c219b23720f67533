package org.tidewater.replica.link;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** How far one of a link's positions may be shown: as far as entries that may leave took it. */
final class Clearance {
  /** The position once that entry was applied. */
  private record Mark(long index, long position) {}

  private final LongSupplier applied;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long marked;
  private long position;

  Clearance(LongSupplier applied, long shown) {
    this.applied = applied;
    marked = shown;
    position = marked;
  }

  void update(long appliedIndex, long releasedIndex) {
    if (applied.getAsLong() > marked) {
      marked = applied.getAsLong();
      marks.add(new Mark(appliedIndex, marked));
    }
    while (!marks.isEmpty() && marks.getFirst().index() <= releasedIndex) {
      position = marks.removeFirst().position();
    }
  }

  long position() {
    return position;
  }

  boolean holdsBack() {
    return position != marked;
  }
}
