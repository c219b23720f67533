package org.tidewater.ledger.seal;

import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What each side of a trade that is matched by notes leaves in its secret. Neighbours keep that, so
 * a rebuilt ledger can tell whose each settlement is. To anybody else both marks are noise.
 *
 * <p>The secret's first half is the issuer's own, and the ticket is the hash of that half.
 *
 * @param version the first bits of the hash of its offer, which every amendment changes
 * @param reference its client and reference, as {@link Seals#hide} gives them
 */
public record Mark(long version, long reference) {
  public static final Mark NONE = new Mark(0, 0);

  /** Three fit in half a secret. */
  private static final int BITS = 42;

  private static final long FIELD = (1L << BITS) - 1;
  private static final int REST = Long.SIZE - BITS;
  private static final long SPARE = -1L << (2 * BITS - REST);

  public Mark {
    version &= FIELD;
    reference &= FIELD;
  }

  public static Mark of(HashLock offer, long reference) {
    return new Mark(offer.word0() >>> REST, reference);
  }

  /**
   * Its hash names an offer. It is the same for an issuer's own secret and the one that settles.
   */
  public static Secret stem(Secret secret) {
    return new Secret(secret.word0(), secret.word1(), 0, 0);
  }

  public static Secret settling(Secret issuersOwn, Mark issuer, Mark taker) {
    return new Secret(
        issuersOwn.word0(),
        issuersOwn.word1(),
        taker.version | (issuer.reference << BITS),
        taker.reference | ((issuer.reference >>> REST) << BITS) | (issuersOwn.word3() & SPARE));
  }

  public static Mark in(Secret settled, HashLock ticket, boolean ofIssuer) {
    return ofIssuer
        ? of(ticket, (settled.word2() >>> BITS) | ((settled.word3() >>> BITS) << REST))
        : new Mark(settled.word2(), settled.word3());
  }

  public void write(ByteWriter out) {
    out.writeLong(version).writeLong(reference);
  }

  public static Mark read(ByteReader in) {
    return new Mark(in.readLong(), in.readLong());
  }
}
