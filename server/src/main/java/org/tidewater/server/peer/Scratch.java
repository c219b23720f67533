package org.tidewater.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The buffers that packets pass through, shared by all of one thread's connections. They stay in
 * the cache, where taking a pooled buffer costs more than the cipher does. Nothing may stay in them
 * once a read or a write is over.
 */
final class Scratch {
  /** About the most that one system call reads or writes. */
  static final int CALL_BYTES = 64 << 10;

  /** The most that one TLS record holds. */
  private static final int RECORD_BYTES = 16 << 10;

  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  final ByteBuffer received = ByteBuffer.allocateDirect(CALL_BYTES);

  /** The same memory, for the channel to fill. */
  final ByteBuf receiver = Unpooled.wrappedBuffer(received);

  final ByteBuffer opened = ByteBuffer.allocateDirect(CALL_BYTES + 2 * RECORD_BYTES);
  final ByteBuffer unsealed = ByteBuffer.allocateDirect(RECORD_BYTES);
  final ByteBuffer sealed = ByteBuffer.allocateDirect(CALL_BYTES + 2 * RECORD_BYTES);

  private Scratch() {}

  static Scratch ofThisThread() {
    return OF_THREAD.get();
  }
}
