/** Open instructions and locks, as their clients see them. */
@NullMarked
package org.tidewater.ledger.listing;

import org.jspecify.annotations.NullMarked;
