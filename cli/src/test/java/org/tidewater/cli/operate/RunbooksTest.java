package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;

/** An operator's runbooks, as written, on running processes and while two institutions trade. */
@Timeout(RunbooksTest.TIMEOUT_SECONDS)
@SuppressWarnings("NullAway.Init")
class RunbooksTest {
  static final int TIMEOUT_SECONDS = 300;

  /** A ledger is down while a dozen JVMs start, so the trades that wait must outlast the test. */
  private static final String OUTAGE = "outage";

  private static final LedgerName CUSTODIAN = new LedgerName("harbor-custody");
  private static final Pattern LEADS = Pattern.compile("(?m)^tidewater_replica_leader\\S* 1");
  private static final Pattern METRIC = Pattern.compile("tidewater_\\w+");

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
  void startTrading(TestInfo test) throws IOException, InterruptedException {
    terminal = new Terminal(folder);
    trading =
        test.getTags().contains(OUTAGE)
            ? live.trade(ALDER, BIRCH, Duration.ofSeconds(TIMEOUT_SECONDS))
            : live.trade(ALDER, BIRCH);
  }

  @AfterEach
  void noTradeIsLost() throws IOException, InterruptedException {
    try (Terminal _ = terminal;
        Trading _ = trading) {
      live.adoptProcesses();
      live.awaitWhole();
      trading.awaitMoreSettled();
      trading.finish();
    }
  }

  @Test
  void handOver() throws IOException, InterruptedException {
    live.succeed("hand-over --ledger alder --to 0");
    follow("restart", "Hand over leadership");
    assertThat(live.network().leader(ALDER)).contains(replicas(ALDER).get(1));
    for (int replica = 0; replica < 3; replica++) {
      live.succeed("hand-over --ledger caldera-reserve --to " + replica);
      trading.awaitMoreSettled();
    }
    assertThat(live.succeed("hand-over --ledger caldera-reserve")).doesNotContain("2");
    assertThat(live.fail("hand-over --ledger alder --to 3")).contains("from 0 to 2");
  }

  @Test
  void restartOnALocalNetwork() throws IOException {
    List<Optional<Long>> before = pids(ALDER);
    follow("restart", "Restart in turn");
    live.adoptProcesses();
    assertThat(pids(ALDER)).allMatch(Optional::isPresent).doesNotContainAnyElementsOf(before);
  }

  @Test
  void restartByASupervisor() throws IOException, InterruptedException {
    String restart = "restart --ledger harbor-custody";
    assertThat(live.fail(restart + " --with", "exit 7")).contains("exited with 7");
    assertThat(live.fail(restart + " --wait 2 --with true")).contains("was not restarted");

    List<Optional<Long>> before = pids(CUSTODIAN);
    Path asked = folder.resolve("asked");
    try (JobGroup supervisor = new JobGroup()) {
      supervisor.start(() -> supervise(asked));
      live.succeed(restart + " --with", "echo $HOST $REPLICA >> " + Terminal.quoted(asked));
      supervisor.finish();
    }
    assertThat(pids(CUSTODIAN)).doesNotContainAnyElementsOf(before);
  }

  /** Restarts each replica that the file asks for, and checks that this is a safe moment. */
  private static void supervise(Path asked) throws IOException, InterruptedException {
    List<NodeProcess> replicas = replicas(CUSTODIAN);
    for (int turn = 1; turn <= replicas.size(); turn++) {
      while (!Files.exists(asked) || Files.readAllLines(asked).size() < turn) {
        Thread.sleep(10);
      }
      String line = Files.readAllLines(asked).getLast();
      NodeProcess replica = replicas.get(Integer.parseInt(line.replace("127.0.0.1 ", "")));
      if (!replicas.stream().allMatch(live.network()::isCaughtUp)
          || live.network().leader(CUSTODIAN).equals(Optional.of(replica))) {
        throw new IOException("it is not safe to restart " + replica);
      }
      replica.kill();
      replica.start();
    }
  }

  @Test
  void vouch() throws IOException, InterruptedException {
    // A keeper would stand in for the missing replica.
    KeeperProcess keeper = live.network().keepers().getFirst();
    keeper.stop();
    trading.awaitMoreSettled();
    List<NodeProcess> replicas = replicas(ALDER);
    // Silent, as a machine with no power is. Beside one that refuses calls, a pact needs no vouch.
    replicas.get(2).pause();
    assertThat(live.fail("restart --ledger alder --wait 1 --with", "exit 7"))
        .contains("replica 2 of alder does not answer");
    assertThat(live.fail("upgrade --ledger alder --cancel")).contains("may have it staged");
    trading.awaitMoreSettled();
    replicas.get(1).kill();
    replicas.get(1).start();
    LiveNetwork.await("it answers", () -> live.network().survey().ask(ALDER, 1).join().isPresent());
    assertThat(live.fail("vouch --ledger alder --replica 1")).contains("lose settled trades");
    assertThat(readiness(1)).isEqualTo("200 503");
    assertThat(live.network().survey().client(ALDER, 1).metrics().join())
        .contains("tidewater_replica_caught_up{ledger=\"alder\"} 0.0");

    follow("disaster", "Vouch");
    trading.awaitMoreSettled();
    replicas.get(2).kill();
    replicas.get(2).start();
    keeper.start();
    live.network().awaitCovered();
  }

  @Test
  void suspendAndDrain() throws IOException, InterruptedException {
    assertThat(live.fail("suspend --ledger harbor-custody --child meridian-csd"))
        .contains("no child");
    follow("suspend", "Suspend a child");
    long settled = settledLocks(CUSTODIAN);
    assertThat(live.succeed("condition --ledger harbor-custody"))
        .containsPattern("alder +suspended");
    Thread.sleep(500);
    assertThat(settledLocks(CUSTODIAN)).isEqualTo(settled);
    follow("suspend", "Resume a child");
    trading.awaitMoreSettled();

    follow("suspend", "Drain a ledger");
    assertThat(live.client(ALDER).status(false).join().work().openInstructions()).isZero();
    assertThat(
            live.fail("transfer --ledger alder --asset USD --amount 1 --to", LiveNetwork.ACCOUNT))
        .contains("draining");
    follow("suspend", "Resume a ledger");
  }

  @Test
  void nightlyBackups() throws IOException, InterruptedException {
    follow("backups", "Nightly backups");
    assertThat(folder.resolve("backups/alder-000002.twb")).isNotEmptyFile();
  }

  @Test
  @Tag(OUTAGE)
  void aCurrentBackupGoesOnOnceEveryNeighbourHasConfirmed()
      throws IOException, InterruptedException {
    String issue = "credential issue --ledger alder --role trader --account growth --out";
    live.succeed(issue, profile("growth-desk"), "growth-desk", "--client", "orders");
    live.succeed("open --ledger alder growth/a growth/b");
    String cent = "move --asset USD --amount 0.01 ";
    live.succeed(cent + "--ledger alder --to growth/a --from", LiveNetwork.ACCOUNT);
    String move = cent + "--reference once --from growth/a --to growth/b --profile";
    live.succeed(move, profile("growth-desk"));
    live.succeed("drain --ledger alder --wait");
    follow("backups", "Back up");
    assertThat(live.fail("restore --config", config(), "--from", backup()))
        .contains("--accept-local-loss");
    assertThat(
            live.fail(
                "restore --accept-local-loss --funds 0 --config", config(), "--from", backup()))
        .contains("in use");

    Path namesake = folder.resolve(NetworkFolder.DEFAULT).resolve("nodes/alder-growth-0/data");
    Files.createDirectories(namesake);
    follow("backups", "Restore a backup");
    assertThat(namesake).as("another ledger's data").isDirectory();
    live.adoptProcesses();
    replicas(CUSTODIAN).forEach(NodeProcess::kill);
    for (NodeProcess process : replicas(ALDER)) {
      process.start();
    }
    LiveNetwork.await(
        "the bank has confirmed",
        () -> live.run("condition --ledger alder").out().contains("confirmed  "));
    assertThat(live.fail("condition --ledger alder"))
        .contains("confirmed their links: harbor-custody");
    assertThat(live.fail("excuse --ledger alder --child harbor-custody")).contains("no child");
    assertServesNothing();
    assertThat(follow("backups", "Hear from the neighbours"))
        .contains("alder is draining", "alarms: restored", "restored from a backup");
    assertThat(live.client(ALDER).credentials().list().join().credentials())
        .allMatch(issued -> issued.revokedAt() != null)
        .hasSize(1);
    live.succeed("resume --ledger alder --confirm-cards");
    assertThat(live.succeed("clear-alarms --ledger alder")).contains("restored");
    assertThat(live.fail("resume --ledger alder")).contains("books_lost", "new-profile");
    assertThat(live.fail(cent + "--ledger alder --from growth/b --to growth/a"))
        .contains("books_lost");
    live.renewProfile(ALDER);

    assertThat(live.fail(issue, profile("renamed"), "renamed")).contains("nor claim", "orders");
    follow("backups", "Let the desks back in");
    assertThat(live.succeed(move, profile("growth-desk-restored"))).contains("sent before");
    assertThat(live.fail(move, profile("growth-desk"))).contains("unauthenticated");
    long last = live.client(ALDER).credentials().whoAmI().join().lastEvent();
    live.succeed(cent + "--ledger alder --from growth/b --to growth/a");
    live.succeed(cent + "--ledger alder --from growth/a --to", LiveNetwork.ACCOUNT);
    assertThat(live.succeed("follow --ledger alder --count 2 --after " + last)).hasLineCount(2);
  }

  @Test
  @Tag(OUTAGE)
  void anOldBackupStaysFrozenUntilTheLaterDisksAreBack() throws IOException, InterruptedException {
    follow("backups", "Back up");
    assertThat(live.succeed("restore --check --from", backup()))
        .contains("a whole backup of alder");
    trading.awaitMoreSettled();

    // As an earlier restore leaves it.
    terminal.type("for node in .tidewater/nodes/alder-*; do mkdir -p $node/data.aside/old; done");
    follow("backups", "Restore a backup");
    terminal.type("test ! -e .tidewater/nodes/alder-1/data.aside/data");
    terminal.type("./tidewater up");
    assertThat(live.fail("condition --ledger alder --wait=60"))
        .containsPattern("MISSING [1-9]\\d* sent")
        .contains("alder is frozen");
    assertServesNothing();
    String export = folder.resolve("alder.twa").toString();
    live.succeed("restore --config", config(), "--from", backup(), "--export", export);
    live.succeed("audit verify", export);

    follow("backups", "If it is behind");
    live.adoptProcesses();
    live.awaitWhole();
    trading.awaitMoreSettled();

    // A second try, with one machine's last disk gone.
    follow("backups", "Restore a backup");
    terminal.type("rm -r .tidewater/nodes/alder-0/data.aside; ./tidewater up");
    assertThat(live.fail("condition --ledger alder --wait=60")).contains("alder is frozen");
    follow("backups", "If it is behind");
    live.succeed("condition --ledger alder --wait=60");
  }

  private void assertServesNothing() throws IOException {
    for (String command :
        List.of(
            "balances",
            "balances --as-it-stands",
            "lookup x",
            "follow --count 1",
            "open a",
            "clear-alarms",
            "resume")) {
      assertThat(live.fail(command + " --ledger alder")).contains("frozen");
    }
    assertThat(readiness(0)).isEqualTo("200 503");
  }

  @Test
  void watch() throws IOException, InterruptedException {
    follow("watch");
    live.fail("lookup --ledger alder", Trading.REFERENCE + "unknown");
    live.fail("open --ledger alder", LiveNetwork.ACCOUNT + "/under-a-leaf");
    Map<NodeProcess, String> pages = new HashMap<>();
    // The page itself must say who leads, since that may have changed by the time anyone is asked.
    LiveNetwork.await(
        "a scrape finds alder's leader",
        () -> {
          for (NodeProcess process : live.network().processes()) {
            LedgerName ledger = process.ledgers().getFirst();
            pages.put(
                process,
                live.network().survey().client(ledger, process.plan().replica()).metrics().join());
          }
          return aldersLeader(pages).isPresent();
        });
    String leaders = aldersLeader(pages).orElseThrow();
    String rules = Files.readString(Manual.CHECKOUT.resolve("release/prometheus/alerts.yml"));
    assertThat(metricsIn(leaders)).containsAll(metricsIn(rules));
    String dashboard = Files.readString(Manual.CHECKOUT.resolve("release/grafana/dashboard.json"));
    assertThat(metricsIn(leaders)).containsAll(metricsIn(dashboard));
    String runbook = Files.readString(Manual.CHECKOUT.resolve("docs/operate/watch.md"));
    assertThat(metricsIn(leaders))
        .allSatisfy(name -> assertThat(runbook).contains(name.replace("tidewater_", "`")));
    String alarms = Files.readString(Manual.CHECKOUT.resolve("docs/operate/alarms.md"));
    assertThat(Pattern.compile("alarm=\"(\\w+)\"").matcher(leaders).results())
        .isNotEmpty()
        .allSatisfy(alarm -> assertThat(alarms).contains("`" + alarm.group(1) + "`"));

    List<String> tickets =
        trading.finish().stream().map(deal -> requireNonNull(deal.ticket())).toList();
    List<String> words = new ArrayList<>(List.of("background", "under-a-leaf"));
    words.addAll(tickets);
    live.network().profiles().values().forEach(profile -> words.add(profile.token()));
    Leaks leaks =
        new Leaks(
            words,
            tickets.stream().map(text -> Ticket.parse(text).hash()).collect(Collectors.toSet()));
    for (var page : pages.entrySet()) {
      assertThat(leaks.in(page.getValue() + Files.readString(page.getKey().log()))).isEmpty();
    }
    trading = live.trade(ALDER, BIRCH);
  }

  private static Optional<String> aldersLeader(Map<NodeProcess, String> pages) {
    return live.network().processesOf(ALDER).stream()
        .map(pages::get)
        .filter(LEADS.asPredicate())
        .findAny();
  }

  private static Set<String> metricsIn(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  /** The statuses of liveness and readiness at one of alder's replicas. */
  private String readiness(int replica) throws IOException {
    String address = live.network().profile(ALDER).addresses().get(replica);
    String curl =
        "curl -s -o /dev/null -w '%{http_code} ' --cacert .tidewater/clients/alder.crt https://"
            + address;
    return terminal.type(curl + "/v1/live; " + curl + "/v1/ready").strip();
  }

  private String follow(String runbook) throws IOException {
    return terminal.follow(Manual.read("docs/operate/" + runbook + ".md"));
  }

  private String follow(String runbook, String heading) throws IOException {
    return terminal.follow(Manual.read("docs/operate/" + runbook + ".md").under(heading));
  }

  private static long settledLocks(LedgerName ledger) {
    live.succeed("balances --ledger " + ledger);
    return live.client(ledger).status(false).join().work().settledLocks();
  }

  private static String profile(String name) {
    return folder.resolve(name + ".json").toString();
  }

  private static String backup() {
    return folder.resolve("alder.twb").toString();
  }

  private static String config() {
    return replicas(ALDER).getFirst().home().resolve(NetworkFolder.CONFIG).toString();
  }

  private static List<NodeProcess> replicas(LedgerName ledger) {
    return live.network().processesOf(ledger);
  }

  private static List<Optional<Long>> pids(LedgerName ledger) {
    return replicas(ledger).stream().map(NodeProcess::pid).toList();
  }
}
