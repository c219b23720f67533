package org.tidewater.ledger.audit;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.stream.Gatherer;
import org.tidewater.protocol.wire.Sha256;

/**
 * An export's last block: the SHA-256 of every byte before it. The chain covers only the postings,
 * so this is what shows damage to the heading and to the last page's header. It has no key, and a
 * forger can make it again: only a {@link ChainHead} that was kept elsewhere catches that.
 */
final class Seal {
  private final MessageDigest sha256 = Sha256.newDigest();

  /** Passes blocks on as they are asked for, and then their seal. */
  static Gatherer<byte[], ?, byte[]> appended() {
    return Gatherer.<byte[], Seal, byte[]>ofSequential(
        Seal::new,
        (seal, block, out) -> {
          seal.add(block);
          return out.push(block);
        },
        (seal, out) -> out.push(seal.toBytes()));
  }

  void add(byte[] block) {
    sha256.update(ByteBuffer.allocate(Integer.BYTES).putInt(block.length).array());
    sha256.update(block);
  }

  /** Of the blocks added so far. It may be asked for once. */
  byte[] toBytes() {
    return sha256.digest();
  }
}
