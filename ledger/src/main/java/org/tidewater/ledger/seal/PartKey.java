package org.tidewater.ledger.seal;

import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Secret;

/**
 * What one side of a trade in parts gives the other, so that both can work out each part's secret.
 * That has the same {@link Mark}s as a whole trade's would, but with another offer for each part.
 * So a rebuilt ledger finds each part from its own request alone, through any release's SEEK.
 *
 * <p>An issuer's stem ends in a badge and in a few bits of its ticket, which link its parts. The
 * other 88 bits of the stem and the taker's version are new in each, so no hop can foresee a
 * secret.
 */
public record PartKey(long high, long low) {
  private static final byte OF_PARTS = 20;
  private static final byte OF_A_PART = 21;
  private static final int LINK_BITS = 24;
  private static final long LINK = (1L << LINK_BITS) - 1;
  private static final long BADGE = 0x9a27L << LINK_BITS;
  private static final long FRESH = -1L << (LINK_BITS + Short.SIZE);

  /** From all of an instruction's own secret, of which a claim that came late shows only half. */
  public static PartKey of(Secret own, Hasher hasher) {
    Secret mac = hasher.mac(own, OF_PARTS, new byte[0]);
    return new PartKey(mac.word0(), mac.word1());
  }

  /** The link of a trade with this ticket. A taker's own stems have 0 in its place. */
  public static int linkOf(HashLock ticket) {
    return (int) (ticket.word0() & LINK);
  }

  /** As {@link Mark#stem}, for the part with this number, from 0. */
  public Secret stem(int part, int link, Hasher hasher) {
    Secret mac = hasher.mac(new Secret(high, low, 0, 0), OF_A_PART, new byte[] {(byte) part});
    return new Secret(mac.word0(), (mac.word1() & FRESH) | BADGE | link, 0, 0);
  }

  /** The hash by which an instruction with this secret of its own seeks one of its parts. */
  public static HashLock offerOf(Secret own, boolean isIssuer, int part, Hasher hasher) {
    int link = isIssuer ? linkOf(hasher.hash(Mark.stem(own))) : 0;
    return hasher.hash(of(own, hasher).stem(part, link, hasher));
  }

  /** It is true of one in 65,536 other secrets too. */
  public static boolean mayBeOfAPart(Secret secret) {
    return (secret.word1() & ~FRESH & ~LINK) == BADGE;
  }

  /**
   * What stands for the ticket when a reference is {@linkplain Seals#hide hidden} in every part.
   */
  public static HashLock veil(int link) {
    return new HashLock(link, BADGE, 0, 0);
  }

  public static HashLock veilIn(Secret part) {
    return veil((int) (part.word1() & LINK));
  }
}
