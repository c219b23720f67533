package org.tidewater.ledger;

import org.junit.jupiter.api.Nested;
import org.tidewater.ledger.NamedDesks.WithOldCards;

/** Matching over a pair's own channel, as with a counterparty that runs 0.4.0. */
class OldCardsTest {
  @Nested
  class Matching extends MatchingTest implements WithOldCards {}

  @Nested
  class MatchedControls extends MatchedControlsTest implements WithOldCards {}

  @Nested
  class Namesake extends NamesakeTest implements WithOldCards {}

  @Nested
  class CheatingCounterparty extends CheatingCounterpartyTest implements WithOldCards {}
}
