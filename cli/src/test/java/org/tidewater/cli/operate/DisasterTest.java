package org.tidewater.cli.operate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.layout.Spares;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.PortLease;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.generate.Networks;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.Credential;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.disk.Folders;

/** The runbook for disasters, as written, on running processes and while two institutions trade. */
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class DisasterTest {
  private static final LedgerName DEPOSITORY = new LedgerName("meridian-csd");
  private static final LedgerName CASH_ROOT = new LedgerName("caldera-reserve");

  @TempDir static Path folder;
  private static LiveNetwork live;

  private Terminal terminal;
  private Trading trading;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live =
        LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT);
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
  }

  @BeforeEach
  void startTrading() throws IOException, InterruptedException {
    terminal = new Terminal(folder);
    trading = live.trade(ALDER, BIRCH);
    live.network().awaitCovered();
  }

  /** Each trade that a party was told of has both legs, and the books add up. */
  @AfterEach
  void noTradeIsLost() throws IOException, InterruptedException {
    try (Terminal _ = terminal;
        Trading _ = trading) {
      live.adoptProcesses();
      live.awaitWhole();
      trading.awaitMoreSettled();
      trading.finishAllowingRefusals();
    }
  }

  @Test
  void anInstitutionComesBackWithItsLastLocalChange() throws IOException {
    assertThat(live.fail("balances --ledger alder opened/last")).contains("unknown_account");
    live.succeed("open --ledger alder opened/last");
    wipe(ALDER);

    follow("Recover a ledger");

    live.succeed("balances --ledger alder opened/last");
    try (Stream<Path> files = Files.walk(keeperOf(ALDER).home())) {
      String key = LedgerKeys.read(keysFile()).of(ALDER).toHex();
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1))
            .as("%s", file)
            .doesNotContain("opened/last", LiveNetwork.ACCOUNT, Trading.REFERENCE, key);
      }
    }
  }

  @Test
  void aSpareTokenThatOnlyTheOperatorsFolderHasDoesNotComeBack() throws IOException {
    String spare = "a-spare-token-that-the-machines-had-withdrawn";
    for (NodeProcess process : live.network().processesOf(ALDER)) {
      Path file = process.home().resolve("credentials.json");
      List<Credential> all = new ArrayList<>(CredentialList.read(file).credentials());
      all.add(new Credential(ALDER, new ClientId("spare"), Rights.OPERATOR, Tokens.sha256(spare)));
      Files.writeString(file, ConfigFiles.toJson(new CredentialList(CredentialList.VERSION, all)));
      new Spares(live.network().folder()).keep(process.plan());
    }
    wipe(ALDER);

    assertThat(live.succeed("recover --ledger alder")).contains("the tokens of spare");

    ClientProfile own = live.network().folder().readProfile(ALDER);
    Path profile = folder.resolve("spare.json");
    new ClientProfile(own.ledger(), own.addresses(), own.caFile(), spare).write(profile);
    assertThat(CommandRun.of(List.of("condition", "--profile", profile.toString())).err())
        .contains("unauthenticated");
  }

  @Test
  void theDepositoryComesBack() throws IOException {
    wipe(DEPOSITORY);

    assertThat(live.succeed("recover --ledger " + DEPOSITORY)).contains("with nothing lost");
  }

  @Test
  void aRunningLedgerTakesANeighboursCardAndKeepsItsReplicas() throws IOException {
    wipe(ALDER);
    live.succeed("recover --ledger alder"); // That gives it a new card.
    Path card = live.network().folder().authorities().resolve("alder.card.json");

    assertThat(live.succeed("recover --ledger harbor-custody", "--neighbour-card", card.toString()))
        .contains("only get the cards", "with nothing lost")
        .doesNotContain("shuts the old machines out");
  }

  @Test
  void theCashRootComesBackOnTheOperatorsWord() throws IOException {
    wipe(CASH_ROOT);
    assertThat(live.fail("recover --ledger " + CASH_ROOT)).contains("--accept-local-loss");

    assertThat(follow("Recover the cash root")).contains("Going on with the recovery");

    // Its new epoch binds only its own clients, so the institutions' profiles trade on.
    assertThat(live.fail("next-step --ledger " + CASH_ROOT)).contains("clear-alarms");
    live.succeed("clear-alarms --ledger " + CASH_ROOT);
    for (LedgerName party : List.of(ALDER, BIRCH)) {
      assertThat(live.client(party).credentials().whoAmI().join().loss()).isNull();
    }
  }

  @Test
  void machinesThatStillRunAreShutOut() throws IOException, InterruptedException {
    LedgerName custodian = new LedgerName("harbor-custody");
    assertThat(live.fail("recover --ledger " + custodian)).contains("still answers");

    // A copy of the folder does not know of the processes, as on the operator's own machine.
    Path away = folder.resolve("away");
    terminal.type(
        "mkdir away; tar -C .tidewater --exclude data --exclude '*.pid' --exclude '*.log' -cf - . | tar -C away -xf -");
    List<NodeProcess> old = live.network().processesOf(custodian);
    try (PortLease ports = new PortLease()) {
      ports.take(6);
      List<String> hosts = new ArrayList<>();
      for (int replica = 0; replica < old.size(); replica++) {
        hosts.add(ports.next().toString());
        ports.next();
      }
      try {
        assertThat(
                live.succeed(
                    "recover --even-if-running --ledger " + custodian,
                    "--dir",
                    away.toString(),
                    "--hosts",
                    String.join(",", hosts)))
            .contains("with nothing lost");
        trading.awaitMoreSettled();
        LiveNetwork.await(
            "the old machines halt", () -> old.stream().allMatch(each -> each.pid().isEmpty()));
        assertThat(old.getFirst().log()).content().contains("another machine has replaced");
        LocalProcess.killAll(old);
      } finally {
        CommandRun.of(List.of("down", "--dir", away.toString()));
      }
    }
    terminal.type(
        "cp -a away/authorities away/clients away/network.json .tidewater/; cp -a away/nodes/harbor-custody-?.* .tidewater/nodes/; ./tidewater up");
    live.reach(custodian, live.network().folder().readProfile(custodian));
  }

  @Test
  void aWrongKeyOrADamagedRunLosesNothing() throws IOException {
    wipe(ALDER);
    String right = Files.readString(keysFile());
    Files.delete(keysFile());
    assertThat(live.fail("recover --ledger alder")).contains("lacks the key of alder");
    LedgerKeys.NONE.drawnFor(List.of(ALDER)).addTo(keysFile());
    assertThat(live.fail("recover --ledger alder")).contains("another copy", "keep the one");

    // Now every copy is wrong.
    terminal.type("find .tidewater -path '*alder*' -name ledger-keys.json -delete");
    assertThat(live.fail("recover --ledger alder")).contains("not sealed with this ledger's key");

    KeeperProcess keeper = keeperOf(ALDER);
    keeper.stop();
    Path runs = keeper.dataDirectory().resolve("alder");
    terminal.type("cp -a " + Terminal.quoted(runs) + " sound");
    for (Path file : Folders.filesIn(runs)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= bytes.length > 10_000 ? (byte) 1 : (byte) 0;
      Files.write(file, bytes);
    }
    Files.writeString(keysFile(), right);
    assertThat(live.fail("recover --ledger alder")).contains("Started", "run is damaged");

    live.adoptProcesses();
    keeperOf(ALDER).stop();
    terminal.type("cp -a sound/. " + Terminal.quoted(runs));
    assertThat(live.succeed("recover --ledger alder")).contains("with nothing lost");
  }

  @Test
  void aLedgerServesWithoutItsKeeperAndTakesANewOne() throws IOException, InterruptedException {
    keeperOf(ALDER).kill();
    trading.awaitMoreSettled();
    assertThat(terminal.type("./tidewater status"))
        .contains("UNCOVERED (the keeper does not answer)", "NOT RUNNING");
    assertThat(live.succeed("condition --ledger birch")).contains("UNCOVERED");
    assertThat(live.client(BIRCH).metrics().join())
        .contains("tidewater_covered{ledger=\"birch\"} 0");

    try (PortLease ports = new PortLease()) {
      ports.take(1);
      terminal.type("keeper=" + ports.next());
      follow("Bring a keeper back");
    }
    live.adoptProcesses();
    live.network().awaitCovered();
    assertThat(keeperOf(ALDER).ledgers()).containsExactly(ALDER);
    wipe(ALDER);
    follow("Recover a ledger");
  }

  @Test
  void aRecoveryThatNobodySawEndDoesNotPassForTheNext() throws IOException, InterruptedException {
    wipe(DEPOSITORY);
    live.succeed("recover --ledger " + DEPOSITORY);
    live.adoptProcesses();
    live.network().awaitCovered();
    // What the command leaves behind when its wait runs out.
    Files.write(
        live.network().folder().authorities().resolve(DEPOSITORY + ".recovering"),
        live.network().processesOf(DEPOSITORY).stream().map(NodeProcess::name).toList());

    assertThat(live.succeed("recover --even-if-running --ledger " + DEPOSITORY))
        .contains("shuts the old machines out", "with nothing lost");
  }

  @Test
  void machinesThatAreLostWhileTheKeeperIsBeingMovedComeBackFromTheFormerOne() throws IOException {
    Path config = live.network().processesOf(BIRCH).getFirst().home().resolve(NetworkFolder.CONFIG);
    String covering = requireNonNull(KeptBy.beside(config, List.of(BIRCH))).keeper();
    try (PortLease ports = new PortLease()) {
      ports.take(2);
      live.succeed("replace --ledger birch --keeper --host " + ports.next());
      live.succeed("replace --ledger birch --keeper --host " + ports.next());
      terminal.type("./tidewater up");
    }
    live.succeed("open --ledger birch opened/last");
    wipe(BIRCH);

    assertThat(live.fail("recover --ledger birch --accept-local-loss --funds 0 --rebuild"))
        .contains("--former-keeper", covering + " at ");
    assertThat(live.succeed("recover --ledger birch --even-if-running --former-keeper " + covering))
        .contains("with nothing lost");
    live.succeed("balances --ledger birch opened/last");
  }

  private static void wipe(LedgerName ledger) throws IOException {
    List<NodeProcess> lost = live.network().processesOf(ledger);
    LocalProcess.killAll(lost);
    for (NodeProcess process : lost) {
      NetworkFolder.deleteTree(process.home());
    }
  }

  private static Path keysFile() {
    return live.network().folder().ledgerKeysFile(ALDER.value());
  }

  /** Its own, if it has been given one, and else the whole network's. */
  private static KeeperProcess keeperOf(LedgerName ledger) {
    return live.network().keepers().stream()
        .filter(keeper -> keeper.ledgers().contains(ledger))
        .min(Comparator.comparingInt(keeper -> keeper.ledgers().size()))
        .orElseThrow();
  }

  private String follow(String heading) throws IOException {
    return terminal.follow(Manual.read("docs/operate/disaster.md").under(heading));
  }
}
