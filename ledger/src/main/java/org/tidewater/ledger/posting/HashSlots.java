package org.tidewater.ledger.posting;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.table.Words;
import org.tidewater.protocol.value.HashLock;

/**
 * Hashes as plain words, since storing a young object in an old one costs a memory fence. Each
 * stands for a proof: a ledger books only a secret that opens its hash, so equal hashes have equal
 * secrets.
 */
final class HashSlots {
  private static final int WORDS = 4;

  /** Zeros in an empty slot. No secret opens that hash. */
  private final Words words;

  HashSlots(int slots) {
    words = new Words(WORDS * slots);
  }

  boolean has(int slot, HashLock hash) {
    int at = WORDS * slot;
    return words.get(at) == hash.word0()
        && words.get(at + 1) == hash.word1()
        && words.get(at + 2) == hash.word2()
        && words.get(at + 3) == hash.word3();
  }

  @Nullable HashLock get(int slot) {
    int at = WORDS * slot;
    return (words.get(at) | words.get(at + 1) | words.get(at + 2) | words.get(at + 3)) == 0
        ? null
        : new HashLock(words.get(at), words.get(at + 1), words.get(at + 2), words.get(at + 3));
  }

  void set(int slot, HashLock hash) {
    int at = WORDS * slot;
    words.set(at, hash.word0());
    words.set(at + 1, hash.word1());
    words.set(at + 2, hash.word2());
    words.set(at + 3, hash.word3());
  }

  void clear() {
    words.clear();
  }
}
