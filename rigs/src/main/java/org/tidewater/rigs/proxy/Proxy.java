package org.tidewater.rigs.proxy;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.tidewater.server.config.Address;

/**
 * A loopback TCP proxy that can be cut. A cut wire passes nothing and says nothing, and what was
 * under way arrives late when it is mended, as on a real network. A reset loses that instead.
 */
final class Proxy implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int CHUNKS_IN_FLIGHT = 128;

  /** Bytes on their way. None at all mark the end. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(byte[] bytes, long dueNanos) {}

  private final Address target;
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private int cuts;
  private volatile Duration delay = Duration.ZERO;
  private volatile Duration jitter = Duration.ZERO;

  Proxy(Address target) throws IOException {
    this.target = target;
    listener = new ServerSocket(0, 0, InetAddress.getByName(target.host()));
    Thread.startVirtualThread(this::accept);
  }

  Address address() {
    return new Address(target.host(), listener.getLocalPort());
  }

  /** From now on, bytes take this long to cross, and up to {@code jitter} more. */
  void slow(Duration delay, Duration jitter) {
    this.jitter = jitter;
    this.delay = delay;
  }

  /** Cuts add up, and each needs its own {@link #mend}. */
  synchronized void cut(boolean reset) {
    cuts++;
    if (reset) {
      sockets.forEach(this::hangUp);
    }
  }

  synchronized void mend() {
    cuts--;
    notifyAll();
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    sockets.forEach(this::hangUp);
    notifyAll();
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> connect(caller));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void connect(Socket caller) {
    Socket callee = new Socket();
    sockets.addAll(List.of(caller, callee));
    try {
      awaitMended();
      callee.connect(target.resolve());
      Thread.startVirtualThread(() -> pump(callee, caller));
      pump(caller, callee);
    } catch (IOException | InterruptedException e) {
      hangUp(caller);
      hangUp(callee);
    }
  }

  /** One thread reads while another waits, so that a delay does not also limit the rate. */
  private void pump(Socket from, Socket to) {
    BlockingQueue<Chunk> inFlight = new ArrayBlockingQueue<>(CHUNKS_IN_FLIGHT);
    Thread reader = Thread.startVirtualThread(() -> read(from, inFlight));
    try {
      to.setTcpNoDelay(true);
      Chunk chunk;
      do {
        chunk = inFlight.take();
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        awaitMended();
        to.getOutputStream().write(chunk.bytes());
      } while (chunk.bytes().length > 0);
    } catch (IOException | InterruptedException e) {
      // Either end may go at any time; the other learns of it just below.
    }
    reader.interrupt();
    hangUp(from);
    hangUp(to);
  }

  private void read(Socket from, BlockingQueue<Chunk> inFlight) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      int length;
      do {
        length = readOrEnd(from, buffer);
        long extraNanos = ThreadLocalRandom.current().nextLong(jitter.toNanos() + 1);
        long dueNanos = System.nanoTime() + delay.toNanos() + extraNanos;
        inFlight.put(new Chunk(Arrays.copyOf(buffer, length), dueNanos));
      } while (length > 0);
    } catch (InterruptedException e) {
      // The other end has gone.
    }
  }

  private static int readOrEnd(Socket from, byte[] buffer) {
    try {
      return Math.max(0, from.getInputStream().read(buffer));
    } catch (IOException e) {
      return 0;
    }
  }

  private synchronized void awaitMended() throws InterruptedException {
    while (cuts > 0 && !listener.isClosed()) {
      wait();
    }
  }

  private void hangUp(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
