/**
 * A keeper as a process: its connections, and its files on a real disk.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>A keeper's file, {@code data/LEDGER/NAME.records}.</b> Records, each after a head: its
 *       number (4), its length (4), its CRC-32C (4), and the CRC-32C of those three (4).
 *   <li><b>Its shared log, {@code data/ahead-N}.</b> The same records. Each has a ledger's name, a
 *       run's tag (8), the position before an entry, the committed index (8), the entry's term (4)
 *       and its sealed body. Since 0.6.0 the head's checksum is XORed with N, with its top bit set,
 *       because each file is written over an older one, which waits as {@code spare-ahead}.
 * </ul>
 */
@NullMarked
package org.tidewater.server.keeper;

import org.jspecify.annotations.NullMarked;
