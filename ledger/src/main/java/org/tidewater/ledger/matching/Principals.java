package org.tidewater.ledger.matching;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Struck;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.ledger.seal.PartOffer;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.value.HashLock;

/** This ledger's own instructions, each by its slot, as matching deals with them. */
public interface Principals {
  /**
   * The slot of the one with this number, or {@link Rows#NONE}. It knows all that were restored.
   */
  int slotOf(long number);

  /** What it leaves in the secret of a trade with this ticket. */
  Mark markOf(int party, HashLock ticket);

  /** A taker has chosen its ticket, or an issuer has heard so. */
  void strike(int party, Struck struck);

  /** Unknown if its issuer can do without. */
  Struck struckToTell(int party, boolean hasTradeDate);

  /** An issuer puts both marks in its secret. Returns the hash of that. */
  HashLock bind(int party, Mark taker);

  /** An issuer may now try to settle under this hash, though its taker may have ended. */
  void paired(int party, HashLock hash, Match.Agreed agreed);

  /** Both sides are bound. */
  void matched(int party, HashLock hash, Match.Agreed agreed);

  /**
   * Its taker had ended, so it is to be offered again as it was instructed.
   *
   * @param mayHaveMatched whether that taker may have expired as matched
   */
  void unpaired(int party, boolean mayHaveMatched);

  void counterpartyCancels(int party);

  /** Null unless it has said that it will go on in parts. */
  @Nullable PartOffer partOffer(int party);

  /** The other side of a match has said so. */
  void counterpartySplits(int party, PartOffer offer);

  /** Nobody else has a say in its cancel any more. */
  void cancelled(int party);

  /** Whether an instruction here has used this hash, so that no other may settle under it. */
  boolean hasUsed(HashLock hash);

  /** Its other side has been offered, and so is not guessing. */
  void endGuess(int party);

  void holdAllWith(Counterparty counterparty);
}
