/** Bounded, big-endian reading and writing of bytes, shared by every stored and sent format. */
@NullMarked
package org.tidewater.protocol.wire;

import org.jspecify.annotations.NullMarked;
