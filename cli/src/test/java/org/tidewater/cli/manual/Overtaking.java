package org.tidewater.cli.manual;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Runs one command in the middle of another, which is held up by a call that nobody answers. */
public final class Overtaking {
  private Overtaking() {}

  /**
   * The call fails once {@code fast} has ended, or has said that it waits. Returns when both have
   * ended, and fails the test unless {@code fast} succeeded.
   */
  public static void run(Terminal terminal, String slow, InetSocketAddress called, String fast)
      throws IOException {
    try (ServerSocket replica = new ServerSocket()) {
      replica.bind(called);
      terminal.type(slow + " &");
      try (Socket _ = replica.accept()) {
        start(terminal, fast);
      }
    }
    terminal.type("wait $! || { cat fast.out; false; }; wait");
  }

  /** Starts a command, and returns what it has printed when it ends or says that it waits. */
  public static String start(Terminal terminal, String command) throws IOException {
    return terminal.type(
        """
        %s >fast.out 2>&1 &
        while kill -0 $! && ! grep -q '^Waiting for another' fast.out; do sleep 0.1; done
        cat fast.out
        """
            .formatted(command));
  }
}
