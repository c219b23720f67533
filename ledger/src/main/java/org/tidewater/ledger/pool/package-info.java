/**
 * Gathers instructions that each name one account into a block, before any of them is taken.
 * Nothing of a part leaves the ledger.
 */
@NullMarked
package org.tidewater.ledger.pool;

import org.jspecify.annotations.NullMarked;
