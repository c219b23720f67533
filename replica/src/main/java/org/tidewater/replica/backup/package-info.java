/**
 * A whole ledger as one stream, and that stream as a new replica's disk.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Backup.</b> {@code TWBK}, version (1), then blocks as in a snapshot, whose checksum
 *       starts with the version: the ledger's name, a position and the log's clock (8); from
 *       version 3, the SHA-256 of the founding authority ({@code bytes}, in hexadecimal) and a
 *       count (4), and that many cards as JSON; the chunks and an empty block; then each page of
 *       history that they name.
 *   <li><b>Encrypted backup, as {@code backup} saves it.</b> {@code TWBS}, version (1), then such
 *       blocks. The first is in clear: the ledger's name, position and clock, the founding
 *       authority's SHA-256, and the key's id (8). Each later one is a sealed piece of up to 64 KiB
 *       of a backup, and a sealed empty piece ends them. A piece's context is the first block, or
 *       the first 40 bytes of the piece before.
 *   <li><b>Sealed bytes.</b> Salt (16), count (8), then AES-256-GCM's output, whose nonce is the 12
 *       bytes before it. The key is HKDF-SHA256 of the ledger key, that salt, and {@code backup} or
 *       {@code keep}.
 * </ul>
 */
@NullMarked
package org.tidewater.replica.backup;

import org.jspecify.annotations.NullMarked;
