/**
 * Wires together the parts that serve a ledger's own instructions, and orders their timers and
 * sections.
 */
@NullMarked
package org.tidewater.ledger.trade;

import org.jspecify.annotations.NullMarked;
