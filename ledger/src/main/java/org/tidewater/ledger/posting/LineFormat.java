package org.tidewater.ledger.posting;

import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;

/**
 * What {@link LineWriter} and {@link LineReader} agree on. Each posting is written as it differs
 * from those before, back to the beginning of a checkpoint, so that is where reading starts.
 *
 * <p>Both keep the accounts, assets and proofs lately named in {@link #SLOTS} slots each. A posting
 * gives its slots, and spells out only what is new to one.
 */
final class LineFormat {
  // A line's first byte.
  static final int TYPE = 0x07;
  static final int VERSION_ONE_POSTING = 1;
  static final int BEGUN = 2;
  static final int CARRIED = 3;
  static final int ENDED = 4;
  static final int THROUGH = 5;
  static final int POSTING = 6;
  static final int DEBIT = 0x08;
  static final int HAS_ORIGIN = 0x10;
  static final int NEW_PROOF = 0x20;

  /** A block's allocations share a proof, and so do a root's two postings for one trade. */
  static final int SAME_PROOF = 0x40;

  /** Both of those: the proof is the one in a slot, from the trade's other leg. */
  static final int RECENT_PROOF = NEW_PROOF | SAME_PROOF;

  static final int LATER = 0x80;

  // A posting's second byte.
  static final int KIND = 0x07;
  static final int NEW_ACCOUNT = 0x08;
  static final int NEW_ASSET = 0x10;
  static final int NEW_CLIENT = 0x20;
  static final int HAS_PARENT = 0x40;
  static final int HAS_CHILD = 0x80;

  static final int SLOTS = 256;

  /** A hash follows from its secret. Only its start is kept, by which to tell a wrong secret. */
  private static final int UNCHECKED_BITS = 48;

  private LineFormat() {}

  static int checkOf(HashLock hash) {
    return (int) (hash.word0() >>> UNCHECKED_BITS);
  }

  static int slotOf(HashLock hash) {
    return checkOf(hash) >>> Byte.SIZE;
  }

  static HashLock withCheck(HashLock hash, int check) {
    long word0 = hash.word0() ^ (long) (checkOf(hash) ^ check) << UNCHECKED_BITS;
    return new HashLock(word0, hash.word1(), hash.word2(), hash.word3());
  }

  /** Each tree has its own link to a parent, and so its own last position. */
  @SuppressWarnings("EnumOrdinal")
  static int treeOf(Asset asset) {
    return asset.tree().ordinal();
  }
}
