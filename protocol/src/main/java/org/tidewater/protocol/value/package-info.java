/**
 * The values that ledgers exchange. A constructor refuses what is out of range, in words fit for a
 * user.
 */
@NullMarked
package org.tidewater.protocol.value;

import org.jspecify.annotations.NullMarked;
