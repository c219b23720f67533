/** Clients' writes: from the replica that took them, to the leader, into the log and back. */
@NullMarked
package org.tidewater.replica.write;

import org.jspecify.annotations.NullMarked;
