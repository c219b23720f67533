/**
 * An index on disk, from a key to the pages of a tape that may hold it. It is sorted runs of sealed
 * pages that depend only on the log, so snapshots, copies and backups carry it as they do history.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Page of an index.</b> A page's header with no link, the number of entries (2), and from
 *       byte 64 the filter: blocks of seven words of bits and a checksum (8 each). Then the entries
 *       in order, each a key (6) and a tape's page (5), and at the end the CRC-32C.
 * </ul>
 */
@NullMarked
package org.tidewater.ledger.index;

import org.jspecify.annotations.NullMarked;
