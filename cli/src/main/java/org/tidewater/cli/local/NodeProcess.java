package org.tidewater.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.protocol.value.LedgerName;

/** One process of a local network, through all its lives. Any thread may call it. */
public final class NodeProcess {
  /** What the process is doing. */
  public enum State {
    /** Never started, or killed on purpose. */
    STOPPED,
    RUNNING,
    PAUSED,
    /** It ended by itself; its log says why. */
    CRASHED
  }

  private static final Duration EXIT_WAIT = Duration.ofSeconds(5);

  private final ProcessPlan plan;
  private final Path home;
  private final Launcher launcher;
  private @Nullable ProcessHandle handle;
  private boolean isChild;
  private boolean paused;
  private Instant killedAt = Instant.EPOCH;
  private Duration cpuOfEarlierLives = Duration.ZERO;
  private Duration cpuOfThisLife = Duration.ZERO;

  /** Each process of the plan, found if an earlier command left it running. */
  static List<NodeProcess> allOf(Plan plan, NetworkFolder folder, Launcher launcher)
      throws IOException {
    Map<Path, ProcessHandle> handStarted = HandStarted.all();
    List<NodeProcess> processes = new ArrayList<>();
    for (ProcessPlan process : plan.processes()) {
      processes.add(new NodeProcess(process, folder.node(process), launcher, handStarted));
    }
    return processes;
  }

  /** Kills them at once, and returns when all are gone. */
  static void killAll(List<NodeProcess> processes) {
    processes.forEach(NodeProcess::sendKill);
    processes.forEach(NodeProcess::kill);
  }

  private NodeProcess(
      ProcessPlan plan, Path home, Launcher launcher, Map<Path, ProcessHandle> handStarted)
      throws IOException {
    this.plan = plan;
    this.home = home;
    this.launcher = launcher;
    // A full disk or a power cut can leave the file empty.
    String pid = Files.exists(pidFile()) ? Files.readString(pidFile(), ISO_8859_1).strip() : "";
    if (pid.matches("[0-9]{1,9}")) {
      handle = ProcessHandle.of(Long.parseLong(pid)).filter(this::runsThisNode).orElse(null);
    }
    if (handle == null) {
      handle = handStarted.get(config());
    }
  }

  public String name() {
    return plan.name();
  }

  public ProcessPlan plan() {
    return plan;
  }

  /** It holds replica number {@code plan().replica()} of each. */
  public List<LedgerName> ledgers() {
    return plan.ledgers();
  }

  /** Its keys, configuration, data and log. */
  public Path home() {
    return home;
  }

  /** May be deleted or replaced while the process is stopped. */
  public Path dataDirectory() {
    return home.resolve(NetworkFolder.DATA);
  }

  public Path log() {
    return home.resolve("node.log");
  }

  /** The end of its log. */
  public String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(log());
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
  }

  public synchronized Optional<Long> pid() {
    return living().map(ProcessHandle::pid);
  }

  public synchronized State state() {
    if (handle == null) {
      return State.STOPPED;
    }
    return living().isEmpty() ? State.CRASHED : paused ? State.PAUSED : State.RUNNING;
  }

  /** Starts or restarts it without waiting, unless it is already alive. */
  public synchronized void start() throws IOException {
    if (living().isEmpty()) {
      endLife();
      handle = launcher.launch(config(), log()).toHandle();
      isChild = true;
      Files.writeString(pidFile(), handle.pid() + "\n");
    }
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  public synchronized void kill() {
    sendKill();
    while (living().isPresent() || isStillExiting()) {
      LockSupport.parkNanos(2_000_000);
    }
    endLife();
  }

  public synchronized void pause() throws IOException {
    signal("-STOP");
    paused = true;
  }

  public synchronized void resume() throws IOException {
    signal("-CONT");
    paused = false;
  }

  /** In all its lives. A life that crashed counts up to the last time that this was called. */
  public synchronized Duration cpuTime() {
    sampleCpu();
    return cpuOfEarlierLives.plus(cpuOfThisLife);
  }

  @Override
  public String toString() {
    return name();
  }

  private synchronized void sendKill() {
    sampleCpu();
    if (living().filter(ProcessHandle::destroyForcibly).isPresent()) {
      killedAt = Instant.now();
    }
  }

  /**
   * A process loses its arguments before it lets go of its ports and its lock. The wait has an end
   * because in some containers nothing ever collects an orphan.
   */
  private boolean isStillExiting() {
    return handle != null && handle.isAlive() && Instant.now().isBefore(killedAt.plus(EXIT_WAIT));
  }

  private void sampleCpu() {
    cpuOfThisLife =
        living().flatMap(alive -> alive.info().totalCpuDuration()).orElse(cpuOfThisLife);
  }

  private void endLife() {
    cpuOfEarlierLives = cpuOfEarlierLives.plus(cpuOfThisLife);
    cpuOfThisLife = Duration.ZERO;
    handle = null;
    paused = false;
  }

  private void signal(String signal) throws IOException {
    Optional<Long> pid = pid();
    if (pid.isPresent()) {
      new ProcessBuilder("sh", "-c", "kill " + signal + " " + pid.get()).start().onExit().join();
    }
  }

  /** A dead process that nobody has collected still seems alive, but has no arguments. */
  private Optional<ProcessHandle> living() {
    return Optional.ofNullable(handle)
        .filter(known -> known.isAlive() && (isChild || runsThisNode(known)));
  }

  private boolean runsThisNode(ProcessHandle candidate) {
    return candidate.info().commandLine().filter(line -> line.endsWith(" " + config())).isPresent()
        || HandStarted.configOf(candidate).filter(config()::equals).isPresent();
  }

  private Path config() {
    return home.resolve(NetworkFolder.CONFIG);
  }

  private Path pidFile() {
    return home.resolve("node.pid");
  }
}
