/** A host's disk: one write-ahead log for all its replicas, their snapshots, and compaction. */
@NullMarked
package org.tidewater.replica.store;

import org.jspecify.annotations.NullMarked;
