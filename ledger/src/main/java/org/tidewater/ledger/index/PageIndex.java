package org.tidewater.ledger.index;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Digests;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Finds the pages of one tape on which a key may be. It never misses, and seldom names a wrong one.
 *
 * <p>The newest keys are in memory. When there are enough they become a run at the first level, and
 * a level's runs are merged into one at the next. Adding keys drives all of that, in short steps.
 */
public final class PageIndex {
  private static final int MOST_NEWEST = 1 << 15;

  /** Written for each page's worth of new keys, so a merge ends long before the next is due. */
  private static final int PAGES_PER_STEP = 4;

  private static final long NO_KEY = -1;

  private final RunPage layout;
  private final NewestKeys newest;
  private final List<Level> levels;

  /** Each is of the level at its place. The last level's runs are never merged. */
  private final List<Merge> merges;

  private Screen screen = Screen.EMPTY;

  private int keysSinceStep;

  /** No run holds it. A new instruction asks after each of its keys twice. */
  private long lastAbsent = NO_KEY;

  // Nor these, as another thread has found.
  private long screened = NO_KEY;
  private long alsoScreened = NO_KEY;

  /** {@code secret} is the ledger's own, and never changes once there is a key. */
  public PageIndex(Series tape, Shelf shelf, int pageBytes, Filters filters, LongSupplier secret) {
    layout = new RunPage(pageBytes);
    // Small pages make small runs, so that merges can be made common.
    newest = new NewestKeys(Math.min(MOST_NEWEST, pageBytes * pageBytes / 8_192));
    levels =
        tape.indexLevels().stream()
            .map(series -> new Level(series, shelf, layout, filters, secret))
            .toList();
    merges =
        IntStream.range(1, levels.size())
            .mapToObj(level -> new Merge(levels.get(level - 1), levels.get(level)))
            .toList();
  }

  /** Pages must come in order. A digest's top bits must be ones that nobody can choose. */
  public void add(long digest, long page) {
    if (!newest.hasRoomFor(page)) {
      var _ =
          levels
              .getFirst()
              .extend(newest.sorted(), newest.size(), newest.lastPage(), Integer.MAX_VALUE);
      newest.clear();
      listRuns();
    }
    newest.add(SortedKeys.keyOf(digest), page);
    if (++keysSinceStep == layout.usualKeys()) {
      keysSinceStep = 0;
      for (Merge merge : merges) {
        if (merge.isDue()) {
          merge.step(PAGES_PER_STEP);
          listRuns();
        }
      }
    }
  }

  private void listRuns() {
    Run[] runs =
        levels.stream().flatMap(level -> level.runs().reversed().stream()).toArray(Run[]::new);
    if (!Arrays.equals(runs, screen.runs)) {
      screen = new Screen(runs);
      lastAbsent = NO_KEY;
      screened = NO_KEY;
      alsoScreened = NO_KEY;
    }
  }

  /** The same object for as long as its runs are the same. */
  public Screen screen() {
    return screen;
  }

  /** Its present screen lacks both. */
  public void noteScreened(long digest, long other) {
    screened = SortedKeys.keyOf(digest);
    alsoScreened = SortedKeys.keyOf(other);
  }

  /** The first thing that {@code search} finds on a page that may hold this key. */
  public <T> @Nullable T find(long digest, LongFunction<@Nullable T> search) {
    long key = SortedKeys.keyOf(digest);
    T found = newest.find(key, search);
    if (found != null || key == screened || key == alsoScreened || key == lastAbsent) {
      return found;
    }
    Run[] runs = screen.runs;
    long bits = RunPage.bitsOf(key);
    boolean absent = true;
    for (int run = 0; run < runs.length && found == null; run++) {
      if (runs[run].mayHold(key, bits)) {
        absent = false;
        found = runs[run].find(key, search);
      }
    }
    lastAbsent = absent ? key : lastAbsent;
    return found;
  }

  public boolean mayHold(long digest) {
    return find(digest, _ -> Boolean.TRUE) != null;
  }

  /** Starts the loads that adding these keys will need. */
  public long touchToAdd(Digests digests) {
    long sum = 0;
    for (int i = 0; i < digests.size(); i++) {
      sum += newest.touch(SortedKeys.keyOf(digests.get(i)));
    }
    return sum;
  }

  /** The same, for finding them. */
  public long touchToFind(Digests digests) {
    long sum = touchToAdd(digests);
    Run[] runs = screen.runs;
    for (int i = 0; i < digests.size() && runs.length > 0; i++) {
      long key = SortedKeys.keyOf(digests.get(i));
      long bits = RunPage.bitsOf(key);
      for (Run run : runs) {
        sum += run.touch(key, bits);
      }
    }
    return sum;
  }

  /** Gives up the runs that point only to earlier pages. */
  public void forgetBefore(long page) {
    for (int place = 0; place < levels.size(); place++) {
      Level level = levels.get(place);
      while (!level.runs().isEmpty()
          && level.runs().getFirst().lastTapePage() < page
          && (place == merges.size() || !merges.get(place).isDue())) {
        level.dropOldest();
      }
    }
    listRuns();
  }

  /** Apart from its {@link Filters}. It is the same at every replica. */
  public long heapBytes() {
    return newest.heapBytes();
  }

  /** The lowest level's come first, and are the first to be discarded. */
  public List<Extent> extents() {
    return levels.stream().map(Level::extent).toList();
  }

  public void write(ByteWriter out) {
    newest.write(out.writeInt(keysSinceStep));
    levels.forEach(level -> level.write(out));
    merges.forEach(merge -> merge.write(out));
  }

  /** It reads no page. */
  public void restore(ByteReader in) {
    keysSinceStep = in.readInt();
    newest.restore(in);
    levels.forEach(level -> level.restore(in));
    merges.forEach(merge -> merge.restore(in));
    listRuns();
  }
}
