/** Raft, noticing a silent leader, and the time that a majority agrees on. */
@NullMarked
package org.tidewater.replica.consensus;

import org.jspecify.annotations.NullMarked;
