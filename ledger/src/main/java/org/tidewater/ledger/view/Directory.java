package org.tidewater.ledger.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;

/**
 * Whom a ledger can trade with by name.
 *
 * @param generation of its own newest card
 * @param oldestGeneration of the oldest of its own that it still uses
 * @param entries in the order in which they were added
 * @param institution the key for its own card, or null if its parent has not told it one
 */
public record Directory(
    int generation, int oldestGeneration, List<Entry> entries, @Nullable CardKey institution) {
  /** Of a ledger that has no institution's key. */
  public Directory(int generation, int oldestGeneration, List<Entry> entries) {
    this(generation, oldestGeneration, entries, null);
  }

  /** How the circuit to a counterparty stands. */
  public enum State {
    /** Neither side has needed it yet. */
    IDLE,
    /** The counterparty has not answered. It may not have this ledger's card. */
    CALLING,
    OPEN,
    REVOKED,
    /** Its card is one that 0.4.0 printed, which does not show whose it is. */
    NEEDS_NEW_CARD
  }

  /**
   * One counterparty.
   *
   * @param cards those that are trusted, the newest last
   * @param unacknowledged notes that it is not known to have
   */
  public record Entry(PartyName name, List<Card> cards, State state, int unacknowledged) {}
}
