package org.tidewater.ledger.table;

/**
 * Finds the slots that may hold a key, from its {@link Salt salted} digest. Half of that digest is
 * kept beside each slot, so probing and growing never read a row.
 *
 * <pre>
 * for (int at = index.first(digest); at != END; at = index.next(digest, at)) { index.slot(at) }
 * </pre>
 */
public final class Index {
  public static final int END = -1;

  private static final int FEWEST = 8;

  /** A smaller index is kept a quarter full, since each further probe is a mispredicted branch. */
  private static final int SPARSE_BELOW = 1 << 16;

  private static final int USUAL_RUN = 3;

  private static final long TAG = -1L << Integer.SIZE;
  private static final long PARITY = 1L << (Integer.SIZE - 1);
  private static final long FREE = 0;

  /** With linear probing. Each is a tag, a parity bit, and a slot plus one. */
  private long[] entries;

  private int size;

  public Index() {
    this(0);
  }

  /** With room for about so many keys. */
  public Index(int expected) {
    entries = new long[Math.max(FEWEST, 4 * Integer.highestOneBit(expected))];
  }

  public int first(long digest) {
    return seek(digest, home(digest));
  }

  public int next(long digest, int at) {
    return seek(digest, wrap(at + 1));
  }

  public int slot(int at) {
    return (int) (entries[at] & ~PARITY) - 1;
  }

  /** Only starts a load, so that the cache misses of a batch overlap. */
  public long touch(long digest) {
    // A search or a removal often runs on into the next line of the cache.
    return entries[home(digest)] + entries[wrap(home(digest) + USUAL_RUN)];
  }

  /** The same for the first so many digests. */
  public long touch(long[] digests, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touch(digests[i]);
    }
    return sum;
  }

  /** The slot that almost certainly holds this key, or {@link Rows#NONE}. */
  public int guess(long digest) {
    int at = first(digest);
    return at == END ? Rows.NONE : slot(at);
  }

  public void add(long digest, int slot) {
    if (++size > entries.length >> (entries.length < SPARSE_BELOW ? 2 : 1)) {
      resize(2 * entries.length);
    }
    place(entry(digest, slot));
  }

  public void remove(long digest, int slot) {
    long entry = entry(digest, slot);
    int gap = home(entry);
    while (checked(entries[gap]) != entry) {
      if (entries[gap] == FREE) {
        throw new IllegalStateException("a key is removed once");
      }
      gap = wrap(gap + 1);
    }
    // Moves back those that probed past the gap, so that no search stops short of them.
    for (int next = wrap(gap + 1); checked(entries[next]) != FREE; next = wrap(next + 1)) {
      if (wrap(next - home(entries[next])) >= wrap(next - gap)) {
        entries[gap] = entries[next];
        gap = next;
      }
    }
    entries[gap] = FREE;
    if (--size < entries.length / 16 && entries.length > 32 * FEWEST) {
      resize(entries.length / 2);
    }
  }

  private int seek(long digest, int from) {
    for (int at = from; checked(entries[at]) != FREE; at = wrap(at + 1)) {
      if (((entries[at] ^ digest) & TAG) == 0) {
        return at;
      }
    }
    return END;
  }

  private void place(long entry) {
    int at = home(entry);
    while (entries[at] != FREE) {
      at = wrap(at + 1);
    }
    entries[at] = entry;
  }

  private void resize(int capacity) {
    long[] old = entries;
    entries = new long[capacity];
    for (long entry : old) {
      if (checked(entry) != FREE) {
        place(entry);
      }
    }
  }

  private static long entry(long digest, int slot) {
    return Damage.withParity((digest & TAG) | (slot + 1L), PARITY);
  }

  private static long checked(long entry) {
    return Damage.checkParity(entry, "an index");
  }

  /** By the top bits, so that growing writes the new table from front to back. */
  private int home(long digest) {
    return (int) (((digest >>> Integer.SIZE) * entries.length) >>> Integer.SIZE);
  }

  private int wrap(int at) {
    return at & (entries.length - 1);
  }
}
