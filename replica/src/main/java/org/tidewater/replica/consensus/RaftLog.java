package org.tidewater.replica.consensus;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Position;

/** The end of the log, in memory. It starts at or before the last entry that was applied. */
final class RaftLog {
  /** {@code bytesThrough} is the size of all bodies up to and including this one. */
  private record Slot(Entry entry, long bytesThrough) {}

  private final List<Slot> slots = new ArrayList<>();
  private Position start;
  private long bytesBeforeStart;

  RaftLog(EntryRun entries) {
    start = entries.previous();
    entries.entries().forEach(this::add);
  }

  /** The position just before the first entry that is held. */
  Position start() {
    return start;
  }

  long lastIndex() {
    return start.index() + slots.size();
  }

  Position last() {
    return position(lastIndex());
  }

  Position position(long index) {
    return index == start.index() ? start : entry(index).position();
  }

  Entry entry(long index) {
    return slot(index).entry();
  }

  /** Whether it has an entry at that index, or starts there, with another term. */
  boolean contradicts(Position other) {
    return other.index() >= start.index()
        && other.index() <= lastIndex()
        && position(other.index()).term() != other.term();
  }

  /** The size of the bodies after one index and up to another, as far as they are held. */
  long bytesBetween(long after, long through) {
    return bytesThrough(through) - bytesThrough(after);
  }

  /** The entries after an index, up to the first that takes their size to {@code mostBytes}. */
  EntryRun after(long index, long mostBytes) {
    List<Entry> entries = new ArrayList<>();
    for (long end = index; end < lastIndex() && bytesBetween(index, end) < mostBytes; end++) {
      entries.add(entry(end + 1));
    }
    return new EntryRun(position(index), entries);
  }

  /** The entries after one index and up to another. */
  EntryRun between(long after, long through) {
    List<Entry> entries = new ArrayList<>();
    for (long index = after + 1; index <= through; index++) {
      entries.add(entry(index));
    }
    return new EntryRun(position(after), entries);
  }

  /** Adds an entry in place of any with the same or a later index. */
  void add(Entry entry) {
    while (lastIndex() >= entry.index()) {
      slots.removeLast();
    }
    slots.add(new Slot(entry, bytesThrough(lastIndex()) + entry.body().length));
  }

  void dropThrough(long index) {
    Slot newStart = slot(index);
    slots.subList(0, (int) (index - start.index())).clear();
    start = newStart.entry().position();
    bytesBeforeStart = newStart.bytesThrough();
  }

  private long bytesThrough(long index) {
    return index <= start.index() ? bytesBeforeStart : slot(index).bytesThrough();
  }

  private Slot slot(long index) {
    return slots.get(Math.toIntExact(index - start.index() - 1));
  }
}
