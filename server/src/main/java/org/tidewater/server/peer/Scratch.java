package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The buffers that short packets pass through, shared by all of one thread's connections. A paced
 * replica wakes with cold caches, and then taking a pooled buffer costs more than the cipher does.
 * Nothing may stay in them once a read or a write is over.
 */
final class Scratch {
  /** A packet or a read of up to this size is short. */
  static final int SHORT_BYTES = 8 << 10;

  /** The longest TLS record, and then a short read's worth. */
  private static final int OPENED_BYTES = 32 << 10;

  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  final ByteBuffer received = ByteBuffer.allocateDirect(SHORT_BYTES);

  /** The same memory, for the channel to fill. */
  final ByteBuf receiver = Unpooled.wrappedBuffer(received);

  final ByteBuffer opened = ByteBuffer.allocateDirect(OPENED_BYTES);
  final ByteBuffer unsealed = ByteBuffer.allocateDirect(SHORT_BYTES);
  final ByteBuffer sealed = ByteBuffer.allocateDirect(OPENED_BYTES);

  private Scratch() {}

  static Scratch ofThisThread() {
    return OF_THREAD.get();
  }
}
