package org.tidewater.api.json;

import java.time.Instant;

/**
 * The latest loss that a ledger's operator has accepted.
 *
 * @param epoch what a desk's write must bear since. Do not take it up automatically: it is what
 *     keeps a request from before the loss from acting again
 * @param from with the next, the span in which changes that no neighbour saw are lost
 */
public record Loss(long epoch, Instant from, Instant until) {}
