package org.tidewater.server.node;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.operator.Certificates;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.Switchover;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.KeeperConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerEntry;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.http.HttpApi;
import org.tidewater.server.loop.BackgroundThreads;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.LoggingObserver;
import org.tidewater.server.loop.SpareCores;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.loop.SystemRandomness;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.memory.MemoryWatch;
import org.tidewater.server.metrics.AlarmLog;
import org.tidewater.server.metrics.Metrics;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.PemFiles;

/** One host on its own loop, joined to the real ports and the API. */
final class RunningHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningHost.class);

  private final Clock clock = new SystemClock();
  private final LoopConfig config;
  private final HostConfig hostConfig;
  private final Marks marks;
  private final LedgerKeys keys;
  private final Standby standby;
  private final File dataFolder;
  private final int number;
  private final long descriptors;
  private final boolean hasSpareCores;
  private final EventLoop loop;
  private final BackgroundThreads background;
  private final Connections connections;
  private final Future<Host> recovery;

  /** The recovery, and later the beginning of the log. */
  private Future<Host> ready;

  /** Starts to recover on the loop's thread, so that a process's hosts recover side by side. */
  RunningHost(
      NodeFiles files,
      DataDirectory data,
      LoopConfig config,
      Arrival arrival,
      Standby standby,
      Consumer<Throwable> onHalt)
      throws IOException {
    this.standby = standby;
    this.config = config;
    number = files.config().loops().indexOf(config);
    descriptors = descriptorsForClients() / files.config().loops().size();
    HostId id = config.host();
    keys = files.keys();
    marks = new Marks(files.folder(), id);
    hostConfig =
        withKeeperAndStore(files.config().hostConfig(config), files)
            .ownedBy(owner(files))
            .withMarks(marks.read())
            .after(arrival)
            .withFirstStart(new Known(files.folder()).isFirstStart());
    Disk disk = data.watchedDisk(id);
    dataFolder = data.file(id.value()).toFile();
    hasSpareCores = hasSpareCores(files.config());
    loop =
        hasSpareCores
            ? EventLoop.withSocketThread(id.value(), clock, onHalt)
            : new EventLoop(id.value(), clock, onHalt);
    try {
      connections = new Connections(files, data, config, loop, onHalt);
    } catch (IOException e) {
      loop.close();
      throw e;
    }
    background = new BackgroundThreads(id + "-background", loop.executor(), hasSpareCores, onHalt);
    Ports ports =
        new Ports(
            clock,
            connections.network(),
            disk,
            new SystemRandomness(),
            background,
            new LoggingObserver(LOG, onHalt, standby::wake));
    recovery = loop.executor().submit(() -> Host.recover(hostConfig, ports));
    ready = recovery;
  }

  private static HostConfig withKeeperAndStore(HostConfig host, NodeFiles files) {
    List<ReplicaConfig> replicas = new ArrayList<>();
    for (ReplicaConfig bare : host.replicas()) {
      LedgerKey key = files.keys().of(bare.name());
      ReplicaConfig keyed =
          bare.bookmarkedWith(key.sealer(LedgerKey.Use.BOOKMARK, new SecureRandom()));
      ReplicaConfig kept =
          files.keeper() == null
              ? keyed
              : keyed.keptBy(
                  new KeeperConfig(
                      KeptBy.HOST, key.sealer(LedgerKey.Use.KEEP, new SecureRandom())));
      replicas.add(
          files.store() == null ? kept : kept.shippingTo(files.store().of(bare.name(), key)));
    }
    return new HostConfig(host.id(), replicas, host.tuning());
  }

  /** The operator's first authority never changes, and no other network has it. */
  private static String owner(NodeFiles files) throws IOException {
    NodeConfig node = files.config();
    String authority = requireNonNull(node.operators().get(node.operator())).authority();
    return Certificates.fingerprint(
        Certificates.encode(PemFiles.read(files.folder().resolve(authority)).getFirst()));
  }

  /** Every trade passes a root's loop, so a lone root is always taken to have them. */
  private static boolean hasSpareCores(NodeConfig node) {
    List<LedgerEntry> ledgers =
        node.loops().stream().flatMap(each -> each.ledgers().stream()).toList();
    return ledgers.size() == 1 && (ledgers.getFirst().role().isRoot() || SpareCores.areGranted());
  }

  Connections connections() {
    return connections;
  }

  private Host awaitRecovery() throws IOException {
    if (!ready.awaitUninterruptibly().isSuccess()) {
      Throwable cause = ready.cause();
      throw new IOException("cannot recover " + config.host() + ": " + cause, cause);
    }
    return recovery.getNow();
  }

  /** Waits for recovery, and adds up its ledgers' memory limits. It must come before serving. */
  long recoveredMemoryMib() throws IOException {
    return awaitRecovery().replicas().stream()
        .mapToLong(replica -> replica.inspect().limits().memoryMib())
        .sum();
  }

  /** Waits for recovery, and opens both ports. */
  void listen(CredentialList credentials) throws IOException {
    Host host = awaitRecovery();
    HttpApi api =
        loop.executor().submit(() -> api(host, credentials)).syncUninterruptibly().getNow();
    connections.network().onLost(host::lost);
    connections.network().onRefused(host::refused);
    open("peerListen", () -> connections.listen(config.peerListen(), host));
    NodeTls tls = connections.tls();
    Consumer<Channel> serveClient = channel -> api.configure(tls.secure(channel));
    open("apiListen", () -> loop.listen(config.apiListen(), serveClient));
  }

  /** Starts to write, on the loop's thread. */
  void begin() {
    Host host = recovery.getNow();
    ready =
        loop.executor()
            .submit(() -> {
              host.begin();
              marks.begin(host.replicas());
              return host;
            });
  }

  /** Waits for that, and runs the host. */
  void serve() throws IOException {
    Host host = awaitRecovery();
    for (Replica replica : host.replicas()) {
      MemoryBudget.OWN.add(replica.name(), () -> freshMemoryMib(replica));
    }
    AlarmLog alarms = new AlarmLog(host.replicas(), clock);
    MemoryWatch memory = new MemoryWatch(host.replicas(), clock, MemoryBudget.OWN);
    IntConsumer onAdvance = marks::note;
    boolean heeds = loop.canHeed() && host.replicas().size() == 1;
    if (heeds) {
      loop.heed(ears -> host.heed(peer -> ears.add(connections.network().from(peer))));
    }
    loop.drive(
        () -> {
          long dueMillis = host.turn();
          host.takeAdvanced(onAdvance);
          dueMillis = Math.min(dueMillis, memory.checkIfDue());
          alarms.checkIfDue();
          marks.keep();
          return Math.min(dueMillis, marks.sync(background, clock.monotonicMillis()));
        },
        () -> host.napUntilMillis(heeds));
    LOG.info(
        "{} serves peers on {} and clients on {}",
        config.host(),
        config.peerListen(),
        config.apiListen());
  }

  /** Any thread may call it. */
  private CompletableFuture<Integer> freshMemoryMib(Replica replica) {
    CompletableFuture<Integer> limit = new CompletableFuture<>();
    Consumer<Answer<Boolean>> done =
        answer -> {
          // A ledger that is withheld takes no raise, and may stay so for good.
          if (answer instanceof Answer.Failed<Boolean>(Failure why)
              && why != Failure.WITHHELD
              && why != Failure.PARENT_UNHEARD) {
            limit.completeExceptionally(new IOException(why.name()));
          } else {
            limit.complete(replica.inspect().limits().memoryMib());
          }
        };
    loop.post(() -> replica.readFresh(Set.of(), _ -> true, done));
    return limit;
  }

  <T> CompletableFuture<T> ask(Function<Switchover, T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(switchover()), loop.executor());
  }

  /** Any thread but the loop's may call it. */
  long loggedBytes() {
    return ask(_ -> recovery.getNow().stats().loggedBytes()).join();
  }

  void prepareSwitch() {
    loop.post(switchover()::prepare);
  }

  void abandonSwitch() {
    loop.post(switchover()::abandon);
  }

  /** Has every ledger that it leads stop, and says whether the next rules may have the disk. */
  CompletableFuture<Boolean> leave(long next) {
    return ask(switchover -> {
      switchover.follow(next);
      return switchover.isReady();
    });
  }

  /** For use on the loop, or once that has closed. */
  Switchover switchover() {
    return recovery.getNow().switchover();
  }

  private interface Port {
    void open() throws IOException;
  }

  private void open(String setting, Port port) throws IOException {
    try {
      port.open();
    } catch (IOException e) {
      throw new IOException(
          "loops[%d].%s: %s; stop what has that port, or name a free one at an address of this machine"
              .formatted(number, setting, e.getMessage()),
          e);
    }
  }

  private HttpApi api(Host host, CredentialList credentials) {
    Metrics metrics =
        new Metrics(
            host,
            connections.directory(),
            connections.network(),
            clock,
            dataFolder,
            connections.tls()::expiry);
    return new HttpApi(
        host.replicas(),
        credentials.credentials(),
        metrics::scrape,
        connections,
        keys::of,
        standby.seenFrom(host.switchover()),
        descriptors,
        hasSpareCores);
  }

  /** Clients get half, since a host halts if it cannot open a file. */
  private static long descriptorsForClients() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount() / 2
        : Long.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    hostConfig.replicas().forEach(replica -> MemoryBudget.OWN.remove(replica.name()));
    Host host = recovery.awaitUninterruptibly().getNow();
    loop.close();
    background.close();
    marks.close();
    if (host != null) {
      host.close();
    }
  }
}
