/** Ledgers that break the protocol on their links. */
@NullMarked
package org.tidewater.simulator.cheat;

import org.jspecify.annotations.NullMarked;
