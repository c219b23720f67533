package org.tidewater.cli.local;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.server.config.Address;

/** One machine's processes, of a network that was provisioned for several. */
public final class MachineProcesses implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int CONNECT_MILLIS = 1_000;

  private final Launcher launcher;
  private final List<NodeProcess> nodes;
  private final List<KeeperProcess> keepers;
  private final List<LocalProcess> processes = new ArrayList<>();

  public MachineProcesses(Path directory, String machine) throws IOException {
    this(
        directory,
        new NetworkFolder(directory).readPlanOf(machine),
        keeper -> keeper.lastAddress().host().equals(machine));
  }

  public static MachineProcesses ofNodes(NetworkFolder folder, List<ProcessPlan> nodes)
      throws IOException {
    return new MachineProcesses(folder.path(), new Plan(Plan.VERSION, nodes), _ -> false);
  }

  /** That keeper, if it has run in this folder, and otherwise nothing. */
  public static MachineProcesses ofKeeper(NetworkFolder folder, String name) throws IOException {
    return new MachineProcesses(
        folder.path(),
        new Plan(Plan.VERSION, List.of()),
        keeper -> keeper.name().equals(name) && keeper.hasRunHere());
  }

  private MachineProcesses(Path directory, Plan plan, Predicate<KeeperProcess> included)
      throws IOException {
    NetworkFolder folder = new NetworkFolder(directory.toRealPath());
    launcher = new Launcher(folder, plan);
    launcher.detach();
    nodes = NodeProcess.allOf(plan, folder, launcher);
    keepers = KeeperProcess.allOf(folder, launcher).stream().filter(included).toList();
    processes.addAll(keepers);
    processes.addAll(nodes);
  }

  public int count() {
    return processes.size();
  }

  /**
   * Starts those that are not running, and returns how many once all are listening. If one fails,
   * it throws, and the others run on.
   */
  public int start(Duration timeout) throws IOException {
    List<LocalProcess> stopped = processes.stream().filter(each -> each.pid().isEmpty()).toList();
    List<LocalProcess> started = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (LocalProcess process : stopped) {
      try {
        if (isListening(process.lastAddress())) {
          throw new IOException(process.lastAddress() + " is in use");
        }
        process.start();
        started.add(process);
      } catch (IOException e) {
        failures.add(process + " cannot start: " + e.getMessage());
      }
    }
    Instant end = Instant.now().plus(timeout);
    for (LocalProcess process : started) {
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

  /** Ends those that are running, and returns how many once all are gone. */
  public int stop() {
    long running = processes.stream().filter(each -> each.pid().isPresent()).count();
    LocalProcess.killAll(nodes);
    KeeperProcess.stopAll(keepers);
    return (int) running;
  }

  /** Leaves the processes running. */
  @Override
  public void close() throws IOException {
    launcher.close();
  }

  private static void awaitListening(LocalProcess process, Instant end) throws IOException {
    while (!isListening(process.lastAddress())) {
      if (process.pid().isEmpty()) {
        throw new IOException(process + " ended by itself; see " + process.log());
      }
      if (Instant.now().isAfter(end) || Thread.currentThread().isInterrupted()) {
        throw new IOException(
            process + " is not listening on " + process.lastAddress() + "; see " + process.log());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  public static boolean isListening(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), CONNECT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
