package org.tidewater.ledger.index;

/** Keys in rising order, each with the page of the tape that it points to. */
interface SortedKeys {
  /** A key is the top of its digest. The tape confirms each hit, so more bits would save little. */
  int KEY_BITS = 47;

  long END = Long.MAX_VALUE;

  /** The next key, or {@link #END}. */
  long peek();

  /** Passes that key, and returns its page of the tape. */
  long take();

  static long keyOf(long digest) {
    return digest >>> (Long.SIZE - KEY_BITS);
  }

  /** Where a key belongs among so many places. Higher keys never get lower places. */
  static int home(long key, int places) {
    return (int) Math.unsignedMultiplyHigh(key << (Long.SIZE - KEY_BITS), places);
  }
}
