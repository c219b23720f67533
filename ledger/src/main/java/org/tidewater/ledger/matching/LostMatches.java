package org.tidewater.ledger.matching;

import java.util.BitSet;
import org.tidewater.ledger.matching.Listing.Owed;
import org.tidewater.ledger.pair.Counterparties;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.HashLock;

/**
 * What a rebuilt ledger learns of the matches that it has lost. In a new epoch each counterparty
 * repeats those that it has. To know when it has heard the last, the ledger confirms a ticket that
 * nobody has, since the denial waits behind them.
 */
public final class LostMatches {
  /** What a counterparty has said of one of this ledger's offers. */
  public enum Word {
    UNMATCHED,
    MATCHED,
    NOT_HEARD
  }

  private final Counterparties counterparties;
  private final Listings listings;
  private final Outgoing outgoing;
  private final Unanswered unanswered;
  private final BitSet asked = new BitSet();
  private final BitSet heard = new BitSet();

  LostMatches(
      Counterparties counterparties, Listings listings, Outgoing outgoing, Unanswered unanswered) {
    this.counterparties = counterparties;
    this.listings = listings;
    this.outgoing = outgoing;
    this.unanswered = unanswered;
  }

  public Word wordOf(int pair, HashLock offer) {
    if (unanswered.hasTakeOf(pair, offer) || listings.reservedFor(pair, offer) != null) {
      return Word.MATCHED;
    }
    return isAwaited(pair) && counterparties.get(pair).isLive() ? Word.NOT_HEARD : Word.UNMATCHED;
  }

  private boolean isAwaited(int pair) {
    return !heard.get(pair) && (asked.get(pair) || unanswered.mayLackMatches());
  }

  /** A pair whose card has been added again begins with no new epoch. */
  public void askIfInDoubt(int pair) {
    if (!asked.get(pair) && unanswered.mayLackMatches()) {
      ask(pair);
      outgoing.send(pair);
    }
  }

  private void ask(int pair) {
    asked.set(pair);
    outgoing.answerStray(pair, Note.NO_HASH, Owed.CONFIRM, 0);
  }

  void noteHeard(int pair) {
    heard.set(pair, asked.get(pair));
  }

  void restarted(int pair) {
    boolean isInDoubt = isAwaited(pair) || unanswered.mayLackMatches() || !unanswered.isEmpty();
    unanswered.outdate(pair);
    asked.clear(pair);
    heard.clear(pair);
    if (isInDoubt) {
      ask(pair);
    }
  }

  /** It may have matched under this hash in books that were lost, so no note of it is denied. */
  public void mayHaveOffered(long party, HashLock offer) {
    Listing own = listings.ofParty(party);
    listings.change(own, own.state(), offer);
    askIfInDoubt(own.pair());
  }

  /** A rebuild's new epoch ends its offer. A WITHDRAW would also deny any match that was lost. */
  public void forgetOffer(long party) {
    outgoing.setOffered(listings.ofParty(party), false);
  }

  Section section() {
    return Section.flat(
        "lost-matches",
        out -> out.writeBytes(asked.toByteArray()).writeBytes(heard.toByteArray()),
        in -> {
          asked.or(BitSet.valueOf(in.readBytes()));
          heard.or(BitSet.valueOf(in.readBytes()));
        });
  }
}
