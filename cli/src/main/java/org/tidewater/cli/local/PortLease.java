package org.tidewater.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.tidewater.server.config.Address;

/**
 * Loopback ports that no other rig will take, even while their process is down. A rig claims a
 * block by listening on its first port. All lie below the ports that a system hands out itself,
 * which may start as low as 16384.
 */
public final class PortLease implements Closeable {
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK = 64;
  private static final int BLOCKS = (16_384 - FIRST_PORT) / BLOCK;

  private final List<ServerSocket> claims = new ArrayList<>();
  private final Queue<Address> free = new ArrayDeque<>();

  public void take(int ports) throws IOException {
    List<Integer> blocks = new ArrayList<>(IntStream.range(0, BLOCKS).boxed().toList());
    Collections.shuffle(blocks);
    for (int block : blocks) {
      claim(FIRST_PORT + block * BLOCK);
      if (free.size() >= ports) {
        return;
      }
    }
    throw new IOException("this machine has not got " + ports + " free ports from " + FIRST_PORT);
  }

  public Address next() {
    return free.remove();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket claim : claims) {
      claim.close();
    }
  }

  /** A block with any port in use may belong to a network that {@code up} left running. */
  private void claim(int first) throws IOException {
    List<Address> ports =
        IntStream.range(1, BLOCK).mapToObj(i -> Address.loopback(first + i)).toList();
    ServerSocket claim = new ServerSocket();
    try {
      claim.bind(Address.loopback(first).resolve());
      for (Address port : ports) {
        try (ServerSocket probe = new ServerSocket()) {
          probe.bind(port.resolve());
        }
      }
      claims.add(claim);
      free.addAll(ports);
    } catch (BindException taken) {
      claim.close();
    }
  }
}
