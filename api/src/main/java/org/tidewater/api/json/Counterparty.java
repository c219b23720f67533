package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A ledger whose card this one has added. A credential that has only a sub-tree sees nothing
 * unacknowledged, and none as calling or open. One that is revoked may share its name with another.
 *
 * @param card its newest, absent once all are revoked
 * @param unacknowledged how many notes to it have had no answer yet
 */
public record Counterparty(
    String name, @Nullable CounterpartyCard card, Counterparty.State state, int unacknowledged) {
  /** How far the two ledgers have got with each other. */
  public enum State {
    /** Nothing has had to be said yet. */
    IDLE,
    /** It has not answered, perhaps because it lacks this ledger's card. */
    CALLING,
    OPEN,
    REVOKED,
    /** Its card has no {@code institution:} alias. Nothing goes by name until it is added again. */
    NEEDS_NEW_CARD
  }

  /** All of a ledger's counterparties, by name. */
  public record Listing(List<Counterparty> counterparties) {}

  /**
   * Of its cards up to this generation.
   *
   * @param publicKey of one of its cards. With it, a copy that comes late cannot revoke another
   *     ledger that has been given the name since
   */
  public record Revocation(String name, Integer generation, @Nullable String publicKey) {
    public Revocation(String name, Integer generation) {
      this(name, generation, null);
    }
  }
}
