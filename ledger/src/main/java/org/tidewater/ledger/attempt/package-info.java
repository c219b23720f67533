/** Playing the seller's or the buyer's part in one attempt (rules 4, 8, 9 and 14 to 17). */
@NullMarked
package org.tidewater.ledger.attempt;

import org.jspecify.annotations.NullMarked;
