package org.tidewater.ledger.attempt;

import org.tidewater.ledger.agreement.AgreementRow;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;

/** One side of one trade or transfer: all that its attempts know of its instruction. */
public interface Party extends AgreementRow, AttemptRow, Legs {
  long number();

  Scope scope();

  Deadline deadline();

  /** All that leaves the ledger about one of its legs. */
  Terms terms(Direction direction);

  /** Whether it may lock or claim, funds aside. */
  boolean isWilling();

  /** Whether its attempts are to be {@linkplain #isDecoy decoys}. */
  boolean isShadowed();

  /** Whether its client has its outcome. */
  boolean isFinished();
}
