package org.tidewater.ledger.command;

/**
 * What a desk must know of a trade or a transfer that has ended as lost, before it sends it anew.
 *
 * @param priority with {@code held}, as the books had it last
 * @param settledOtherwise in a look-up, whether its reference has settled with other terms
 */
public record AsLost(boolean held, int priority, boolean settledOtherwise) {}
