/**
 * Where instructions wait while they are short, with nothing locked, and which of them a credit
 * wakes.
 */
@NullMarked
package org.tidewater.ledger.liquidity;

import org.jspecify.annotations.NullMarked;
