/** What the two sides of a trade have in common, and the proofs that a lock is the other's. */
@NullMarked
package org.tidewater.ledger.agreement;

import org.jspecify.annotations.NullMarked;
