package org.tidewater.cli.layout;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Card;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Certificates;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.KeeperSettings;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.config.OperatorConfig;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.PrivateFiles;
import org.tidewater.server.pki.Authority;
import org.tidewater.server.trust.PemFiles;

/** All that one keeper needs. It has no ledger's key, and no certificate of an operator's. */
public record KeeperFolder(Path path) {
  private static final String AUTHORITY = "trust/" + KeptBy.HOST + ".crt";

  /** The name that an operator's first keeper gets. */
  public static String nameFor(String operator) {
    return operator + "-keeper";
  }

  public String name() {
    return path.getFileName().toString();
  }

  public Path config() {
    return path.resolve(KeeperSettings.FILE);
  }

  public KeeperSettings settings() throws IOException {
    return KeeperSettings.read(config());
  }

  public boolean keepsOnly(String operator) throws IOException {
    return Files.exists(config()) && settings().operators().keySet().equals(Set.of(operator));
  }

  /** Takes it out of service, and keeps its files. */
  public void retire() throws IOException {
    Files.move(config(), retiredConfig());
  }

  void endRetirement() throws IOException {
    if (Files.exists(retiredConfig())) {
      Files.move(retiredConfig(), config());
    }
  }

  private Path retiredConfig() {
    return path.resolve(KeeperSettings.FILE + ".retired");
  }

  /**
   * Writes the keeper of these processes, whose folders must exist, and points them to it. If it is
   * cut short, it can be run again.
   *
   * @param served whole groups, in the order of their replicas
   * @param listenHost or null, to listen on the address's own name
   */
  public void place(
      NetworkFolder network, List<ProcessPlan> served, Address address, @Nullable String listenHost)
      throws IOException {
    if (!Files.exists(config())) {
      Folders.deleteIfExists(path.resolve("keeper.key"));
      PrivateFiles.createDirectories(path.resolve("trust"));
      KeeperSettings settings =
          new KeeperSettings(
              KeeperSettings.VERSION,
              address,
              listenHost == null ? address : Address.parse(listenHost + ":" + address.port()),
              AUTHORITY,
              "keeper.crt",
              "keeper.key",
              NetworkFolder.DATA,
              trust(network, served),
              replicasOf(served));
      drawIdentity(settings);
      Path replicas = network.node(served.getFirst()).resolve(NetworkFolder.JVM_OPTIONS);
      Files.write(
          path.resolve(NetworkFolder.JVM_OPTIONS),
          JvmOptions.keeperOf(
              Files.exists(replicas) ? Files.readAllLines(replicas) : List.of(),
              settings.ledgers().size()));
      Sync.tree(path);
      WholeFile.save(config(), ConfigFiles.toJson(settings));
    }
    point(network, served);
  }

  /** The authority signs this one certificate, and its key is not kept. */
  private void drawIdentity(KeeperSettings settings) throws IOException {
    Authority authority = new Authority(name());
    Files.writeString(path.resolve(AUTHORITY), authority.identity().certificatePem());
    authority
        .issue(List.of(settings.address().host()), 0, Authority.AUTHORITY_LIFE)
        .write(path.resolve(settings.certificate()), path.resolve(settings.privateKey()));
  }

  /** Copies each operator's first authority, and its own card, from one of its processes. */
  private Map<String, OperatorConfig> trust(NetworkFolder network, List<ProcessPlan> served)
      throws IOException {
    Map<String, OperatorConfig> operators = new TreeMap<>();
    List<Card> cards = new ArrayList<>();
    for (List<ProcessPlan> group :
        served.stream().collect(groupingBy(ProcessPlan::operator)).values()) {
      String name = group.getFirst().operator();
      Map<HostId, Address> hosts = new LinkedHashMap<>();
      group.forEach(each -> each.loops().forEach(loop -> hosts.put(loop.host(), loop.peer())));
      OperatorConfig trusted = NodeFolder.trusting(name, hosts);
      operators.put(name, trusted);
      Path node = network.node(group.getFirst());
      NodeConfig config = ConfigFiles.readNode(node.resolve(NetworkFolder.CONFIG));
      Files.copy(
          node.resolve(requireNonNull(config.operators().get(name)).authority()),
          path.resolve(trusted.authority()),
          StandardCopyOption.REPLACE_EXISTING);
      Cards.read(node.resolve(Cards.GIVEN)).stream()
          .filter(card -> card.operator().equals(name))
          .forEach(cards::add);
    }
    Files.writeString(path.resolve(Cards.GIVEN), Cards.toJson(cards));
    return operators;
  }

  private static Map<LedgerName, List<HostId>> replicasOf(List<ProcessPlan> served) {
    Map<LedgerName, List<HostId>> replicas = new TreeMap<>();
    for (ProcessPlan process : served) {
      for (LoopPlan loop : process.loops()) {
        loop.ledgers()
            .forEach(ledger ->
                replicas.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(loop.host()));
      }
    }
    return replicas;
  }

  private void point(NetworkFolder network, List<ProcessPlan> served) throws IOException {
    KeeperSettings settings = settings();
    String authority =
        Certificates.encode(PemFiles.read(path.resolve(settings.authority())).getFirst());
    for (ProcessPlan process : served) {
      KeptBy kept =
          new KeptBy(KeptBy.VERSION, name(), settings.address(), authority, process.ledgers());
      WholeFile.save(network.node(process).resolve(KeptBy.FILE), ConfigFiles.toJson(kept));
      new Spares(network).keep(process);
    }
  }
}
