package org.tidewater.ledger.table;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one width, in pages of 64. A new row takes the lowest free slot, so the live rows stay
 * together and pages that empty are given back. A frozen copy shares the pages, and each is copied
 * when it is next used here. A row's fields are followed by their checksum, which each new {@link
 * Row} verifies.
 *
 * @param <A> the immutable object that a row may have beside its numbers
 */
public final class Rows<A> {
  public static final int NONE = -1;
  public static final int WORDS_A_LINE = 8;

  private static final int PAGE_BITS = 6;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  private static final long ODD = 0x9e3779b97f4a7c15L;

  private static final long[] NO_WORDS = {};
  private static final Object[] NO_OBJECTS = {};

  private final int fieldWords;
  private final int sideWords;

  /** Of the fields and their checksum. */
  private final int width;

  private long[][] pages = {};
  private @Nullable Object[][] objects = {};
  private boolean[] shared = {};

  /**
   * For each page, a bit for each row that is in use. Each word is followed by its copy, since a
   * flipped bit would hide a row or bring one back.
   */
  private long[] used = {};

  private boolean hasObjects;

  /** A bit for each page. */
  private long[] fullPages = {0};

  /** No page before this one has room. */
  private int firstWithRoom;

  private final CheckedNumber size = new CheckedNumber();

  public Rows(int fieldWords) {
    this(fieldWords, 0);
  }

  /** As {@link RowLayout#sideWords}. */
  public Rows(int fieldWords, int sideWords) {
    this.fieldWords = fieldWords;
    this.sideWords = sideWords;
    this.width = fieldWords == 0 ? 0 : fieldWords + 1;
  }

  public int size() {
    return size.asInt();
  }

  /** Returns the slot of a new row of zeros. */
  public int add() {
    int slot = take();
    if (width > 0) {
      long[] words = pageOf(slot);
      Arrays.fill(words, startOf(slot), startOf(slot) + fieldWords, 0);
      words[startOf(slot) + fieldWords] = checksumOfZeros(slot);
    }
    return slot;
  }

  /** The same, but the row holds what an earlier one left there. */
  int take() {
    int page = withRoom(firstWithRoom);
    firstWithRoom = page;
    if (page == pages.length || pages[page].length == 0) {
      makePage(page);
    }
    long before = usedIn(page);
    long after = before | (before + 1);
    used[2 * page] = after;
    used[2 * page + 1] = after;
    // Pages fill and empty at random, so a branch here would often be mispredicted.
    fullPages[page >>> PAGE_BITS] |= (long) (Long.bitCount(after) >>> PAGE_BITS) << page;
    size.add(1);
    return page << PAGE_BITS | Long.numberOfTrailingZeros(~before);
  }

  /** The first page from this one on that is not full. */
  private int withRoom(int from) {
    int word = from >>> PAGE_BITS;
    long room = ~fullPages[word] & (-1L << from);
    while (room == 0) {
      room = ~fullPages[++word];
    }
    return word << PAGE_BITS | Long.numberOfTrailingZeros(room);
  }

  private void makePage(int page) {
    if (page == pages.length) {
      resize(Math.max(1, 2 * page));
    }
    pages[page] = new long[PAGE_ROWS * (sideWords + width)];
  }

  /** A handle on the row still reads it until the next row is added. */
  public void remove(int slot) {
    if (!has(slot)) {
      throw new IllegalStateException("a row is removed once");
    }
    int page = slot >>> PAGE_BITS;
    fullPages[page >>> PAGE_BITS] &= ~(1L << page);
    flip(slot);
    firstWithRoom = Math.min(firstWithRoom, page);
    size.add(-1);
    if (used[2 * page] == 0 && page > 2 * (size.asInt() >>> PAGE_BITS) + 1) {
      pages[page] = NO_WORDS;
      objects[page] = NO_OBJECTS;
    } else if (hasObjects && objects[page].length > 0) {
      attach(slot, null);
    }
  }

  private void flip(int slot) {
    used[2 * (slot >>> PAGE_BITS)] ^= 1L << slot;
    used[2 * (slot >>> PAGE_BITS) + 1] ^= 1L << slot;
  }

  private long usedIn(int page) {
    Damage.check(used[2 * page] == used[2 * page + 1], "a list of rows");
    return used[2 * page];
  }

  public boolean has(int slot) {
    int page = slot >>> PAGE_BITS;
    return page < pages.length && (usedIn(page) & (1L << slot)) != 0;
  }

  /** The first slot in use from this one on, or {@link #NONE}. */
  public int next(int from) {
    long wanted = -1L << from;
    for (int page = from >>> PAGE_BITS; page < pages.length; page++, wanted = -1L) {
      if ((usedIn(page) & wanted) != 0) {
        return page << PAGE_BITS | Long.numberOfTrailingZeros(usedIn(page) & wanted);
      }
    }
    return NONE;
  }

  /** The slots in use, in an order that differs between replicas. */
  public IntStream slots() {
    return IntStream.iterate(next(0), slot -> slot != NONE, slot -> next(slot + 1));
  }

  /** The slots in use, in order of a key that no two rows share. */
  public int[] sortedBy(IntToLongFunction key) {
    long[] keys = slots().mapToLong(key).toArray();
    Arrays.sort(keys);
    int[] sorted = new int[size.asInt()];
    slots().forEach(slot -> sorted[Arrays.binarySearch(keys, key.applyAsLong(slot))] = slot);
    return sorted;
  }

  @SuppressWarnings("unchecked") // Only attach puts an object here.
  public A attached(int slot) {
    return (A) requireNonNull(objects[slot >>> PAGE_BITS][slot & (PAGE_ROWS - 1)]);
  }

  public void attach(int slot, @Nullable A object) {
    int page = slot >>> PAGE_BITS;
    unshare(page);
    if (objects[page].length == 0) {
      objects[page] = new Object[PAGE_ROWS];
      hasObjects = true;
    }
    objects[page][slot & (PAGE_ROWS - 1)] = object;
  }

  /** Only starts the loads of a row that is in use, as {@link Index#touch} does. */
  public long touch(int slot) {
    long[] page = pages[slot >>> PAGE_BITS];
    int start = startOf(slot);
    // The shorter this is, the more rows are on their way at once.
    if (width <= 2 * WORDS_A_LINE) {
      return page[start]
          + page[start + width / 2]
          + page[start + width - 1]
          + used[2 * (slot >>> PAGE_BITS)];
    }
    long sum = page[start + width - 1];
    for (int word = 0; word < width; word += WORDS_A_LINE) {
      sum += page[start + word];
    }
    return sum;
  }

  /** A field of a row that is in use, for a lookahead. Nothing checks it for damage. */
  public long peek(int slot, RowLayout.Field field) {
    return field.in(pages[slot >>> PAGE_BITS][startOf(slot) + field.word()]);
  }

  /** The same for the slots that so many new rows would take. */
  public long touchFree(int count) {
    long sum = 0;
    for (int left = count, page = firstWithRoom; left > 0; page++) {
      page = withRoom(page);
      if (page >= pages.length || pages[page].length == 0) {
        break;
      }
      for (long free = ~used[2 * page]; free != 0 && left > 0; free &= free - 1, left--) {
        sum += touch(page << PAGE_BITS | Long.numberOfTrailingZeros(free));
      }
    }
    return sum;
  }

  /** The rows as they are now, for any one thread to read. It costs a few bytes a page. */
  public Rows<A> freeze() {
    Rows<A> frozen = new Rows<>(fieldWords, sideWords);
    frozen.pages = pages.clone();
    frozen.objects = objects.clone();
    frozen.shared = new boolean[shared.length];
    frozen.used = used.clone();
    frozen.size.set(size.asInt());
    Arrays.fill(shared, true);
    return frozen;
  }

  long[] pageOf(int slot) {
    int page = slot >>> PAGE_BITS;
    unshare(page);
    return pages[page];
  }

  int fieldWords() {
    return fieldWords;
  }

  private int startOf(int slot) {
    return startOf(slot, width, sideWords);
  }

  static int startOf(int slot, int width, int sideWords) {
    return (slot & (PAGE_ROWS - 1)) * (sideWords + width) + sideWords;
  }

  static void verify(long[] page, int start, int fieldWords, int sideWords, int slot) {
    // A row that has been removed may have lost its page.
    if (page.length > 0) {
      long sum = checksum(page, start, fieldWords, slot);
      if (sideWords > 0 && page[start] < 0) {
        for (int word = -sideWords; word < 0; word++) {
          sum += weigh(word, page[start + word]);
        }
      }
      Damage.check(sum == page[start + fieldWords], "a row");
    }
  }

  static long checksum(long[] page, int start, int fieldWords, int slot) {
    long sum = checksumOfZeros(slot);
    for (int word = 0; word < fieldWords; word++) {
      sum += weigh(word, page[start + word]);
    }
    return sum;
  }

  /** Linear, so that a write moves the checksum by its difference and mends no earlier damage. */
  static long weigh(int word, long value) {
    return value * (2L * word + 1);
  }

  /** Not zero, and not another slot's, so that a wiped or misplaced row fails too. */
  private static long checksumOfZeros(int slot) {
    return (slot + 1L) * ODD;
  }

  private void unshare(int page) {
    if (shared[page]) {
      shared[page] = false;
      pages[page] = pages[page].clone();
      objects[page] = objects[page].clone();
    }
  }

  private void resize(int count) {
    int before = pages.length;
    pages = Arrays.copyOf(pages, count);
    objects = Arrays.copyOf(objects, count);
    shared = Arrays.copyOf(shared, count);
    used = Arrays.copyOf(used, 2 * count);
    fullPages = Arrays.copyOf(fullPages, (count >>> PAGE_BITS) + 1);
    Arrays.fill(pages, before, count, NO_WORDS);
    Arrays.fill(objects, before, count, NO_OBJECTS);
  }
}
