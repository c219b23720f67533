/**
 * The frames that hosts exchange, their encoding, and packing them by destination.
 *
 * <p>Layouts, in the notation of docs/reference/formats.md:
 *
 * <ul>
 *   <li><b>Packet.</b> version (1), then to the end: the receiving ledger's name, a flag and the
 *       sender's if it differs, the sender's replica number (1), and a frame as in {@code
 *       PacketCodec}. At most 8 MiB.
 * </ul>
 */
@NullMarked
package org.tidewater.replica.wire;

import org.jspecify.annotations.NullMarked;
