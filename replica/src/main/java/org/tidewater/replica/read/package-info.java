/** Fresh reads: a leader confirms that it leads, then asks up each tree what has been decided. */
@NullMarked
package org.tidewater.replica.read;

import org.jspecify.annotations.NullMarked;
