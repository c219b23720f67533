/** Consensus, the write-ahead log, rejoin, links and reads. */
@NullMarked
package org.tidewater.replica;

import org.jspecify.annotations.NullMarked;
