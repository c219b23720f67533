/** Settling a short trade in parts. See journal/parts.md, and model/parts.pml for its rules. */
@NullMarked
package org.tidewater.ledger.partial;

import org.jspecify.annotations.NullMarked;
