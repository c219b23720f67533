/**
 * An index on disk, from a key to the pages of a tape that may hold it. It is sorted runs of sealed
 * pages that depend only on the log, so snapshots, copies and backups carry it as they do history.
 */
@NullMarked
package org.tidewater.ledger.index;

import org.jspecify.annotations.NullMarked;
