/** The timeout ladder: every time limit of the protocol, derived from a few margins. */
@NullMarked
package org.tidewater.protocol.ladder;

import org.jspecify.annotations.NullMarked;
