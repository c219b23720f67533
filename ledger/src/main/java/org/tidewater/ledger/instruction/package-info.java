/** The rows of a ledger's open instructions, their indexes and their timers. */
@NullMarked
package org.tidewater.ledger.instruction;

import org.jspecify.annotations.NullMarked;
