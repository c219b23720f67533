package org.tidewater.replica.keeper;

import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.log.Entry;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.wire.KeptRun;

/**
 * A base and the committed entries that follow it. They never change, so a run that continues
 * another shares its chain. Only the newest run adds to it.
 */
final class Chain {
  private static final int SEGMENT_BYTES = 8 << 20;

  private final Locker locker;
  private final long id;

  /** The index of each file's first entry. */
  private final NavigableSet<Long> segments = new TreeSet<>();

  private KeptRun.@Nullable Base base;
  private Position end;
  private long sinceBaseBytes;

  /** What the last file may still take. After a start, entries go to a new one. */
  private long roomBytes;

  private String lastFile = "";

  Chain(Locker locker, long id, Position start) {
    this.locker = locker;
    this.id = id;
    this.end = start;
  }

  /**
   * Finds the entries that follow a base without a gap.
   *
   * @throws IOException if the base is not all there
   */
  static Chain recover(Locker locker, long id, KeptRun.Base base, long sinceBaseBytes)
      throws IOException {
    Chain chain = new Chain(locker, id, base.position());
    if (!chain.holdsBundlesOf(base)) {
      throw new IOException("a base is not whole");
    }
    chain.base = base;
    chain.sinceBaseBytes = sinceBaseBytes;
    long last = base.position().index();
    for (long first : locker.numbers(Locker.name("log", id))) {
      if (first <= last + 1) {
        chain.segments.add(first);
        last = Math.max(last, first + locker.count(chain.segment(first)) - 1);
      }
    }
    if (last > base.position().index()) {
      chain.end = chain.entry(last).position();
    }
    return chain;
  }

  /** Stands for one whose files cannot be read. */
  static Chain lost(Locker locker, long id, KeptRun.Base base) {
    Chain chain = new Chain(locker, id, base.position());
    chain.base = base;
    return chain;
  }

  boolean reaches(Position position) throws IOException {
    return base != null && holdsBundlesOf(base) && end.index() >= position.index();
  }

  long id() {
    return id;
  }

  KeptRun.@Nullable Base base() {
    return base;
  }

  Position end() {
    return end;
  }

  long sinceBaseBytes() {
    return sinceBaseBytes;
  }

  void add(Entry entry) throws IOException {
    if (roomBytes <= 0) {
      segments.add(entry.index());
      lastFile = segment(entry.index());
      roomBytes = SEGMENT_BYTES;
    }
    locker.append(lastFile, entry);
    roomBytes -= entry.body().length;
    sinceBaseBytes += entry.body().length;
    end = entry.position();
  }

  /** Only one that follows the base. */
  Entry entry(long index) throws IOException {
    Long first = segments.floor(index);
    if (first == null) {
      throw new IOException("entry " + index + " is missing");
    }
    return locker.readEntry(segment(first), Math.toIntExact(index - first), index);
  }

  /** Stores a part if it is the next, and returns how many there are. */
  int put(long bundle, int part, byte[] bytes) throws IOException {
    if (part == locker.count(bundle(bundle))) {
      locker.append(bundle(bundle), bytes);
    }
    return locker.count(bundle(bundle));
  }

  byte[] part(long bundle, int part) throws IOException {
    if (part < 0 || part >= locker.count(bundle(bundle))) {
      throw new IOException("part " + part + " of a base is missing");
    }
    return locker.read(bundle(bundle), part);
  }

  /** Returns whether it took it: it must be whole, and no gap may lie after it. */
  boolean rebase(KeptRun.Base next) throws IOException {
    long index = next.position().index();
    if (index > end.index()
        || (base != null && index < base.position().index())
        || !holdsBundlesOf(next)) {
      return false;
    }
    base = next;
    sinceBaseBytes = 0;
    roomBytes = 0;
    Long needed = index == end.index() ? Long.valueOf(index + 1) : segments.floor(index + 1);
    segments.headSet(needed == null ? 0 : needed).clear();
    return true;
  }

  private boolean holdsBundlesOf(KeptRun.Base other) throws IOException {
    return firstPartial(other) == null;
  }

  /** What is here of that base's first bundle that is not whole, or null. */
  KeptRun.@Nullable Bundle firstPartial(KeptRun.Base other) throws IOException {
    for (KeptRun.Bundle bundle : other.bundles()) {
      int parts = locker.count(bundle(bundle.id()));
      if (parts != bundle.parts()) {
        return new KeptRun.Bundle(bundle.id(), parts);
      }
    }
    return null;
  }

  /** Those that a restore would read. */
  Stream<String> files() {
    Stream<KeptRun.Bundle> bundles = base == null ? Stream.empty() : base.bundles().stream();
    return Stream.concat(
        segments.stream().map(this::segment), bundles.map(bundle -> bundle(bundle.id())));
  }

  private String segment(long firstIndex) {
    return Locker.name("log", id, firstIndex);
  }

  private String bundle(long bundle) {
    return Locker.name("base", id, bundle);
  }
}
