package org.tidewater.ledger.posting;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.value.HashLock;

/**
 * Slots of four words, each with a checksum beside it. An empty one is zeros. A hash is kept as
 * words, since storing a young object in an old one costs a memory fence. It stands for a proof: a
 * ledger books only a secret that opens its hash, so equal hashes have equal secrets.
 */
final class Slots {
  private static final int CHECKSUM = 4;
  private static final int WIDTH = 5;

  private final long[] words;

  Slots(int count) {
    words = new long[WIDTH * count];
  }

  int count() {
    return words.length / WIDTH;
  }

  long get(int slot, int word) {
    return words[verified(slot) + word];
  }

  long touch(int slot) {
    return words[WIDTH * slot] + words[WIDTH * slot + CHECKSUM];
  }

  private int verified(int slot) {
    int at = WIDTH * slot;
    Damage.check(
        words[at] + words[at + 1] + words[at + 2] + words[at + 3] == words[at + CHECKSUM],
        "a slot of the journal");
    return at;
  }

  void set(int slot, long first, long second, long third, long fourth) {
    int at = WIDTH * slot;
    words[at] = first;
    words[at + 1] = second;
    words[at + 2] = third;
    words[at + 3] = fourth;
    words[at + CHECKSUM] = first + second + third + fourth;
  }

  boolean has(int slot, HashLock hash) {
    int at = verified(slot);
    return words[at] == hash.word0()
        && words[at + 1] == hash.word1()
        && words[at + 2] == hash.word2()
        && words[at + 3] == hash.word3();
  }

  /** Null if the slot is empty. No secret opens a hash of zeros. */
  @Nullable HashLock hash(int slot) {
    int at = verified(slot);
    return (words[at] | words[at + 1] | words[at + 2] | words[at + 3]) == 0
        ? null
        : new HashLock(words[at], words[at + 1], words[at + 2], words[at + 3]);
  }

  void set(int slot, HashLock hash) {
    set(slot, hash.word0(), hash.word1(), hash.word2(), hash.word3());
  }

  void clear() {
    Arrays.fill(words, 0);
  }
}
