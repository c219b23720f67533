/**
 * Owns which operator speaks for which host, where each host is, the cards that change both, and
 * the TLS contexts that hold a peer to them.
 */
@NullMarked
package org.tidewater.server.trust;

import org.jspecify.annotations.NullMarked;
