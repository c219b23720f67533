package org.tidewater.ledger.posting;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The hashes whose secrets a {@link LineWriter} has lately written, each with its last reference. A
 * trade's second leg finds its first here, and so need repeat neither.
 *
 * <p>A ledger books only a secret that opens its hash, so equal hashes have equal secrets.
 */
final class RecentProofs {
  private static final int WORDS = 4;

  private final long[] hashes = new long[WORDS * LineFormat.SLOTS];
  private final @Nullable Reference[] references = new Reference[LineFormat.SLOTS];

  boolean has(HashLock hash) {
    return hashAt(LineFormat.slotOf(hash)).equals(hash) && !isBlank(hash);
  }

  /** No secret is known for it, so it can stand for an empty slot. */
  private static boolean isBlank(HashLock hash) {
    return (hash.word0() | hash.word1() | hash.word2() | hash.word3()) == 0;
  }

  void add(HashLock hash) {
    int slot = LineFormat.slotOf(hash);
    hashes[WORDS * slot] = hash.word0();
    hashes[WORDS * slot + 1] = hash.word1();
    hashes[WORDS * slot + 2] = hash.word2();
    hashes[WORDS * slot + 3] = hash.word3();
    references[slot] = null;
  }

  /** Notes the reference for a hash that it has, and returns whether that is no change. */
  boolean repeats(HashLock hash, Reference reference) {
    int slot = LineFormat.slotOf(hash);
    if (reference.equals(references[slot])) {
      return true;
    }
    references[slot] = reference;
    return false;
  }

  private HashLock hashAt(int slot) {
    int at = WORDS * slot;
    return new HashLock(hashes[at], hashes[at + 1], hashes[at + 2], hashes[at + 3]);
  }

  void write(ByteWriter out) {
    out.writeList(
        IntStream.range(0, LineFormat.SLOTS).filter(it -> !isBlank(hashAt(it))).boxed().toList(),
        (slot, to) -> {
          hashAt(slot).write(to);
          to.writeNullable(references[slot], Reference::write);
        });
  }

  static RecentProofs read(ByteReader in) {
    RecentProofs proofs = new RecentProofs();
    for (int left = in.readCount(); left > 0; left--) {
      HashLock hash = HashLock.read(in);
      proofs.add(hash);
      proofs.references[LineFormat.slotOf(hash)] = in.readNullable(Reference::read);
    }
    return proofs;
  }
}
