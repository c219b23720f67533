package org.tidewater.cli.rig;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tidewater.server.config.Address;

/**
 * A loopback TCP proxy that can be cut. A cut wire passes nothing and says nothing, and what was
 * under way arrives late when it is mended, as on a real network. A reset loses that instead.
 */
final class Wire implements Closeable {
  private static final int BUFFER_BYTES = 16 << 10;

  private final Address target;
  private final ServerSocket listener;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private int cuts;
  private volatile Duration delay = Duration.ZERO;

  Wire(Address target) throws IOException {
    this.target = target;
    listener = new ServerSocket(0, 0, InetAddress.getByName(target.host()));
    Thread.startVirtualThread(this::accept);
  }

  Address address() {
    return new Address(target.host(), listener.getLocalPort());
  }

  /** From now on, bytes take between one and two times this long to cross. */
  void slow(Duration delay) {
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

  private void pump(Socket from, Socket to) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      to.setTcpNoDelay(true);
      for (int length = 0; length >= 0; length = from.getInputStream().read(buffer)) {
        if (delay.isPositive()) {
          Thread.sleep(delay);
        }
        awaitMended();
        to.getOutputStream().write(buffer, 0, length);
      }
      awaitMended();
    } catch (IOException | InterruptedException e) {
      // Either end may go at any time; the other learns of it just below.
    }
    hangUp(from);
    hangUp(to);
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
