package org.tidewater.ledger.pair;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/**
 * Each counterparty's number, by its name or an alias. A name is known by 112 bits of its SHA-256,
 * which lie beside the number, so a search waits for memory once.
 */
final class Names {
  private static final long NUMBER = 0xffff;

  private final Hasher hasher;

  /** Two words a cell, with linear probing. A name that has been dropped has the number 0. */
  private long[] cells = new long[8];

  private int taken;

  Names(Hasher hasher) {
    this.hasher = hasher;
  }

  /** Or 0. */
  int numberOf(Secret digest) {
    return (int) (cells[placeOf(digest.word0(), digest.word1()) + 1] & NUMBER);
  }

  void put(PartyName name, int number) {
    if (4 * taken >= cells.length) {
      rehash();
    }
    Secret digest = digestOf(name, hasher);
    put(digest.word0(), (digest.word1() & ~NUMBER) | number);
  }

  private void put(long first, long second) {
    int at = placeOf(first, second);
    taken += cells[at] == 0 ? 1 : 0;
    cells[at] = first | 1;
    cells[at + 1] = second;
  }

  private void rehash() {
    long[] old = cells;
    int[] live =
        IntStream.range(0, old.length / 2)
            .filter(cell -> (old[2 * cell + 1] & NUMBER) != 0)
            .toArray();
    cells = new long[8 * Integer.highestOneBit(live.length + 1)];
    taken = 0;
    for (int cell : live) {
      put(old[2 * cell], old[2 * cell + 1]);
    }
  }

  /** Of that name, or of the empty cell where it would go. */
  private int placeOf(long first, long second) {
    int at = (int) first & (cells.length - 2);
    while (cells[at] != 0
        && (cells[at] != (first | 1) || ((cells[at + 1] ^ second) & ~NUMBER) != 0)) {
      at = (at + 2) & (cells.length - 2);
    }
    return at;
  }

  static Secret digestOf(PartyName name, Hasher hasher) {
    byte[] key = name.key().getBytes(StandardCharsets.UTF_8);
    return hasher.secretOf(key, key.length);
  }
}
