package org.tidewater.cli.local;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.Serial;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.cli.layout.JvmOptions;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Provisioner;
import org.tidewater.cli.layout.Settings;
import org.tidewater.network.client.Clients;
import org.tidewater.network.funding.Funding;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TopologyFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.node.SelfWarming;

/**
 * A network of real processes on this machine's loopback. The processes that it starts end when it
 * is closed or this JVM ends, in whatever way, unless it is {@linkplain #detach detached}.
 */
public final class LocalNetwork implements AutoCloseable {
  /** A ledger will not be ready until its operator acts. */
  public static final class Halted extends IOException {
    @Serial private static final long serialVersionUID = 1;

    private Halted(LedgerName ledger) {
      super(
          ledger
              + " is halted, since every disk lacks work that it once held; run next-step --ledger "
              + ledger);
    }
  }

  /** For a whole network, or one machine's part of it. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);

  private final NetworkFolder folder;
  private volatile Plan plan;
  private final PortLease ports;
  private final Launcher launcher;
  private volatile List<NodeProcess> processes;
  private volatile Duration cpuOfReplaced = Duration.ZERO;
  private volatile List<KeeperProcess> keepers;
  private final Map<LedgerName, ClientProfile> profiles = new LinkedHashMap<>();
  private final Survey survey = new Survey(profiles);
  private volatile boolean owned;

  private LocalNetwork(NetworkFolder folder, PortLease ports) throws IOException {
    this.ports = ports;
    plan = folder.readPlan();
    // A process is recognised by the path in its arguments, so the path must have one spelling.
    this.folder = new NetworkFolder(folder.path().toRealPath());
    launcher = new Launcher(this.folder, plan);
    processes = NodeProcess.allOf(plan, this.folder, launcher);
    keepers = KeeperProcess.allOf(this.folder, launcher);
    for (LedgerName ledger : plan.ledgers().toList()) {
      profiles.put(ledger, folder.readProfile(ledger));
    }
  }

  /** Writes a new network into an empty or absent folder. It starts nothing. */
  public static LocalNetwork create(
      Path directory, Topology topology, Packing packing, Settings settings) throws IOException {
    boolean unpacked = packing.operators().size() == topology.members().size();
    return create(
        directory,
        topology,
        packing,
        settings,
        plan -> {
          JvmOptions jvm = JvmOptions.local(plan);
          return unpacked ? jvm::small : jvm::packed;
        });
  }

  /** The same, with JVM options of the caller's choosing. */
  public static LocalNetwork create(
      Path directory,
      Topology topology,
      Packing packing,
      Settings settings,
      Function<Plan, Function<ProcessPlan, List<String>>> jvmOptions)
      throws IOException {
    NetworkFolder folder = new NetworkFolder(directory);
    PortLease ports = new PortLease();
    try {
      int operators = packing.operators().size();
      int keepers = operators < topology.members().size() ? operators : 1;
      ports.take(packing.portsNeeded() + keepers);
      Plan plan = packing.plan((_, _) -> ports.next());
      new Provisioner(folder, topology, plan, settings, null)
          .write(
              jvmOptions.apply(plan),
              () -> {
                if (keepers == 1) {
                  KeeperPlacement.placeLocally(folder, plan, ports.next());
                } else {
                  KeeperPlacement.placeEachLocally(folder, plan, ports::next);
                }
              });
      ports.reserveFor(directory);
      return new LocalNetwork(folder, ports);
    } catch (IOException | RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /**
   * A network that was created earlier, running or not. Closing it stops nothing unless started.
   */
  public static LocalNetwork open(Path directory) throws IOException {
    return new LocalNetwork(new NetworkFolder(directory), new PortLease());
  }

  /** Starts each process that is not running, without waiting for it. */
  public void start() throws IOException {
    if (!owned && isDown()) {
      owned = true;
      Runtime.getRuntime().addShutdownHook(new Thread(this::stopIfOwned));
    }
    for (LocalProcess process : all()) {
      process.start();
    }
  }

  /**
   * Starts each process that is not running, and waits until all are {@linkplain #awaitReady
   * ready}. Fails at once if a ledger is {@link Halted}.
   */
  public void startAndAwait(Consumer<String> progress) throws IOException, InterruptedException {
    start();
    awaitReady(START_TIMEOUT, progress, /* endsAtHalt= */ true);
  }

  /**
   * Waits until each ledger has a leader and every replica has caught up. Fails at once if a
   * process has ended by itself.
   */
  public void awaitReady(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    awaitReady(timeout, progress, /* endsAtHalt= */ false);
  }

  private void awaitReady(Duration timeout, Consumer<String> progress, boolean endsAtHalt)
      throws IOException, InterruptedException {
    Instant end = Instant.now().plus(timeout);
    Instant nextReport = Instant.now().plus(PROGRESS_EVERY);
    List<LedgerName> waiting = new ArrayList<>(profiles.keySet());
    while (true) {
      checkNoneCrashed();
      Map<LedgerName, GroupStatus> groups = survey.ask(waiting);
      waiting.removeIf(ledger -> Objects.requireNonNull(groups.get(ledger)).isWhole());
      if (waiting.isEmpty()) {
        return;
      }
      for (LedgerName ledger : waiting) {
        if (endsAtHalt && requireNonNull(groups.get(ledger)).isHalted()) {
          throw new Halted(ledger);
        }
      }
      String state = profiles.size() - waiting.size() + " of " + profiles.size() + " ledgers ready";
      if (Instant.now().isAfter(end)) {
        throw new IOException(
            "only %s after %d s; for %s, see %s"
                .formatted(
                    state,
                    timeout.toSeconds(),
                    waiting.getFirst(),
                    processesOf(waiting.getFirst()).getFirst().log()));
      }
      if (Instant.now().isAfter(nextReport)) {
        progress.accept(state);
        nextReport = Instant.now().plus(PROGRESS_EVERY);
      }
      Thread.sleep(POLL);
    }
  }

  /** Waits until no process is still warming itself. */
  public void awaitWarm() throws IOException {
    new Polling(START_TIMEOUT, POLL)
        .await(() ->
            folder.configFiles(plan).stream()
                .map(SelfWarming::folderBeside)
                .filter(Files::exists)
                .findFirst()
                .map(scratch -> "a process is still warming up in " + scratch));
  }

  /** Waits until each ledger's keeper has all that it acknowledges. */
  public void awaitCovered() throws IOException {
    awaitCovered(profiles.keySet());
  }

  public void awaitCovered(Collection<LedgerName> ledgers) throws IOException {
    List<LedgerName> waiting = new ArrayList<>(ledgers);
    new Polling(START_TIMEOUT, POLL)
        .await(() -> {
          Map<LedgerName, GroupStatus> groups = survey.ask(waiting);
          waiting.removeIf(ledger ->
              requireNonNull(groups.get(ledger)).cover().filter(Cover::isCovered).isPresent());
          return waiting.stream()
              .findFirst()
              .map(ledger ->
                  ledger
                      + " is not covered by its keeper; see "
                      + processesOf(ledger).getFirst().log());
        });
  }

  /** Opens these accounts and fills them, by issuance at the roots and transfers down. */
  public void fund(List<Holding> holdings, Consumer<String> progress) throws IOException {
    try (Connector connector = new Connector(2);
        Clients clients = new Clients(ledger -> connector.client(profile(ledger)))) {
      new Funding(TopologyFile.read(folder.topologyFile()), clients, progress).fund(holdings);
    }
  }

  /** Throws, with the end of its log, if a process has ended by itself. */
  public void checkNoneCrashed() throws IOException {
    for (LocalProcess process : all()) {
      process.checkNotCrashed();
    }
  }

  public NetworkFolder folder() {
    return folder;
  }

  public Plan plan() {
    return plan;
  }

  /** Each ledger's profile, with operator's rights and addresses in the order of its replicas. */
  public Map<LedgerName, ClientProfile> profiles() {
    return Collections.unmodifiableMap(profiles);
  }

  public ClientProfile profile(LedgerName ledger) {
    return Objects.requireNonNull(profiles.get(ledger), ledger::value);
  }

  public List<NodeProcess> processes() {
    return Collections.unmodifiableList(processes);
  }

  public List<KeeperProcess> keepers() {
    return Collections.unmodifiableList(keepers);
  }

  /** The keepers, and then the nodes. */
  public List<LocalProcess> all() {
    return Stream.<LocalProcess>concat(keepers.stream(), processes.stream()).toList();
  }

  /** In the order of the ledger's replicas. */
  public List<NodeProcess> processesOf(LedgerName ledger) {
    return processes.stream().filter(process -> process.ledgers().contains(ledger)).toList();
  }

  public Survey survey() {
    return survey;
  }

  /** Asks the ledger's replicas, and waits up to three seconds for one that is paused. */
  public Optional<NodeProcess> leader(LedgerName ledger) {
    return Objects.requireNonNull(survey.ask(List.of(ledger)).get(ledger))
        .leader()
        .map(leader -> processesOf(ledger).get(leader.replica()));
  }

  /** Whether the process is running and every replica in it has caught up. */
  public boolean isCaughtUp(NodeProcess process) {
    return process.state() == LocalProcess.State.RUNNING
        && process.ledgers().stream()
            .map(ledger -> survey.ask(ledger, process.plan().replica()))
            .toList()
            .stream()
            .allMatch(answer -> answer.join().filter(LedgerStatus::isCaughtUp).isPresent());
  }

  /** Used by all nodes and keepers so far, including those that were killed. */
  public Duration cpuTime() {
    return all().stream().map(LocalProcess::cpuTime).reduce(cpuOfReplaced, Duration::plus);
  }

  /** Ends every process, whoever started it, and waits until all are gone. */
  public void stop() {
    LocalProcess.killAll(processes);
    KeeperProcess.stopAll(keepers);
  }

  /** Takes over the processes that a command has put in others' places, at the same addresses. */
  public synchronized void adoptSuccessors() throws IOException {
    plan = folder.readPlan();
    List<NodeProcess> now = new ArrayList<>(NodeProcess.allOf(plan, folder, launcher));
    for (int place = 0; place < now.size(); place++) {
      NodeProcess before = processes.get(place);
      if (before.plan().equals(now.get(place).plan())) {
        now.set(place, before);
      } else {
        cpuOfReplaced = cpuOfReplaced.plus(before.cpuTime());
        now.get(place).pid().flatMap(ProcessHandle::of).ifPresent(launcher::adopt);
      }
    }
    processes = now;
  }

  /** Takes over the keepers that a command has restarted. */
  public synchronized void adoptKeepers() throws IOException {
    List<KeeperProcess> now = new ArrayList<>(keepers);
    for (KeeperProcess found : KeeperProcess.allOf(folder, launcher)) {
      for (KeeperProcess before : keepers) {
        if (before.name().equals(found.name())
            && before.pid().isEmpty()
            && found.pid().isPresent()) {
          cpuOfReplaced = cpuOfReplaced.plus(before.cpuTime());
          found.pid().flatMap(ProcessHandle::of).ifPresent(launcher::adopt);
          now.set(now.indexOf(before), found);
        }
      }
    }
    keepers = now;
  }

  /** Pauses every process that holds one of the ledger's replicas. */
  public void pause(LedgerName ledger) throws IOException {
    for (NodeProcess process : processesOf(ledger)) {
      process.pause();
    }
  }

  public void resume(LedgerName ledger) throws IOException {
    for (NodeProcess process : processesOf(ledger)) {
      process.resume();
    }
  }

  /** Throws if this release cannot start the network's processes. Ask before killing one. */
  public void prepareToStart() throws IOException {
    launcher.requireThisRelease();
  }

  public boolean isDown() {
    return processes.stream().allMatch(process -> process.pid().isEmpty());
  }

  /** Leaves the processes running however this JVM ends, and those that it starts later too. */
  public void detach() {
    owned = false;
    launcher.detach();
  }

  @Override
  public void close() throws IOException {
    try (ports;
        launcher;
        survey) {
      stopIfOwned();
      owned = false;
    }
  }

  private void stopIfOwned() {
    if (owned) {
      stop();
    }
  }
}
