package org.tidewater.server.keeper;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.keeper.Keeper;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.KeeperSettings;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.ListenNames;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.server.loop.EventLoop;
import org.tidewater.server.loop.LoggingObserver;
import org.tidewater.server.loop.SystemClock;
import org.tidewater.server.peer.PeerNetwork;
import org.tidewater.server.trust.Directory;
import org.tidewater.server.trust.Known;
import org.tidewater.server.trust.NodeTls;
import org.tidewater.server.trust.Operator;
import org.tidewater.server.trust.Passes;

/** Everything that one keeper's configuration describes, running on one loop. */
public final class RunningKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunningKeeper.class);

  /** The share of the heap that may wait to be written. */
  private static final int UNWRITTEN_SHARE = 4;

  private final Known known;
  private final Consumer<Throwable> onHalt;
  private final DataDirectory data;
  private final DiskVault vault;
  private final EventLoop loop;
  private final PeerNetwork network;
  private final Keeper keeper;

  /**
   * Reads its files through, and returns once it is listening.
   *
   * @param onHalt told that the disk failed or an invariant broke; it should end the process
   */
  public static RunningKeeper start(Path configFile, Consumer<Throwable> onHalt)
      throws IOException {
    KeeperSettings settings = KeeperSettings.read(configFile);
    checkIsOwn(configFile.resolveSibling(settings.dataDirectory()), settings);
    ListenNames.check("listen", settings.listen(), settings.operators(), configFile);
    RunningKeeper running =
        new RunningKeeper(
            settings, requireNonNull(configFile.toAbsolutePath().getParent()), onHalt);
    try {
      running.network.listen(settings.listen(), running.keeper::receive);
    } catch (IOException e) {
      running.close();
      throw new IOException("listen: " + e.getMessage(), e);
    }
    LOG.info("serves on {}; ledgers kept: {}", settings.listen(), settings.ledgers().size());
    return running;
  }

  private RunningKeeper(KeeperSettings settings, Path home, Consumer<Throwable> onHalt)
      throws IOException {

    this.onHalt = onHalt;
    known = new Known(home);
    known.checkWritable();
    Directory directory = new Directory(settings, home, new Editions());
    directory.restore(Cards.read(known.cardsFile(KeptBy.HOST)));
    directory.restore(Cards.read(home.resolve(Cards.GIVEN)));
    NodeTls tls =
        new NodeTls(settings.certificate(), settings.privateKey(), KeptBy.HOST, home, directory);
    Path folder = home.resolve(settings.dataDirectory());

    data = DataDirectory.lock(folder);
    long mostUnwrittenBytes = Runtime.getRuntime().maxMemory() / UNWRITTEN_SHARE;

    Clock clock = new SystemClock();
    loop = new EventLoop("keeper", clock, onHalt);
    vault =
        new DiskVault(folder, settings.ledgers().keySet(), mostUnwrittenBytes, loop::post, onHalt);
    network =
        new PeerNetwork(
            KeptBy.HOST,
            directory,
            new Passes(directory, known, Map.of()),
            _ -> KeptBy.DIGEST,
            loop,
            tls);
    keeper =
        new Keeper(
            clock, network, vault, new LoggingObserver(LOG, onHalt), new Kept(settings.ledgers()));
  }

  private record Kept(Map<LedgerName, List<HostId>> hosts) implements Keeper.Replicas {
    @Override
    public boolean includes(HostId host, LedgerName ledger) {
      return hosts.getOrDefault(ledger, List.of()).contains(host);
    }

    @Override
    public @Nullable HostId hostOf(LedgerName ledger, int replica) {
      List<HostId> group = hosts.getOrDefault(ledger, List.of());
      return replica < group.size() ? group.get(replica) : null;
    }
  }

  /** Or it would start empty, and tell its ledgers that it holds nothing. */
  private static void checkIsOwn(Path folder, KeeperSettings settings) throws IOException {
    if (!Files.isDirectory(folder)) {
      return;
    }
    List<String> found;
    try (Stream<Path> inside = Files.list(folder)) {
      found =
          inside
              .filter(each -> Files.isDirectory(each) && !each.endsWith("lost+found"))
              .map(each -> each.getFileName().toString())
              .sorted()
              .toList();
    }
    if (!found.isEmpty()
        && settings.ledgers().keySet().stream().noneMatch(own -> found.contains(own.value()))) {
      throw new IOException(
          "dataDirectory: %s is another keeper's, with the runs of %s; give this one its own disk, or an empty one"
              .formatted(folder, found.getFirst()));
    }
  }

  /** Closes every run, and returns once all is durable. */
  @Override
  public void close() throws IOException {
    try (data;
        vault;
        loop) {
      loop.executor().submit(keeper::stop).syncUninterruptibly();
    }
  }

  /** A card that replaces a ledger's machines shuts the old ones out here too. */
  private final class Editions implements Directory.Listener {
    @Override
    public void save(List<Card> cards) {
      try {
        known.keep(KeptBy.HOST, cards);
      } catch (IOException e) {
        onHalt.accept(e);
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void changed(Operator operator, Set<HostId> replaced) {
      LOG.info("has edition {} of {}'s card", operator.card().number(), operator.name());
      network.review(operator);
    }
  }
}
