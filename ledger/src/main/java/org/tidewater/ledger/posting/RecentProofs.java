package org.tidewater.ledger.posting;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The hashes whose secrets a {@link LineWriter} has lately written, each with its last reference. A
 * trade's second leg finds its first here, and so need repeat neither.
 */
final class RecentProofs {
  /** A length, then UTF-8. Longer references are always spelt out. */
  private static final int REFERENCE_BYTES = 40;

  private final Slots hashes = new Slots(LineFormat.SLOTS);
  private final byte[] references = new byte[REFERENCE_BYTES * LineFormat.SLOTS];
  private final int[] checksums = new int[LineFormat.SLOTS];

  boolean has(HashLock hash) {
    return hashes.has(LineFormat.slotOf(hash), hash);
  }

  long touch(HashLock hash) {
    int slot = LineFormat.slotOf(hash);
    return hashes.touch(slot) + references[REFERENCE_BYTES * slot] + checksums[slot];
  }

  void add(HashLock hash) {
    int slot = LineFormat.slotOf(hash);
    hashes.set(slot, hash);
    references[REFERENCE_BYTES * slot] = 0;
    checksums[slot] = 0;
  }

  /** Notes the reference for a hash that it has, and returns whether that is no change. */
  boolean repeats(HashLock hash, byte[] reference) {
    int at = verifiedPlaceOf(hash);
    if (Arrays.equals(
        reference, 0, reference.length, references, at + 1, at + 1 + references[at])) {
      return true;
    }
    int length = reference.length < REFERENCE_BYTES ? reference.length : 0;
    references[at] = (byte) length;
    System.arraycopy(reference, 0, references, at + 1, length);
    checksums[LineFormat.slotOf(hash)] = checksumOf(reference, 0, length);
    return false;
  }

  private int verifiedPlaceOf(HashLock hash) {
    int slot = LineFormat.slotOf(hash);
    int at = REFERENCE_BYTES * slot;
    Damage.check(
        checksums[slot] == checksumOf(references, at + 1, references[at]), "a recent reference");
    return at;
  }

  private static int checksumOf(byte[] bytes, int from, int length) {
    return length == 0 ? 0 : length + Damage.checksum(bytes, from, length);
  }

  void write(ByteWriter out) {
    out.writeList(
        IntStream.range(0, LineFormat.SLOTS)
            .mapToObj(hashes::hash)
            .filter(Objects::nonNull)
            .toList(),
        (hash, to) -> {
          int at = verifiedPlaceOf(hash);
          hash.write(to);
          to.writeBytes(Arrays.copyOfRange(references, at + 1, at + 1 + references[at]));
        });
  }

  static RecentProofs read(ByteReader in) {
    RecentProofs proofs = new RecentProofs();
    for (int left = in.readCount(); left > 0; left--) {
      HashLock hash = HashLock.read(in);
      proofs.add(hash);
      var _ = proofs.repeats(hash, in.readBytes());
    }
    return proofs;
  }
}
