/**
 * Coming back with a disk that may be old or empty: sessions, the right to vote, copies, and
 * noticing that a whole ledger has gone back in time.
 */
@NullMarked
package org.tidewater.replica.rejoin;

import org.jspecify.annotations.NullMarked;
