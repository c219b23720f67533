/** Carries the depository's bulletins down the links to every ledger. */
@NullMarked
package org.tidewater.ledger.gazette;

import org.jspecify.annotations.NullMarked;
