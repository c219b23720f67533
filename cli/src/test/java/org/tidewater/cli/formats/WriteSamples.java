package org.tidewater.cli.formats;

import static java.util.Objects.requireNonNull;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CALDERA;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Routing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.ledger.config.Limits;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;

/**
 * Works a short day on a real network, and kills it in the middle of a trade. Runs only when it is
 * named. See docs/reference/formats.md.
 */
class WriteSamples {
  /** Not the samples' own folder, which holds what earlier releases wrote. */
  private static final Path FOLDER = Path.of("target/samples");

  private static final LedgerName SLATE = new LedgerName("slate");
  private static final Topology SHAPE =
      new Topology(
          List.of(
              new Member(MERIDIAN, LedgerKind.DEPOSITORY, null, null),
              new Member(CALDERA, LedgerKind.CENTRAL_BANK, null, null),
              new Member(HARBOR, LedgerKind.CUSTODIAN, MERIDIAN, null),
              new Member(SLATE, LedgerKind.BANK, null, CALDERA),
              new Member(ALDER, LedgerKind.INSTITUTION, HARBOR, CALDERA),
              new Member(BIRCH, LedgerKind.INSTITUTION, HARBOR, SLATE)));

  /** An attempt outlasts the writing, a few records fill a page, and logs stay whole. */
  private static final Settings SETTINGS =
      new Settings(
          new Ladder(250, 1_500, 1_000, 1_000, 600_000),
          Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 256),
          new Tuning(16_384, 1 << 20, 8_192, 20_000),
          Routing.DIRECT);

  private static final String ACCOUNT = " --account " + LiveNetwork.ACCOUNT;
  private static final String ASSETS = " --isin XS0000000017 --currency USD";
  private static final String TERMS = ASSETS + " --quantity 100 --amount 2500.00";

  @TempDir private Path scratch;
  private LiveNetwork live;

  @Test
  void write() throws IOException, InterruptedException {
    if (Files.exists(FOLDER)) {
      NetworkFolder.deleteTree(FOLDER);
    }
    for (String ledger : Samples.LEDGERS) {
      Files.createDirectories(FOLDER.resolve(ledger + "/api"));
    }
    try (LiveNetwork started = LiveNetwork.start(scratch.resolve("network"), SHAPE, SETTINGS)) {
      live = started;
      shortenLog(BIRCH);
      finishSome();
      leaveSomeOpen();
      saveHistory();
      lockATrade();
      saveReplicas();
    }
  }

  /** So that one ledger starts from a snapshot, while the others replay every kind of command. */
  private void shortenLog(LedgerName ledger) throws IOException, InterruptedException {
    for (NodeProcess replica : live.network().processesOf(ledger)) {
      Path config = replica.home().resolve("node.json");
      Files.writeString(
          config,
          Files.readString(config).replaceAll("(\"(segment|log)Bytes\" : )\\d+", "$1\\1024"));
      replica.kill();
      replica.start();
    }
    live.awaitWhole();
  }

  private void finishSome() {
    live.succeed("open --ledger alder growth/emea income/europe");
    String block = " --allocate growth/emea=60 --allocate income/europe=40";
    String cash = " --cash-account " + LiveNetwork.ACCOUNT;
    String ticket = instruct("birch", "block", "--side sell" + TERMS + ACCOUNT);
    instruct("alder", "block", "--side buy --wait --ticket " + ticket + TERMS + block + cash);

    ticket = instruct("alder", "inner-sale", "--side sell --internal 0" + TERMS + ACCOUNT);
    instruct(
        "alder",
        "inner-purchase",
        "--side buy --internal 0 --wait --account growth/emea --ticket " + ticket + TERMS + cash);
    live.succeed(
        "move --ledger alder --reference Übertrag --from growth/emea --to income/europe"
            + " --asset XS0000000017 --amount 5");
    live.succeed("open --ledger caldera mint");
    live.succeed("issue --ledger caldera --reference in --account mint --asset JPY --amount 700");
    live.succeed("redeem --ledger caldera --reference out --account mint --asset JPY --amount 9");
    for (int i = 0; i < 4; i++) {
      instruct("alder", "cancelled-" + i, "--side sell --deadline 9d" + TERMS + ACCOUNT);
      live.succeed("cancel --ledger alder cancelled-" + i);
    }
    for (String name : List.of("desk", "leaver")) {
      live.succeed(
          "credential issue --ledger alder " + name + " --role trader --account growth --out",
          scratch.resolve(name).toString());
    }
    live.succeed("credential revoke --ledger alder leaver");
  }

  private void leaveSomeOpen() throws IOException {
    String ticket = instruct("alder", "held", "--side sell" + TERMS + ACCOUNT);
    Files.writeString(FOLDER.resolve("ticket.txt"), ticket + "\n");
    live.succeed("hold --ledger alder held");
    live.succeed("prioritise --ledger alder held 7");
    instruct("birch", "waiting", "--side buy --ticket " + ticket + TERMS + ACCOUNT);
    LocalDate later = LocalDate.now(ZoneOffset.UTC).plusDays(2);
    instruct("alder", "dated", "--side sell --settlement-date " + later + TERMS + ACCOUNT);
    instruct("alder", "short", "--side sell --account income/europe" + TERMS);
  }

  private void saveHistory() {
    String statement = "statement --to " + Instant.now() + " --ledger ";
    for (String ledger : Samples.LEDGERS) {
      live.succeed(statement + ledger + " --out", path(ledger + "/api/statement.json"));
    }
    live.succeed(statement + "alder --out", path("alder/api/statement.csv"));
    live.succeed("audit export --ledger alder", path("alder.twa"));
    for (String parent : List.of("harbor", "caldera")) {
      live.succeed("statement @alder --ledger " + parent + " --out", path(parent + "/alder.json"));
    }
  }

  /** Birch's lock cannot pass its paused bank, so both legs stay locked. */
  private void lockATrade() throws IOException, InterruptedException {
    for (NodeProcess replica : live.network().processesOf(SLATE)) {
      replica.pause();
    }
    String ticket = instruct("alder", "locked", "--side sell" + TERMS + ACCOUNT);
    instruct("birch", "locked", "--side buy --ticket " + ticket + TERMS + ACCOUNT);
    LiveNetwork.await(
        "both legs are locked",
        () ->
            live.client(BIRCH).desk().lookUp("locked", Consistency.AS_IT_STANDS).join().status()
                == InstructionStatus.LOCKED);
  }

  private void saveReplicas() throws IOException {
    Map<String, NodeProcess> leaders = new HashMap<>();
    for (String ledger : Samples.LEDGERS) {
      LedgerClient client = live.client(new LedgerName(ledger));
      BalanceRequest all = BalanceRequest.TOTALS.withLevels(5).asItStands();
      save(ledger + "/api/balances.json", client.balances(all));
      save(ledger + "/api/locks.json", client.desk().locks(all));
      save(
          ledger + "/api/instructions.json",
          client.desk().open(InstructionFilter.ALL, null, 99, Consistency.AS_IT_STANDS));
      save(ledger + "/api/events.json", client.events(0, 99));
      save(ledger + "/api/credentials.json", client.credentials().list());
      live.succeed("backup --ledger " + ledger + " --to", path(ledger + "/backup.twb"));
      // A log records how far it is committed only with its next entry.
      client.operator().clearAlarms().join();
      leaders.put(ledger, live.network().leader(new LedgerName(ledger)).orElseThrow());
    }
    String cursor =
        live.client(ALDER)
            .desk()
            .open(InstructionFilter.ALL, null, 1, Consistency.AS_IT_STANDS)
            .join()
            .next();
    Files.writeString(FOLDER.resolve("cursor.txt"), requireNonNull(cursor) + "\n");
    live.network().stop();

    // Named one by one, so that no key is among them.
    for (var leader : leaders.entrySet()) {
      Path folder = FOLDER.resolve(leader.getKey());
      Samples.copy(leader.getValue().dataDirectory(), folder.resolve("data"));
      for (String name : List.of("node.json", "credentials.json")) {
        Files.copy(leader.getValue().home().resolve(name), folder.resolve(name));
      }
    }
    Files.copy(live.network().folder().planFile(), FOLDER.resolve("network.json"));
    new ClientProfile(
            "alder", List.of("alder.example:8443"), FOLDER.resolve("alder.crt"), "not-a-token")
        .write(FOLDER.resolve("profile.json"));
  }

  /** Returns the last word that it printed, which for a seller is the ticket. */
  private String instruct(String ledger, String reference, String options) {
    String command = "instruct --ledger %s --reference %s %s".formatted(ledger, reference, options);
    return List.of(live.succeed(command).strip().split(" ", -1)).getLast();
  }

  private static void save(String name, CompletableFuture<?> answer) throws IOException {
    Files.writeString(FOLDER.resolve(name), Json.MAPPER.writeValueAsString(answer.join()) + "\n");
  }

  private static String path(String name) {
    return FOLDER.resolve(name).toString();
  }
}
