package org.tidewater.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.cli.layout.Plan;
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
  private static final Path RESERVATIONS =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "tidewater-ports-" + System.getProperty("user.name"));

  private final List<ServerSocket> claims = new ArrayList<>();
  private final Queue<Address> free = new ArrayDeque<>();

  public void take(int ports) throws IOException {
    for (int first : blocksInOrder()) {
      claim(first);
      if (free.size() >= ports) {
        return;
      }
    }
    throw new IOException("this machine has not got " + ports + " free ports from " + FIRST_PORT);
  }

  /** Takes ports for a network that is not listening on all its own. */
  public List<Address> apartFrom(Plan plan, int ports) throws IOException {
    List<Address> used =
        plan.processes().stream()
            .flatMap(process -> process.loops().stream())
            .flatMap(loop -> Stream.of(loop.peer(), loop.api()))
            .toList();
    take(used.size() + ports);
    free.removeAll(used);
    return Stream.generate(this::next).limit(ports).toList();
  }

  public Address next() {
    return free.remove();
  }

  /**
   * While this folder exists, other rigs take these ports only when no others are left. So a
   * network that is down, with nobody to hold its lease, can come up again.
   */
  public void reserveFor(Path folder) {
    try {
      Files.createDirectories(RESERVATIONS);
      for (ServerSocket claim : claims) {
        Path link = reservation(claim.getLocalPort());
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, folder.toAbsolutePath());
      }
    } catch (IOException _) {
      // A reservation is only a hint, and the network runs without one.
    }
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket claim : claims) {
      claim.close();
    }
  }

  /** The first port of each block, in random order, with the reserved ones last. */
  private static List<Integer> blocksInOrder() {
    List<Integer> all =
        new ArrayList<>(IntStream.range(0, BLOCKS).mapToObj(i -> FIRST_PORT + i * BLOCK).toList());
    Collections.shuffle(all);
    List<Integer> reserved =
        all.stream().filter(first -> Files.exists(reservation(first))).toList();
    all.removeAll(reserved);
    all.addAll(reserved);
    return all;
  }

  private static Path reservation(int first) {
    return RESERVATIONS.resolve(Integer.toString(first));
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
