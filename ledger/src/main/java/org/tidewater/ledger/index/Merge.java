package org.tidewater.ledger.index;

import java.util.Arrays;
import java.util.List;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Makes one run at the next level from a level's oldest, a few pages at a step. Between steps it
 * holds only its places, so a snapshot can be taken at any time.
 */
final class Merge {
  /** More would save writes, and each look-up would have more runs to ask. */
  static final int RUNS = 8;

  private final Level from;
  private final Level to;

  /** For each run, the page that it has reached, above the entry, above a parity bit. */
  private final long[] reached = new long[RUNS];

  Merge(Level from, Level to) {
    this.from = from;
    this.to = to;
  }

  /** While it is, the level's oldest runs must stay. */
  boolean isDue() {
    return from.runs().size() >= RUNS;
  }

  void step(int pages) {
    List<Run> runs = from.runs().subList(0, RUNS);
    long keys = runs.stream().mapToLong(Run::keys).sum();
    Merged merged = new Merged(runs);
    boolean finished = to.extend(merged, keys, runs.getLast().lastTapePage(), pages);
    for (int run = 0; run < RUNS; run++) {
      long word = (long) merged.places[run] << Integer.SIZE | (long) merged.entries[run] << 1;
      reached[run] = finished ? 0 : Damage.withParity(word, 1);
      if (finished) {
        from.dropOldest();
      }
    }
  }

  private long reached(int run) {
    return Damage.checkParity(reached[run], "the index of outcomes");
  }

  private final class Merged implements SortedKeys {
    private final List<Run> runs;
    private final RunPage layout = from.layout();
    private final byte[][] pages = new byte[RUNS][];
    private final int[] places = new int[RUNS];
    private final int[] entries = new int[RUNS];
    private final long[] heads = new long[RUNS];
    private int least;

    Merged(List<Run> runs) {
      this.runs = runs;
      for (int run = 0; run < RUNS; run++) {
        places[run] = (int) (reached(run) >>> Integer.SIZE);
        entries[run] = (int) reached(run) >>> 1;
        pages[run] = runs.get(run).page(places[run]);
        readHead(run);
      }
      findLeast();
    }

    @Override
    public long peek() {
      return heads[least];
    }

    @Override
    public long take() {
      long tapePage = layout.tapePage(pages[least], entries[least]++);
      readHead(least);
      findLeast();
      return tapePage;
    }

    private void readHead(int run) {
      while (entries[run] == RunPage.count(pages[run])) {
        if (places[run] + 1 == runs.get(run).pages()) {
          heads[run] = END;
          return;
        }
        pages[run] = runs.get(run).page(++places[run]);
        entries[run] = 0;
      }
      heads[run] = layout.key(pages[run], entries[run]);
    }

    private void findLeast() {
      least = 0;
      for (int run = 1; run < RUNS; run++) {
        least = heads[run] < heads[least] ? run : least;
      }
    }
  }

  void write(ByteWriter out) {
    for (int run = 0; run < RUNS; run++) {
      out.writeLong(reached(run));
    }
  }

  void restore(ByteReader in) {
    Arrays.setAll(reached, _ -> in.readLong());
  }
}
