package org.tidewater.cli.local;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.server.config.Address;

/** One machine's processes, of a network that was provisioned for several. */
public final class MachineProcesses implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int CONNECT_MILLIS = 1_000;

  private final Launcher launcher;
  private final List<NodeProcess> processes;

  public MachineProcesses(Path directory, String machine) throws IOException {
    NetworkFolder folder = new NetworkFolder(directory.toRealPath());
    launcher = new Launcher(folder);
    processes = NodeProcess.allOf(folder.readPlanOf(machine), folder, launcher);
  }

  public int count() {
    return processes.size();
  }

  /**
   * Starts those that are not running, and returns how many once all are listening. If one fails,
   * it stops those that it started.
   */
  public int start(Duration timeout) throws IOException, InterruptedException {
    List<NodeProcess> stopped = processes.stream().filter(each -> each.pid().isEmpty()).toList();
    for (NodeProcess process : stopped) {
      if (isListening(api(process))) {
        throw new IOException(process + " needs " + api(process) + ", which is in use");
      }
    }
    try {
      for (NodeProcess process : stopped) {
        process.start();
      }
      Instant end = Instant.now().plus(timeout);
      for (NodeProcess process : stopped) {
        awaitListening(process, end);
      }
    } catch (IOException | InterruptedException e) {
      stopped.forEach(NodeProcess::kill);
      throw e;
    }
    return stopped.size();
  }

  /** Kills those that are running, and returns how many once all are gone. */
  public int stop() {
    List<NodeProcess> running = processes.stream().filter(each -> each.pid().isPresent()).toList();
    NodeProcess.killAll(running);
    return running.size();
  }

  /** Leaves the processes running. */
  @Override
  public void close() throws IOException {
    launcher.close();
  }

  private static void awaitListening(NodeProcess process, Instant end)
      throws IOException, InterruptedException {
    while (!isListening(api(process))) {
      if (process.pid().isEmpty()) {
        throw new IOException(process + " ended by itself; see " + process.log());
      }
      if (Instant.now().isAfter(end)) {
        throw new IOException(
            process + " is not listening on " + api(process) + "; see " + process.log());
      }
      Thread.sleep(POLL);
    }
  }

  /** The port that it opens last. */
  private static Address api(NodeProcess process) {
    return process.plan().loops().getLast().api();
  }

  private static boolean isListening(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), CONNECT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
