/** What a change to an instrument does to open instructions. */
@NullMarked
package org.tidewater.ledger.instrument;

import org.jspecify.annotations.NullMarked;
