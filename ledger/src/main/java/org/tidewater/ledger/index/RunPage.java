package org.tidewater.ledger.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.tidewater.ledger.tape.Page;

/**
 * The layout of a run's pages. After the usual header come the number of entries (2), from byte 64
 * a filter of the page's keys, and then the entries in order: a key (6) and a tape's page (5).
 *
 * <p>The filter is in blocks of eight words. A key sets one bit in each of a block's first seven,
 * and the eighth is their checksum, so one block read by itself proves that a key is absent. Each
 * key is also in one of the second blocks, which only the few that pass their first have to ask.
 */
final class RunPage {
  static final int BLOCK_WORDS = 8;
  static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int FILTER_AT = 64;
  private static final int BIT_WORDS = BLOCK_WORDS - 1;
  private static final int BITS_TO_PICK_A_BIT = 6;
  private static final int BITS_TO_PICK_A_BLOCK = Long.SIZE - BIT_WORDS * BITS_TO_PICK_A_BIT;
  private static final int KEY_BYTES = 6;
  private static final int ENTRY_BYTES = 11;
  private static final int TAPE_PAGE_BITS = (ENTRY_BYTES - KEY_BYTES) * Byte.SIZE;

  /** About 23 keys then share a block, which lets one absent key in 1,700 through. */
  private static final int PAGE_BYTES_PER_BLOCK = 409;

  /** About 33 share a second block, which lets one in 300 of those through. */
  private static final int PAGE_BYTES_PER_SECOND_BLOCK = 585;

  /** In standard deviations of its keys. A page then overflows less than once in a million. */
  private static final int SPARE_ROOM = 5;

  private static final int TWIST = 23;
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final int pageBytes;
  private final int blocks;
  private final int secondBlocks;
  private final int entriesAt;
  private final int capacity;
  private final int usualKeys;

  RunPage(int pageBytes) {
    this.pageBytes = pageBytes;
    blocks = Math.max(1, pageBytes / PAGE_BYTES_PER_BLOCK);
    secondBlocks = pageBytes / PAGE_BYTES_PER_SECOND_BLOCK;
    entriesAt = FILTER_AT + filterBytes();
    capacity = (pageBytes - entriesAt - Integer.BYTES) / ENTRY_BYTES;
    int deviation = BigInteger.valueOf(capacity).sqrt().intValue();
    usualKeys = Math.max(capacity / 2, capacity - SPARE_ROOM * deviation);
  }

  /** How many keys a page is meant to have. */
  int usualKeys() {
    return usualKeys;
  }

  int filterBytes() {
    return (blocks + secondBlocks) * BLOCK_BYTES;
  }

  /** Without the second blocks. */
  int shortFilterBytes() {
    return blocks * BLOCK_BYTES;
  }

  /**
   * Takes the keys that belong at this place in a run, or have overflowed to it, and seals them.
   *
   * @param stamp stands for the page's ledger, series and number
   */
  byte[] build(long number, long stamp, SortedKeys keys, int place, int homes) {
    byte[] page = Page.blank(number, pageBytes);
    long[] filter = new long[filterBytes() / Long.BYTES];
    int count = 0;
    for (; count < capacity && isDue(keys.peek(), place, homes); count++) {
      long key = keys.peek();
      int at = entriesAt + count * ENTRY_BYTES;
      WORDS.set(page, at, key << (Long.SIZE - KEY_BYTES * Byte.SIZE));
      WORDS.set(page, at + ENTRY_BYTES - Long.BYTES, key << TAPE_PAGE_BITS | keys.take());
      long bits = bitsOf(key);
      set(filter, blockOf(bits), bits);
      if (hasSecondBlocks()) {
        long others = bitsOf(bits);
        set(filter, secondBlockOf(others), others);
      }
    }
    if (isDue(keys.peek(), place, homes)) {
      // Some of its keys go on a later page, so it can rule none out.
      Arrays.fill(filter, -1);
    }
    for (int block = 0; block < blocks + secondBlocks; block++) {
      filter[block * BLOCK_WORDS + BIT_WORDS] =
          checksum(filter, block * BLOCK_WORDS, stamp + block);
    }
    ByteBuffer.wrap(page).putChar(Page.HEADER_BYTES, (char) count);
    filter(page).put(filter);
    Page.seal(page);
    return page;
  }

  private static void set(long[] filter, int block, long bits) {
    for (int word = 0; word < BIT_WORDS; word++) {
      filter[block * BLOCK_WORDS + word] |= 1L << (bits >>> (word * BITS_TO_PICK_A_BIT));
    }
  }

  private static boolean isDue(long key, int place, int homes) {
    return key != SortedKeys.END && SortedKeys.home(key, homes) <= place;
  }

  static int count(byte[] page) {
    return ByteBuffer.wrap(page).getChar(Page.HEADER_BYTES);
  }

  long key(byte[] page, int entry) {
    return (long) WORDS.get(page, entriesAt + entry * ENTRY_BYTES)
        >>> (Long.SIZE - KEY_BYTES * Byte.SIZE);
  }

  long tapePage(byte[] page, int entry) {
    long word = (long) WORDS.get(page, entriesAt + (entry + 1) * ENTRY_BYTES - Long.BYTES);
    return word & ((1L << TAPE_PAGE_BITS) - 1);
  }

  /** The first entry whose key is no less than this. */
  int seek(byte[] page, long key) {
    int low = 0;
    for (int high = count(page); low < high; ) {
      int middle = (low + high) >>> 1;
      if (key(page, middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean mayOverflowWith(byte[] page, long key) {
    return count(page) == capacity && key(page, capacity - 1) <= key;
  }

  static LongBuffer filter(byte[] page) {
    return ByteBuffer.wrap(page).position(FILTER_AT).asLongBuffer();
  }

  static long[] words(byte[] bytes, int from, int count) {
    long[] words = new long[count];
    Arrays.setAll(words, word -> (long) WORDS.get(bytes, from + word * Long.BYTES));
    return words;
  }

  /** What picks a key's block and bits. The keys of one page all begin alike, so it is remixed. */
  static long bitsOf(long key) {
    long product = key * ODD;
    return (product ^ (product >>> Integer.SIZE)) * ODD ^ Math.unsignedMultiplyHigh(product, ODD);
  }

  int blockOf(long bits) {
    return pick(bits, blocks);
  }

  boolean hasSecondBlocks() {
    return secondBlocks > 0;
  }

  int secondBlockOf(long bits) {
    return blocks + pick(bits, secondBlocks);
  }

  private static int pick(long bits, int count) {
    return (int) (((bits >>> (Long.SIZE - BITS_TO_PICK_A_BLOCK)) * count) >>> BITS_TO_PICK_A_BLOCK);
  }

  static int offsetOf(int block) {
    return FILTER_AT + block * BLOCK_BYTES;
  }

  /** Whether the block that begins at this word is whole, and is the one that was meant. */
  static boolean isSound(long[] words, int from, long stamp) {
    return words[from + BIT_WORDS] == checksum(words, from, stamp);
  }

  static boolean mayHold(long[] words, int from, long bits) {
    long all = 1;
    for (int word = 0; word < BIT_WORDS; word++) {
      all &= words[from + word] >>> (bits >>> (word * BITS_TO_PICK_A_BIT));
    }
    return all != 0;
  }

  /** A change to any one word always shows. No step waits for a multiplication. */
  private static long checksum(long[] words, int from, long stamp) {
    long sum = stamp * ODD;
    for (int word = 0; word < BIT_WORDS; word++) {
      sum = Long.rotateLeft(sum, TWIST) + words[from + word] * ODD;
    }
    return sum;
  }
}
