package org.tidewater.ledger.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Runs of about one size, one after another on a series of their own. They leave it oldest first,
 * so the pages that it keeps are always one stretch. The last may still be being written.
 */
final class Level {
  private final Series series;
  private final Shelf shelf;
  private final RunPage layout;
  private final Filters filters;
  private final LongSupplier secret;

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  private long unfinishedPage;
  private long endPage;

  Level(Series series, Shelf shelf, RunPage layout, Filters filters, LongSupplier secret) {
    this.series = series;
    this.shelf = shelf;
    this.layout = layout;
    this.filters = filters;
    this.secret = secret;
  }

  List<Run> runs() {
    return runs;
  }

  RunPage layout() {
    return layout;
  }

  Extent extent() {
    return new Extent(series, runs.isEmpty() ? unfinishedPage : runs.getFirst().first(), endPage);
  }

  /**
   * Writes some more pages of a run, and returns whether that finished it.
   *
   * @param keys those that are not written yet
   * @param count of the whole run's keys
   */
  boolean extend(SortedKeys keys, long count, long lastTapePage, int mostPages) {
    int homes = Math.toIntExact(Math.ceilDiv(count, layout.usualKeys()));
    for (int left = mostPages; left > 0; left--) {
      int place = (int) (endPage - unfinishedPage);
      shelf.write(series, endPage, layout.build(endPage, stamp(endPage), keys, place, homes));
      endPage++;
      if (place + 1 >= homes && keys.peek() == SortedKeys.END) {
        add(new Run(this, unfinishedPage, place + 1, homes, count, lastTapePage));
        unfinishedPage = endPage;
        return true;
      }
    }
    return false;
  }

  private void add(Run run) {
    runs.add(run);
    filters.add(run);
  }

  void dropOldest() {
    filters.remove(runs.removeFirst());
  }

  byte[] read(long page) {
    return shelf.read(series, page);
  }

  byte[] readUnchecked(long page, int offset, int length) {
    return shelf.readUnchecked(series, page, offset, length);
  }

  /** Differs for every page of every ledger, and leaves room for the numbers of its blocks. */
  @SuppressWarnings("EnumOrdinal") // Series are only ever appended.
  long stamp(long page) {
    return secret.getAsLong() + (page << 16 | (long) series.ordinal() << 8);
  }

  void write(ByteWriter out) {
    out.writeLong(unfinishedPage).writeLong(endPage).writeList(runs, Run::write);
  }

  void restore(ByteReader in) {
    unfinishedPage = in.readLong();
    endPage = in.readLong();
    in.readList(_ -> Run.read(this, in)).forEach(this::add);
  }
}
