/** An institution's counterparties: their cards and keys, and a sealed circuit to each. */
@NullMarked
package org.tidewater.ledger.pair;

import org.jspecify.annotations.NullMarked;
