/** Whether a ledger waits for its keeper: a leader's turns, and a referee's part in them. */
@NullMarked
package org.tidewater.replica.cover;

import org.jspecify.annotations.NullMarked;
