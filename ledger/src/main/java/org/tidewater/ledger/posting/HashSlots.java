package org.tidewater.ledger.posting;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.HashLock;

/**
 * Hashes as plain words, since storing a young object in an old one costs a memory fence. Each
 * stands for a proof: a ledger books only a secret that opens its hash, so equal hashes have equal
 * secrets.
 */
final class HashSlots {
  private static final int WORDS = 4;

  /** Zeros in an empty slot. No secret opens that hash. */
  private final long[] words;

  HashSlots(int slots) {
    words = new long[WORDS * slots];
  }

  boolean has(int slot, HashLock hash) {
    int at = WORDS * slot;
    return words[at] == hash.word0()
        && words[at + 1] == hash.word1()
        && words[at + 2] == hash.word2()
        && words[at + 3] == hash.word3();
  }

  @Nullable HashLock get(int slot) {
    int at = WORDS * slot;
    return (words[at] | words[at + 1] | words[at + 2] | words[at + 3]) == 0
        ? null
        : new HashLock(words[at], words[at + 1], words[at + 2], words[at + 3]);
  }

  void set(int slot, HashLock hash) {
    int at = WORDS * slot;
    words[at] = hash.word0();
    words[at + 1] = hash.word1();
    words[at + 2] = hash.word2();
    words[at + 3] = hash.word3();
  }

  void clear() {
    Arrays.fill(words, 0);
  }
}
