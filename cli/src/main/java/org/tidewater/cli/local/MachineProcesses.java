package org.tidewater.cli.local;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.server.config.Address;

/** One machine's processes, of a network that was provisioned for several. */
public final class MachineProcesses implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int CONNECT_MILLIS = 1_000;

  private final Launcher launcher;
  private final List<NodeProcess> processes;

  public MachineProcesses(Path directory, String machine) throws IOException {
    NetworkFolder folder = new NetworkFolder(directory.toRealPath());
    Plan plan = folder.readPlanOf(machine);
    launcher = new Launcher(folder, plan);
    launcher.detach();
    processes = NodeProcess.allOf(plan, folder, launcher);
  }

  public int count() {
    return processes.size();
  }

  /**
   * Starts those that are not running, and returns how many once all are listening. If one fails,
   * it throws, and the others run on.
   */
  public int start(Duration timeout) throws IOException, InterruptedException {
    List<NodeProcess> stopped = processes.stream().filter(each -> each.pid().isEmpty()).toList();
    List<NodeProcess> started = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (NodeProcess process : stopped) {
      try {
        if (isListening(api(process))) {
          throw new IOException(api(process) + " is in use");
        }
        process.start();
        started.add(process);
      } catch (IOException e) {
        failures.add(process + " cannot start: " + e.getMessage());
      }
    }
    Instant end = Instant.now().plus(timeout);
    for (NodeProcess process : started) {
      try {
        awaitListening(process, end);
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(
          "%s. The other %d processes are running"
              .formatted(String.join(". ", failures), count() - failures.size()));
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
