/**
 * What the depository publishes for the whole network: its calendar, tolerances and instruments.
 */
@NullMarked
package org.tidewater.ledger.rulebook;

import org.jspecify.annotations.NullMarked;
