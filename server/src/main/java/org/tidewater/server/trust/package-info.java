/**
 * Owns which operator speaks for which host, where each host is, the cards that change both, and
 * the TLS contexts that hold a peer to them.
 *
 * <p>The files in {@code known/}:
 *
 * <ul>
 *   <li>{@code founder}: an empty file that marks a process which {@code provision}, {@code up} or
 *       {@code join} made.
 *   <li>{@code has-run}: an empty file that marks one which has started before.
 *   <li>{@code HOST.marks}: a line of 128 bytes for each ledger, with its name, the term and index
 *       of its last request or outcome, and a CRC-32C of those.
 *   <li>{@code HOST.cards.json}: cards.
 *   <li>{@code HOST.names}: the names in the host's certificate, one a line.
 *   <li>{@code LEDGER.children/}: each request to join that was granted.
 *   <li>{@code LEDGER.tokens}: the last 8 bytes of the hash of each token that was issued.
 * </ul>
 */
@NullMarked
package org.tidewater.server.trust;

import org.jspecify.annotations.NullMarked;
