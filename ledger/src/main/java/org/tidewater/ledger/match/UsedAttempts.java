package org.tidewater.ledger.match;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Rule 10: the attempts whose cut-off has not passed. Most share it with a few dozen others. */
final class UsedAttempts {
  private final NavigableMap<Long, Hashes> byCutoff = new TreeMap<>();

  /** True the first time only. */
  boolean add(Attempt attempt) {
    return at(attempt.cutoff().epochMillis()).add(attempt.hash());
  }

  private Hashes at(long cutoffMillis) {
    return byCutoff.computeIfAbsent(cutoffMillis, _ -> new Hashes());
  }

  void forgetUpTo(long decidingMillis) {
    while (!byCutoff.isEmpty() && byCutoff.firstKey() <= decidingMillis) {
      byCutoff.pollFirstEntry();
    }
  }

  void write(ByteWriter out) {
    out.writeInt(byCutoff.size());
    byCutoff.forEach((millis, hashes) -> hashes.write(out.writeLong(millis)));
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Hashes hashes = at(in.readLong());
      in.readList(HashLock::read).forEach(hashes::add);
    }
  }

  /**
   * A root holds ten seconds of trades here. In arrays, they cost the collector and a snapshot no
   * cache miss each.
   */
  private static final class Hashes {
    private static final int WORDS = 4;
    private static final int MOST_SCANNED = 256;

    private long[] words = new long[WORDS];
    private int size;

    /** Those past the first few, which a neighbour could otherwise make slow to scan. */
    private @Nullable Set<HashLock> rest;

    boolean add(HashLock hash) {
      for (int i = 0; i < size; i++) {
        if (words[i * WORDS] == hash.word0() && get(i).equals(hash)) {
          return false;
        }
      }
      if (size == MOST_SCANNED) {
        rest = rest == null ? new LinkedHashSet<>() : rest;
        return rest.add(hash);
      }
      int at = WORDS * size++;
      if (at == words.length) {
        words = Arrays.copyOf(words, 2 * at);
      }
      words[at] = hash.word0();
      words[at + 1] = hash.word1();
      words[at + 2] = hash.word2();
      words[at + 3] = hash.word3();
      return true;
    }

    private HashLock get(int index) {
      int at = index * WORDS;
      return new HashLock(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    void write(ByteWriter out) {
      Set<HashLock> others = rest == null ? Set.of() : rest;
      out.writeInt(size + others.size());
      for (int i = 0; i < size; i++) {
        get(i).write(out);
      }
      others.forEach(hash -> hash.write(out));
    }
  }
}
