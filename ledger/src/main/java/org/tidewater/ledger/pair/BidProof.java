package org.tidewater.ledger.pair;

import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;

/**
 * The proof in a bid, and the tag that its seller is to answer with. Banks see the proof, so by
 * name the tag is what binds the shares to the pair. The rules are those of model/substitute.pml.
 */
public record BidProof(Proof proof, Tag sellersTag) {
  /** {@code key} is the pair's, from the buyer to the seller. */
  public static BidProof byName(Secret key, Attempt attempt) {
    return new Ciphers(new Hasher()).bidProof(key, attempt);
  }

  /** It binds nothing, but looks the same to each hop. */
  public static BidProof byTicket(Proof noise) {
    return new BidProof(noise, noise.asTag());
  }

  /**
   * The tag of the EXPECT that goes with a bid. Only the seller's makes it fit at the cash root.
   */
  public Tag ofExpect(Tag bid) {
    return bid.xor(proof.asTag()).xor(sellersTag);
  }
}
