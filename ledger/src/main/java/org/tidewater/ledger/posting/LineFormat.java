package org.tidewater.ledger.posting;

import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;

/**
 * What {@link LineWriter} and {@link LineReader} agree on. Each posting is written as it differs
 * from those before, back to the beginning of a checkpoint or a {@link Stretch}, so that is where
 * reading starts.
 *
 * <p>Both keep the accounts, assets and proofs lately named in {@link #SLOTS} slots each. A posting
 * gives its slots, and spells out only what is new to one.
 */
final class LineFormat {
  // A line's first byte.
  static final int TYPE = 0x07;
  static final int ACTION = 0;
  static final int VERSION_ONE_POSTING = 1;
  static final int BEGUN = 2;
  static final int CARRIED = 3;
  static final int ENDED = 4;
  static final int THROUGH = 5;
  static final int POSTING = 6;

  /** A posting whose asset and balance follow from the last one of its account. */
  static final int CONTINUED = 7;

  /** A checkpoint's beginning that lies in a stretch, whose number it gives. */
  static final int BEGUN_IN_STRETCH = BEGUN | 0x08;

  static final int STRETCH = BEGUN | 0x10;

  /** Stands in a checkpoint for an account that holds nothing, to say where its trail ends. */
  static final int EMPTY = THROUGH | 0x08;

  static final int DEBIT = 0x08;
  static final int HAS_ORIGIN = 0x10;
  static final int NEW_PROOF = 0x20;

  /** A block's allocations share a proof, and so do a root's two postings for one trade. */
  static final int SAME_PROOF = 0x40;

  /** Both of those: the proof is the one in a slot, from the trade's other leg. */
  static final int RECENT_PROOF = NEW_PROOF | SAME_PROOF;

  static final int LATER = 0x80;

  // The rest of an action's first byte, with LATER.
  static final int FROM_FILE = 0x08;
  static final int HAS_CLIENT = 0x10;
  static final int OTHER_CLIENT = 0x20;

  /** Its actor is not its client's namesake, or it has a detail. */
  static final int SPELT_OUT = 0x40;

  // A posting's second byte.
  static final int KIND = 0x07;
  static final int NEW_ACCOUNT = 0x08;
  static final int NEW_ASSET = 0x10;
  static final int NEW_CLIENT = 0x20;
  static final int HAS_PARENT = 0x40;
  static final int HAS_CHILD = 0x80;

  static final int SLOTS = 256;

  private static final int BELOW_FIRST_BYTE = Long.SIZE - Byte.SIZE;

  private LineFormat() {}

  /**
   * A hash follows from its secret. Only its first byte is kept, by which to tell a wrong secret.
   */
  static int slotOf(HashLock hash) {
    return (int) (hash.word0() >>> BELOW_FIRST_BYTE);
  }

  static HashLock withFirstByte(HashLock hash, int first) {
    long word0 = hash.word0() ^ (long) (slotOf(hash) ^ first) << BELOW_FIRST_BYTE;
    return new HashLock(word0, hash.word1(), hash.word2(), hash.word3());
  }

  /** Each tree has its own link to a parent, and so its own last position. */
  @SuppressWarnings("EnumOrdinal")
  static int treeOf(Asset asset) {
    return asset.tree().ordinal();
  }
}
