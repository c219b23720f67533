package org.tidewater.ledger.table;

/** Keys that an index is about to be asked for. Working them out first keeps the loads together. */
public final class Digests {
  private final long[] digests;
  private int size;

  public Digests(int most) {
    digests = new long[most];
  }

  public void add(long digest) {
    digests[size++] = digest;
  }

  public int size() {
    return size;
  }

  public long get(int place) {
    return digests[place];
  }

  public void clear() {
    size = 0;
  }

  /** Starts the load of each, and forgets them. */
  public long touch(Index index) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += index.touch(digests[i]);
    }
    size = 0;
    return sum;
  }
}
