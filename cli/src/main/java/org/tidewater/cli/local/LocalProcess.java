package org.tidewater.cli.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.server.config.Address;

/** One process of a local network, through all its lives. Any thread may call it. */
public abstract sealed class LocalProcess permits NodeProcess, KeeperProcess {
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

  private final Path config;
  private final String kind;
  private final Class<?> main;
  private final Path home;
  private final Launcher launcher;
  private @Nullable ProcessHandle handle;
  private boolean isChild;
  private boolean paused;
  private Instant killedAt = Instant.EPOCH;
  private Duration cpuOfEarlierLives = Duration.ZERO;
  private Duration cpuOfThisLife = Duration.ZERO;

  /** Kills them at once, and returns when all are gone. */
  public static void killAll(List<? extends LocalProcess> processes) {
    processes.forEach(LocalProcess::sendKill);
    processes.forEach(LocalProcess::kill);
  }

  /** {@code kind} names its log and its pid file. */
  LocalProcess(
      Path config,
      String kind,
      Class<?> main,
      Launcher launcher,
      Map<Path, ProcessHandle> handStarted)
      throws IOException {
    this.config = config;
    this.kind = kind;
    this.main = main;
    home = requireNonNull(config.getParent());
    this.launcher = launcher;
    // A full disk or a power cut can leave the file empty.
    String pid = Files.exists(pidFile()) ? Files.readString(pidFile(), ISO_8859_1).strip() : "";
    if (pid.matches("[0-9]{1,9}")) {
      handle = ProcessHandle.of(Long.parseLong(pid)).filter(this::runsThisNode).orElse(null);
    }
    if (handle == null) {
      handle = handStarted.get(config);
    }
  }

  public String name() {
    return home.getFileName().toString();
  }

  /** The port that it opens last. */
  public abstract Address lastAddress();

  /** Its keys, configuration, data and log. */
  public Path home() {
    return home;
  }

  /** May be deleted or replaced while the process is stopped. */
  public Path dataDirectory() {
    return home.resolve(NetworkFolder.DATA);
  }

  public Path log() {
    return home.resolve(kind + ".log");
  }

  /** The end of its log. */
  public String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(log());
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
  }

  /** Throws, with the end of its log, if it has ended by itself. */
  public void checkNotCrashed() throws IOException {
    if (state() == State.CRASHED) {
      throw new IOException(this + " ended by itself. " + log() + " ends:\n" + lastWords());
    }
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
      if (!Files.exists(config)) {
        throw new IOException(
            config + " is missing; if its machine was lost, see docs/operate/disaster.md");
      }
      endLife();
      handle = launcher.launch(main, config, log()).toHandle();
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

  /** Sends SIGTERM, and does not wait. */
  synchronized void askToEnd() {
    sampleCpu();
    if (living().filter(ProcessHandle::destroy).isPresent()) {
      killedAt = Instant.now();
    }
    if (paused) {
      sendKill();
    }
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
    return candidate.info().commandLine().filter(line -> line.endsWith(" " + config)).isPresent()
        || HandStarted.configOf(candidate).filter(config::equals).isPresent();
  }

  private Path pidFile() {
    return home.resolve(kind + ".pid");
  }
}
