/**
 * The network port: packets between hosts over mutual TLS.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Greeting.</b> Length (4), version (1), then as {@code bytes} the dialling host, the host
 *       that it means to reach, and a digest of their shared settings; its lowest and highest level
 *       (1 each).
 *   <li><b>Frame.</b> Length (4), then {@code 1} and a packet, or {@code 2} and a card, which is
 *       signed over {@code Edition.signedBytes}, or, between replicas, {@code 3} and a request to
 *       join that is in {@code known/} and not in the sender's books, or {@code 5} and each
 *       ledger's last Stop.
 *   <li><b>Back to the dialler.</b> {@code 0} for a receipt, or {@code 2}, a length (4) and a card.
 * </ul>
 */
@NullMarked
package org.tidewater.server.peer;

import org.jspecify.annotations.NullMarked;
