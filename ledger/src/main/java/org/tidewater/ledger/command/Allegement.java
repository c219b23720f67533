package org.tidewater.ledger.command;

import org.tidewater.protocol.value.PartyName;

/**
 * A counterparty's instruction that names this ledger, and that no instruction here has matched.
 *
 * @param id from 1, rising in the order of arrival
 * @param counterparty the name on its card
 * @param resemblesOwn in a listing: whether an unmatched instruction here may be its other side
 */
public record Allegement(
    long id, PartyName counterparty, MatchTerms terms, long receivedMillis, boolean resemblesOwn) {}
