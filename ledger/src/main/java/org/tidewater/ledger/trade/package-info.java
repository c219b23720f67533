/**
 * A ledger's own instructions: taking them in, and playing the seller's or the buyer's part (rules
 * 4, 8 and 9).
 */
@NullMarked
package org.tidewater.ledger.trade;

import org.jspecify.annotations.NullMarked;
