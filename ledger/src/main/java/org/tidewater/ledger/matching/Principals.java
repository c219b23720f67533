package org.tidewater.ledger.matching;

import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.pair.Counterparty;
import org.tidewater.ledger.seal.Mark;
import org.tidewater.protocol.value.HashLock;

/** This ledger's own instructions, each by its number, as matching deals with them. */
public interface Principals {
  /** What it leaves in the secret of a trade with this ticket. */
  Mark markOf(long party, HashLock ticket);

  /** An issuer puts both marks in its secret. Returns the hash of that. */
  HashLock bind(long party, Mark taker);

  /** An issuer may now try to settle under this hash, though its taker may have ended. */
  void paired(long party, HashLock hash, Match.Agreed agreed);

  /** Both sides are bound. */
  void matched(long party, HashLock hash, Match.Agreed agreed);

  /**
   * Its taker had ended, so it is to be offered again as it was instructed.
   *
   * @param mayHaveMatched whether that taker may have expired as matched
   */
  void unpaired(long party, boolean mayHaveMatched);

  void counterpartyCancels(long party);

  /** Nobody else has a say in its cancel any more. */
  void cancelled(long party);

  /** Whether an instruction here has used this hash, so that no other may settle under it. */
  boolean hasUsed(HashLock hash);

  /** Its other side has been offered, and so is not guessing. */
  void endGuess(long party);

  void holdAllWith(Counterparty counterparty);
}
