/** An instruction from its arrival to its outcome, and the order in which it meets each part. */
@NullMarked
package org.tidewater.ledger.lifecycle;

import org.jspecify.annotations.NullMarked;
