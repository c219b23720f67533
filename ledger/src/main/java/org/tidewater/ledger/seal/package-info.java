/** What a ledger leaves with its neighbours, under its own key, in case it loses its memory. */
@NullMarked
package org.tidewater.ledger.seal;

import org.jspecify.annotations.NullMarked;
