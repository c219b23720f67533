/**
 * What the deciding ledger does: matches locks to EXPECTs, opens attempts and fixes outcomes (rules
 * 1, 2, 3, 5 and 10).
 */
@NullMarked
package org.tidewater.ledger.match;

import org.jspecify.annotations.NullMarked;
