package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.operator.Cards;
import org.tidewater.api.operator.Peers;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.PortLease;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.trust.PemFiles;

/**
 * Follows the runbooks for joining, replacing and certificates, on running processes under load.
 */
@Timeout(600)
class MembershipTest {
  private static final LedgerName HARBOR = new LedgerName("harbor-custody");
  private static final LedgerName GRANITE = new LedgerName("granite-bank");
  private static final LedgerName CEDAR = new LedgerName("cedar");
  private static final PortLease PORTS = new PortLease();
  private static final List<Path> OTHER_FOLDERS = new ArrayList<>();

  @TempDir static Path folder;

  @SuppressWarnings("NullAway.Init")
  private static LiveNetwork live;

  @SuppressWarnings("NullAway.Init")
  private static Terminal terminal;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(home(), Networks.tiny(), Settings.DEFAULT);
    terminal = new Terminal(folder);
    PORTS.take(32);
  }

  @AfterAll
  static void stop() throws IOException {
    terminal.close();
    live.close();
    OTHER_FOLDERS.add(home());
    for (Path other : OTHER_FOLDERS) {
      if (new NetworkFolder(other).holdsNetwork()) {
        try (LocalNetwork network = LocalNetwork.open(other)) {
          network.stop();
        }
      }
    }
    PORTS.close();
  }

  @Test
  void anInstitutionItsFundAndABankJoinAndAParentThatWasAwayLearnsOfThem() throws Exception {
    List<NodeProcess> granite = live.network().processesOf(GRANITE);
    LedgerName fund = new LedgerName("cedar-growth");
    LedgerName bank = new LedgerName("slate-bank");
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      granite.get(2).kill();
      OTHER_FOLDERS.add(folder.resolve("cedar"));
      terminal.type("hosts=" + hosts());
      terminal.follow(Manual.read("docs/operate/join.md"));
      assertThat(Files.readString(folder.resolve("cedar/for-granite-bank.json")))
          .doesNotContain("harbor", "PRIVATE");
      include(new Member(CEDAR, LedgerKind.INSTITUTION, HARBOR, GRANITE));
      NetworkFolder.deleteTree(granite.get(2).dataDirectory());
      granite.get(2).start();
      join(new Member(fund, LedgerKind.INSTITUTION, CEDAR, CEDAR), CEDAR, folder.resolve("cedar"));
      join(new Member(bank, LedgerKind.BANK, null, GRANITE), GRANITE, home());
      trading.awaitMoreSettled();
      trading.finish();
    }
    live.fund(List.of(fund));
    await(
        "the replica that was away has caught up", () -> live.network().isCaughtUp(granite.get(2)));
    try (Trading trading = live.trade(fund, BIRCH)) {
      granite.get(0).kill();
      trading.awaitMoreSettled();
      assertThat(peers(GRANITE, 2).hosts())
          .extracting(Peers.Host::name)
          .contains("cedar-0", "slate-bank-2");
      granite.get(0).start();
      await("it is back", () -> live.network().isCaughtUp(granite.get(0)));
      trading.finish();
    }

    live.succeed(
        "admit --ledger granite-bank", folder.resolve("cedar/for-granite-bank.json").toString());
    assertThat(
            live.fail(
                "admit --ledger caldera-reserve",
                folder.resolve("cedar/for-granite-bank.json").toString()))
        .contains("made out to another ledger");
    Path twin = request("alder", "bank", GRANITE, home(), folder.resolve("twin"));
    assertThat(live.fail("admit --ledger granite-bank", twin.toString())).contains("name_taken");
  }

  @Test
  void aReplicaIsReplacedAndItsPredecessorStaysOutEvenOfAPeerThatLostItsDisk() throws Exception {
    List<NodeProcess> harbor = live.network().processesOf(HARBOR);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      harbor.get(2).kill();
      assertThat(live.fail("replace --ledger harbor-custody --replica 1 --host 127.0.0.1:9"))
          .contains("can lose settled trades");
      ClientProfile oldProfile = new NetworkFolder(home()).readProfile(HARBOR);
      int logged = log(harbor.get(2)).length();
      String address = host();
      terminal.type("host=" + address);
      terminal.follow(Manual.read("docs/operate/replace-replica.md").under("Replace"));
      live.reach(HARBOR, new NetworkFolder(home()).readProfile(HARBOR));
      await(
          "a neighbour has the address",
          () -> hostAt(ALDER, 1, "harbor-custody-2").address().equals(address));

      // The old process comes back, and a peer that knew of the change forgets everything.
      // On a machine of its own, it would not have the card that is in the operator's folder.
      Files.delete(harbor.get(2).home().resolve(Cards.GIVEN));
      harbor.get(2).start();
      harbor.get(0).kill();
      trading.awaitMoreSettled();
      NetworkFolder.deleteTree(harbor.get(0).dataDirectory());
      Files.delete(harbor.get(0).home().resolve(Cards.GIVEN));
      harbor.get(0).start();
      await("the peer has caught up", () -> live.network().isCaughtUp(harbor.get(0)));
      assertThat(hostAt(HARBOR, 0, "harbor-custody-2").address()).isEqualTo(address);
      await("the old one is refused", () -> log(harbor.get(1)).contains("refused a connection"));
      await(
          "the old one answers",
          () -> log(harbor.get(2)).substring(logged).contains("serves peers"));
      trading.awaitMoreSettled();
      assertThat(overPlainHttps(oldProfile, 2, "status", LedgerStatus.class).isCaughtUp())
          .isFalse();
      harbor.get(2).kill();
      trading.finish();
    }
  }

  @Test
  void certificatesAndTheAuthorityChangeWithNoRestartAndANeighbourThatWasDownFollows()
      throws Exception {
    NodeProcess away = live.network().processesOf(ALDER).get(1);
    ClientProfile profile = new NetworkFolder(home()).readProfile(HARBOR);
    Path oldAuthority = Files.copy(profile.caFile(), folder.resolve("old-authority.crt"));
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      away.kill();
      Manual runbook = Manual.read("docs/operate/certificates.md");
      terminal.follow(runbook.under("Renew"));
      terminal.follow(runbook.under("Revoke"));
      trading.awaitMoreSettled();
      terminal.follow(runbook.under("Change the authority"));
      assertThat(live.succeed("certificate list --ledger harbor-custody"))
          .contains("authorities: 1", "current, in use");

      // A client that still has only the old authority.
      live.reach(
          HARBOR,
          new ClientProfile(profile.ledger(), profile.addresses(), oldAuthority, profile.token()));
      int edition = hostAt(HARBOR, 0, "harbor-custody-0").edition();
      away.start();
      await("it has caught up", () -> live.network().isCaughtUp(away));
      await("it has the card", () -> hostAt(ALDER, 1, "harbor-custody-0").edition() == edition);
      trading.awaitMoreSettled();
      trading.finish();
    }
  }

  @Test
  void aRevokedProcessIsCutOffEverywhereAcrossRestartsUntilItIsRenewed() throws Exception {
    NodeProcess victim = live.network().processesOf(BIRCH).get(1);
    NodeProcess neighbour = live.network().processesOf(GRANITE).get(1);
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      String stolen = peers(BIRCH, 1).certificate();
      assertThat(live.fail("certificate revoke --ledger birch abc")).contains("--unlisted");
      assertThat(live.succeed("certificate revoke --ledger birch " + stolen))
          .contains("Only Tidewater's own clients hear");
      assertThat(live.fail("peers --timeout 2 --ledger birch --replica 1")).contains("revoked");
      await(
          "it is cut off",
          () ->
              peersOverPlainHttps(BIRCH, 1).hosts().stream().filter(Peers.Host::connected).count()
                  == 1);
      trading.awaitMoreSettled();

      await("a neighbour has heard", () -> hostAt(GRANITE, 1, "birch-1").edition() == 1);
      neighbour.kill();
      assertThat(Files.readString(neighbour.dataDirectory().resolve("granite-bank-1.cards.json")))
          .contains(stolen);
      int logged = log(neighbour).length();
      neighbour.start();
      await("it is back", () -> live.network().isCaughtUp(neighbour));
      await(
          "it refuses the process",
          () -> log(neighbour).substring(logged).contains("refused a connection"));
      assertThat(peersOverPlainHttps(BIRCH, 1).hosts())
          .filteredOn(host -> host.name().equals("granite-bank-1"))
          .singleElement()
          .matches(host -> !host.connected());

      Optional<Long> pid = victim.pid();
      live.succeed("certificate renew --ledger birch --replica 1 --days 30");
      await("it is let in again", () -> hostAt(BIRCH, 1, "granite-bank-1").connected());
      assertThat(victim.pid()).isEqualTo(pid);
      Instant expiry = peers(BIRCH, 1).certificateExpiry();
      assertThat(expiry).isBefore(Instant.now().plus(Duration.ofDays(31)));
      assertThat(expiryMetric(BIRCH, 1)).isEqualTo((double) expiry.getEpochSecond());
      trading.awaitMoreSettled();
      trading.finish();
    }
  }

  private static void join(Member member, LedgerName parent, Path parentsFolder) throws Exception {
    Path own = folder.resolve(member.name().value());
    OTHER_FOLDERS.add(own);
    Path request =
        request(member.name().value(), member.kind().label(), parent, parentsFolder, own);
    try (LocalNetwork network = LocalNetwork.open(own)) {
      network.start();
      live.succeed(
          "admit --ledger " + parent, "--dir", parentsFolder.toString(), request.toString());
      network.awaitReady(Duration.ofMinutes(2), _ -> {});
      network.detach();
    }
    include(member);
  }

  private static Path request(
      String name, String role, LedgerName parent, Path parentsFolder, Path own)
      throws IOException {
    Path introduction =
        Files.writeString(
            folder.resolve("introduction.json"),
            live.succeed("introduce --ledger " + parent, "--dir", parentsFolder.toString()));
    live.succeed(
        "join --host-cores 1 --name %s --role %s --hosts %s".formatted(name, role, hosts()),
        "--parent",
        introduction.toString(),
        "--dir",
        own.toString());
    return own.resolve("for-" + parent + ".json");
  }

  private static void include(Member member) throws IOException {
    LedgerName name = member.name();
    live.include(member, new NetworkFolder(folder.resolve(name.value())).readProfile(name));
  }

  private static Peers peers(LedgerName ledger, int replica) {
    return Json.MAPPER.readValue(
        live.succeed("peers --json --ledger " + ledger + " --replica " + replica), Peers.class);
  }

  /** The commands do not call a process whose certificate is revoked. */
  private static Peers peersOverPlainHttps(LedgerName ledger, int replica) {
    try {
      return overPlainHttps(
          new NetworkFolder(home()).readProfile(ledger), replica, "peers", Peers.class);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static <T> T overPlainHttps(
      ClientProfile profile, int replica, String path, Class<T> reply) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : PemFiles.read(profile.caFile())) {
        store.setCertificateEntry(authority.getSerialNumber().toString(), authority);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext tls = SSLContext.getInstance("TLSv1.3");
      tls.init(null, trust.getTrustManagers(), null);
      URI uri =
          URI.create(
              "https://%s/v1/ledgers/%s/%s"
                  .formatted(profile.addresses().get(replica), profile.ledger(), path));
      HttpRequest request =
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + profile.token()).build();
      try (HttpClient http = HttpClient.newBuilder().sslContext(tls).build()) {
        return Json.MAPPER.readValue(http.send(request, BodyHandlers.ofString()).body(), reply);
      }
    } catch (IOException | GeneralSecurityException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static Peers.Host hostAt(LedgerName ledger, int replica, String name) {
    return peers(ledger, replica).hosts().stream()
        .filter(host -> host.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static double expiryMetric(LedgerName ledger, int replica) throws IOException {
    ClientProfile profile = live.network().profile(ledger);
    String line =
        terminal.type(
            "curl -sS --cacert %s -H 'Authorization: Bearer %s' https://%s/v1/ledgers/%s/metrics | grep ^tidewater_certificate_expiry"
                .formatted(
                    Terminal.quoted(profile.caFile()),
                    profile.token(),
                    profile.addresses().get(replica),
                    ledger));
    return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
  }

  private static String log(NodeProcess process) {
    try {
      return Files.readString(process.log());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String hosts() {
    return host() + "," + host() + "," + host();
  }

  /** A leased port, whose next one is leased too. */
  private static String host() {
    Address first = PORTS.next();
    PORTS.next();
    return first.toString();
  }

  private static Path home() {
    return folder.resolve(NetworkFolder.DEFAULT);
  }
}
