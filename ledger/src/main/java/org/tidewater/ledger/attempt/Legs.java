package org.tidewater.ledger.attempt;

import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Tree;

/** What a party gives and gets. */
public interface Legs {
  /** A transfer has only one leg. */
  boolean has(Direction direction);

  Tree tree(Direction direction);
}
