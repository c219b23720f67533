/** The running digest by which replicas tell that they have made the same books of one log. */
@NullMarked
package org.tidewater.ledger.digest;

import org.jspecify.annotations.NullMarked;
