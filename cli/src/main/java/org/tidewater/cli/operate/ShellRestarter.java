package org.tidewater.cli.operate;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.tidewater.cli.local.Polling;

/** Restarts a replica by the operator's own command, which is told which in its environment. */
public record ShellRestarter(String command, Polling polling) implements RollingRestart.Restarter {
  @Override
  public void restart(int replica, String address) throws IOException {
    run(replica, address, Map.of(), "; the rest were left alone");
  }

  /** {@code aftermath} ends the message if it fails. */
  void run(int replica, String address, Map<String, String> more, String aftermath)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).inheritIO();
    builder.environment().put("REPLICA", Integer.toString(replica));
    builder.environment().put("HOST", address.replaceAll(":\\d+$|[\\[\\]]", ""));
    builder.environment().putAll(more);
    Process process = builder.start();
    try {
      polling.await(
          () -> process.isAlive() ? Optional.of("the command has not ended") : Optional.empty());
    } finally {
      process.destroy();
    }
    if (process.exitValue() != 0) {
      throw new IOException(
          "the command for replica %d exited with %d%s"
              .formatted(replica, process.exitValue(), aftermath));
    }
  }
}
