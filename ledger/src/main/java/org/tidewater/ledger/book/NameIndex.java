package org.tidewater.ledger.book;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.tidewater.ledger.table.Damage;

/**
 * Finds accounts by the salted digests of their names. Unlike {@link Index} it is kept full, since
 * it may have hundreds of millions of entries, and in shards, so that growing never takes long.
 */
final class NameIndex {
  private static final int FEWEST_SLOTS = 8;
  private static final int MOST_SLOTS = 1 << 14;
  private static final long TAG = -1L << Integer.SIZE;
  private static final long PARITY = 1L << (Integer.SIZE - 1);
  private static final long FREE = 0;

  /** The entries whose tags begin with the same {@code depth} bits, with linear probing. */
  private static final class Shard {
    final int depth;

    /** Each is a tag, a parity bit, and an account plus one. */
    final long[] entries;

    int size;

    Shard(int depth, int expected) {
      this.depth = depth;
      entries = new long[FEWEST_SLOTS + expected / 3 * 5];
    }

    int home(long digest) {
      return (int) Math.unsignedMultiplyHigh((digest & TAG) << depth, entries.length);
    }

    int next(int at) {
      return at + 1 == entries.length ? 0 : at + 1;
    }

    long get(int at) {
      return Damage.checkParity(entries[at], "the index of names");
    }

    void add(long entry) {
      int at = home(entry);
      while (entries[at] != FREE) {
        at = next(at);
      }
      entries[at] = entry;
      size++;
    }
  }

  /** By the first bits of a tag. A shard of less depth has several places. */
  private Shard[] shards = {new Shard(0, 0)};

  /** The first account under this digest that passes the test, or {@link AccountNames#NONE}. */
  int find(long digest, IntPredicate test) {
    Shard shard = shards[placeOf(digest)];
    for (int at = shard.home(digest); shard.get(at) != FREE; at = shard.next(at)) {
      int account = (int) (shard.entries[at] & ~PARITY) - 1;
      if (((shard.entries[at] ^ digest) & TAG) == 0 && test.test(account)) {
        return account;
      }
    }
    return AccountNames.NONE;
  }

  long touch(long digest) {
    Shard shard = shards[placeOf(digest)];
    return shard.entries[shard.home(digest)];
  }

  void add(long digest, int account) {
    Shard shard = shards[placeOf(digest)];
    shard.add(Damage.withParity((digest & TAG) | (account + 1L), PARITY));
    if (shard.size > shard.entries.length / 4 * 3) {
      grow(shard, digest);
    }
  }

  private void grow(Shard full, long digest) {
    boolean splits = full.entries.length > MOST_SLOTS;
    if (splits && shards.length == 1 << full.depth) {
      Shard[] before = shards;
      shards = new Shard[2 * before.length];
      Arrays.setAll(shards, place -> before[place / 2]);
    }
    long upperBit = splits ? Long.MIN_VALUE >>> full.depth : 0;
    int uppers = 0;
    for (long entry : full.entries) {
      uppers += Long.bitCount(entry & upperBit);
    }
    Shard lower = new Shard(splits ? full.depth + 1 : full.depth, full.size - uppers);
    Shard upper = splits ? new Shard(lower.depth, uppers) : lower;
    for (int at = 0; at < full.entries.length; at++) {
      if (full.get(at) != FREE) {
        ((full.entries[at] & upperBit) == 0 ? lower : upper).add(full.entries[at]);
      }
    }
    int places = shards.length >>> full.depth;
    int first = placeOf(digest) & -places;
    Arrays.fill(shards, first, first + places / 2, lower);
    Arrays.fill(shards, first + places / 2, first + places, upper);
  }

  private int placeOf(long digest) {
    return (int) Math.unsignedMultiplyHigh(digest, shards.length);
  }
}
