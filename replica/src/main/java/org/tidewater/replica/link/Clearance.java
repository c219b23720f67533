package org.tidewater.replica.link;

import java.util.ArrayDeque;

/** How far one of a link's positions may be shown: as far as entries that may leave took it. */
final class Clearance {
  /** The position once that entry was applied. */
  private record Mark(long index, long position) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long marked;
  private long position;

  Clearance(long shown) {
    marked = shown;
    position = marked;
  }

  /** {@code reached} is the position now that that entry is applied. */
  void update(long reached, long appliedIndex, long releasedIndex) {
    if (!holdsBack() && (reached <= marked || appliedIndex <= releasedIndex)) {
      marked = Math.max(marked, reached);
      position = marked;
      return;
    }
    if (reached > marked) {
      marked = reached;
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
