package org.tidewater.replica.store;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.EntryRun;
import org.tidewater.replica.log.Lineage;
import org.tidewater.replica.log.Position;

/**
 * What one disk shows of a ledger's history. Replicas of one group hold the same entry at the same
 * position, and agree on the term of each that is committed, so disks that differ are not of one.
 */
final class Pedigree {
  private Position snapshot = Position.START;
  private List<Position> termEnds = List.of();
  private long committed;

  /** The entries after this index, each as its term and a checksum of its body. */
  private long base;

  private long[] marks = new long[0];
  private int count;

  void startAt(Position position, Lineage lineage) {
    snapshot = position;
    termEnds = lineage.termEnds();
  }

  Position snapshot() {
    return snapshot;
  }

  void add(EntryRun run, long nowCommitted) {
    Position previous = run.previous();
    if (holds(previous.index()) && termAt(previous.index()) == previous.term()) {
      count = (int) (previous.index() - base);
    } else {
      base = previous.index();
      count = 0;
    }
    for (Entry entry : run.entries()) {
      if (count == marks.length) {
        marks = Arrays.copyOf(marks, 2 * count + 16);
      }
      CRC32C checksum = new CRC32C();
      checksum.update(entry.body());
      marks[count++] = (long) entry.term() << Integer.SIZE | checksum.getValue();
    }
    committed = nowCommitted;
  }

  boolean contradicts(Pedigree other) {
    long from = Math.max(firstIndex(), other.firstIndex());
    for (long index = from; holds(index) && other.holds(index); index++) {
      if (termAt(index) == other.termAt(index) && markAt(index) != other.markAt(index)) {
        return true;
      }
    }
    return rulesOut(other) || other.rulesOut(this);
  }

  /** Terms only rise with the index, and nothing of a term is committed past its end. */
  private boolean rulesOut(Pedigree other) {
    NavigableMap<Long, Integer> theirs = other.committedTerms();
    for (Map.Entry<Long, Integer> own : committedTerms().entrySet()) {
      Map.Entry<Long, Integer> later = theirs.ceilingEntry(own.getKey());
      if (later != null && later.getValue() < own.getValue()) {
        return true;
      }
    }
    for (Position end : termEnds) {
      Map.Entry<Long, Integer> later = theirs.higherEntry(end.index());
      if (later != null && later.getValue() <= end.term()) {
        return true;
      }
    }
    return false;
  }

  /** By index: enough of the committed entries to show where each term is known to run. */
  private NavigableMap<Long, Integer> committedTerms() {
    NavigableMap<Long, Integer> terms = new TreeMap<>();
    termEnds.forEach(end -> terms.put(end.index(), end.term()));
    terms.put(snapshot.index(), snapshot.term());
    long last = Math.min(committed, base + count);
    for (long index = firstIndex(); index <= last; index++) {
      if (index == firstIndex()
          || index == last
          || termAt(index - 1) != termAt(index)
          || termAt(index + 1) != termAt(index)) {
        terms.put(index, termAt(index));
      }
    }
    return terms;
  }

  /** A copy from a peer may have replaced what the log has up to the snapshot. */
  private long firstIndex() {
    boolean leadsToIt = holds(snapshot.index()) && termAt(snapshot.index()) == snapshot.term();
    return (leadsToIt ? base : Math.max(base, snapshot.index())) + 1;
  }

  private boolean holds(long index) {
    return index > base && index <= base + count;
  }

  private long markAt(long index) {
    return marks[(int) (index - base - 1)];
  }

  private int termAt(long index) {
    return (int) (markAt(index) >>> Integer.SIZE);
  }
}
