package org.tidewater.server.loop;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelException;
import java.util.concurrent.atomic.AtomicLong;
import org.tidewater.server.config.Heap;

/**
 * A bounded pool for connections' buffers. Only bytes that a socket has just given, or has yet to
 * take, are in direct memory. A connection that needs more than is left fails, and the process goes
 * on.
 */
public final class SocketBuffers extends PooledByteBufAllocator {
  // A third each, so that no client can cost a peer its connection. Files need the rest.
  public static final SocketBuffers OF_PEERS = new SocketBuffers((Heap.ownDirectMib() << 20) / 3);
  public static final SocketBuffers OF_CLIENTS = new SocketBuffers(OF_PEERS.mostBytes);

  private static final int PAGE_BYTES = 8 << 10;

  // A pool grows by so many doublings of a page. One read would fill a quarter of the smaller.
  private static final int ORDER = 6;
  private static final int ORDER_IF_SMALL = 5;

  private static final long BYTES_AN_ARENA = 64 << 20;

  /** An arena has one lock, so each loop of a process should get its own. */
  private static final int MOST_ARENAS = 32;

  private final long mostBytes;

  /** How much more may be taken before the pool is measured again, which locks every arena. */
  private final AtomicLong unmeasuredBytes = new AtomicLong();

  private SocketBuffers(long mostBytes) {
    // Threads keep no buffers, since those would count as in use.
    super(
        false,
        arenas(mostBytes),
        arenas(mostBytes),
        PAGE_BYTES,
        mostBytes < BYTES_AN_ARENA / 4 ? ORDER_IF_SMALL : ORDER,
        0,
        0,
        false);
    this.mostBytes = mostBytes;
  }

  private static int arenas(long mostBytes) {
    return Math.clamp(mostBytes / BYTES_AN_ARENA, 1, MOST_ARENAS);
  }

  @Override
  protected ByteBuf newDirectBuffer(int bytes, int maxCapacity) {
    if (unmeasuredBytes.addAndGet(-bytes) < 0) {
      requireRoom(bytes);
    }
    return super.newDirectBuffer(bytes, maxCapacity);
  }

  private void requireRoom(int bytes) {
    long roomBytes = mostBytes - metric().usedDirectMemory() - bytes;
    // A pool that is half empty need not grow.
    if (roomBytes < 0 && pinnedDirectMemory() + bytes > mostBytes / 2) {
      throw new ChannelException("connections have used up their part of the direct memory");
    }
    // A buffer may take more than was asked for, and may grow.
    unmeasuredBytes.set(Math.max(0, roomBytes / 4));
  }
}
