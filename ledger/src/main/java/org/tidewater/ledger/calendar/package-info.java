/** An instruction's hours, and the days on which it has failed. */
@NullMarked
package org.tidewater.ledger.calendar;

import org.jspecify.annotations.NullMarked;
