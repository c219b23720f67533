package org.tidewater.server.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * The few connections whose input ends a loop's nap. Netty can wait only for all of them or for
 * none. Only for Linux, and for the thread that carries those connections.
 */
public final class Ears {
  /** Four peers, a keeper, and the replicas of two parents. */
  private static final int MOST = 15;

  // The C library's struct pollfd.
  private static final long SLOT_BYTES = 8;
  private static final long EVENTS_OFFSET = 4;
  private static final short READABLE = 1;

  @SuppressWarnings("restricted")
  private static final MethodHandle POLL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("poll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final MemorySegment slots = Arena.ofAuto().allocate(MOST * SLOT_BYTES, SLOT_BYTES);
  private long count;

  Ears() {}

  /** For the next nap only. */
  public void add(@Nullable Channel channel) {
    if (count < MOST && channel instanceof UnixChannel socket && socket.isOpen()) {
      slots.set(JAVA_INT, count * SLOT_BYTES, socket.fd().intValue());
      slots.set(JAVA_SHORT, count++ * SLOT_BYTES + EVENTS_OFFSET, READABLE);
    }
  }

  /** Returns after so long, or once one has input. A signal may end it early too. */
  void sleep(int millis) {
    try {
      var _ = (int) POLL.invokeExact(slots, count, millis);
    } catch (Throwable e) {
      Errors.escalate(e);
      throw new IllegalStateException("a call into the C library throws nothing", e);
    }
    count = 0;
  }
}
