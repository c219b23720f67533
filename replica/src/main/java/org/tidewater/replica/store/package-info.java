/**
 * A host's disk: one write-ahead log for all its replicas, their snapshots, and compaction.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Position.</b> term (4), index (8).
 *   <li><b>Run.</b> position before the first entry, count (4), then for each entry its term (4)
 *       and body ({@code bytes}).
 *   <li><b>Page of the log.</b> 4,076 bytes of a batch, padded with zeros; mark (8), the batch's
 *       length (4), the page's place in the batch (4), checksum (4). The mark is the segment's salt
 *       plus the page's number, so a reused file's old pages do not count. A blank page has length
 *       0.
 *   <li><b>Segment header.</b> The first page: {@code TWAL}, version (1), salt (8), the length of
 *       the segment before (8), checksum (4), the file's size (8).
 *   <li><b>Batch.</b> Records, over as many pages as they need.
 *   <li><b>Record.</b> The ledger's name, then {@code 1}, term (4) and vote (4); or {@code 2}, a
 *       committed index (8) and a run, which replaces any entries from its first on, and may be
 *       empty; or {@code 3} and whether the disk is doubted (1); or {@code 4}, the snapshot's
 *       position and the oldest segment that is needed (8); or {@code 5} and an agreed time (8); or
 *       {@code 6}, a count (4) and for each loss its kind (1) and term (4); or {@code 7} and the
 *       index of a snapshot that nothing has confirmed (8). A segment's first batch has {@code 1},
 *       {@code 3} and {@code 4} for every replica, and {@code 5} to {@code 7} for each that has
 *       saved one.
 *   <li><b>Manifest.</b> {@code TWMF}, version (1), the SHA-256 of the operator's first authority
 *       in hex, or nothing if that is not known yet; a count (4) and, for each ledger that was
 *       restored or upgraded onto the disk, its name, its position and whether it is doubted (1);
 *       checksum (4). The file's name ends in the newest segment's number.
 *   <li><b>Snapshot.</b> Blocks of length (4), running checksum (4) and content. The first holds
 *       {@code TWSN}, version (1), the ledger's name, a position, a count (4) and the last position
 *       of each earlier term; then come the ledger's chunks, and an empty block. Version 1, which
 *       is still read, counted the chunks in the first block instead.
 * </ul>
 */
@NullMarked
package org.tidewater.replica.store;

import org.jspecify.annotations.NullMarked;
