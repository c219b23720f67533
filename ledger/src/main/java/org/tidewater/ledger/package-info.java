/** The deterministic state machine that every ledger runs. */
@NullMarked
package org.tidewater.ledger;

import org.jspecify.annotations.NullMarked;
