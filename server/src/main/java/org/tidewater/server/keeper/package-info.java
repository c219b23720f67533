/**
 * A keeper as a process: its connections, and its files on a real disk.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>A keeper's file, {@code data/LEDGER/NAME.records}.</b> Records, each after a head: its
 *       number (4), its length (4), its CRC-32C (4), and the CRC-32C of those three (4).
 * </ul>
 */
@NullMarked
package org.tidewater.server.keeper;

import org.jspecify.annotations.NullMarked;
