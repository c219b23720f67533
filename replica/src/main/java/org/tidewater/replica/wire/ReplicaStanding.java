package org.tidewater.replica.wire;

import org.tidewater.replica.log.Position;

/**
 * How far a replica has got.
 *
 * @param leader the leader that it knows of, or {@link Vote#NOBODY}
 * @param voting false while it has not made up for a disk that may be old
 */
public record ReplicaStanding(int term, Position last, int leader, boolean voting) {}
