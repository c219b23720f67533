package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.cli.runbook.Step;
import org.tidewater.cli.runbook.Step.Kind;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.client.Clients;
import org.tidewater.network.client.Introductions;
import org.tidewater.protocol.value.LedgerName;

/** The runbook's rebuild, as it is written and as next-step prints it, on running processes. */
@Timeout(480)
@SuppressWarnings("NullAway.Init")
class RebuildRunbookTest {
  private static final Pattern HASH = Pattern.compile("(?m)^[0-9a-f]{64}");
  private static final String DESK = " --profile growth-desk.json";
  private static final String RESTORED_DESK = " --profile growth-desk-restored.json";
  private static final String BALANCES = "balances --ledger alder ";
  private static final String PAID =
      "transfer --ledger alder --reference paid --to growth/a --asset USD --amount 3 --deadline ";
  private static final String REFUSED_MOVE =
      "move --ledger alder --reference refused --from growth/a --to growth/b --asset USD --amount 1";

  private final Instant deadline = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS);

  /** It is run again after the loss, with the whole ledger's profile. */
  private final List<String> script =
      List.of(REFUSED_MOVE, PAID + deadline, "cancel --ledger alder held");

  @TempDir Path folder;
  @AutoClose private LiveNetwork live;
  @AutoClose private Terminal terminal;

  @Test
  void anOldBackupIsRebuiltAndItsSuspenseClaimedOrAllocated() throws Exception {
    live =
        LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT);
    terminal = new Terminal(folder);
    trade();
    workBeforeTheBackup();
    follow("backups", "Back up");
    workThatWillBeLost();
    String before = live.succeed(BALANCES + ACCOUNT);
    assertThat(live.succeed("rebuild --ledger alder")).contains("Nothing was rebuilt");
    assertThat(live.succeed("next-step --ledger alder")).contains("nothing is left to do");

    restoreAndRebuild();
    assertThat(steps(ALDER))
        .extracting(Step.Document::step)
        .containsExactly(Kind.DRAINED, Kind.TOKENS, Kind.CLAIMS, Kind.SUSPENSE, Kind.ANEW);
    assertThat(live.fail("resume --ledger alder")).contains("--confirm-cards");
    assertThat(take(ALDER, Kind.DRAINED)).contains("is resumed").doesNotContain("drops no posting");
    follow("backups", "Let the desks back in");
    assertThat(take(ALDER, Kind.TOKENS)).contains("auditor").doesNotContain("growth-desk");
    live.succeed("open --ledger alder growth/b");

    assertNothingOldActs();
    assertThat(live.fail("require-totals --off --ledger alder")).contains("books_lost");
    claim();
    allocateTheRest();
    assertThat(live.succeed(BALANCES + ACCOUNT)).isEqualTo(before);
    assertThat(live.succeed(BALANCES + "growth/a"))
        .containsPattern("USD +113.00 ")
        .containsPattern(SHARES + " +96 ");
    instructAnew();
    live.succeed("clear-alarms --ledger alder");
    assertThat(live.succeed("next-step --ledger alder")).contains("nothing is left to do");
    assertNothingOldActs();
    assertOldProceduresOnlyRestrict();
    live.renewProfile(ALDER);
    live.succeed("resume --ledger alder");
    trade();

    recoverFromAKeeperThatWasBehind();
  }

  private void workBeforeTheBackup() throws IOException {
    try (Clients both = new Clients(live::client)) {
      Introductions.exchange(both, Map.of(ALDER, Set.of(BIRCH)));
    }
    live.succeed("open --ledger alder growth/a");
    String fund = "move --ledger alder --to growth/a --amount 100 --from " + ACCOUNT + " --asset";
    live.succeed(fund, SHARES.code());
    live.succeed(fund, CASH.code());
    tidewater("credential issue --ledger alder auditor --role reader --out auditor.json");
    tidewater(
        "credential issue --ledger alder growth-desk --role trader --account growth --out growth-desk.json");
    writeSales("friday.csv", "bought-later", "never-bought");
    tidewater("instruct friday.csv" + DESK);
    InstructionRequest owed =
        InstructionRequest.receive("held", deadline).leg(CASH, 7_00, ACCOUNT).build();
    String ticket = live.client(BIRCH).instruct(owed).join().ticket();
    live.succeed(
        "transfer --ledger alder --reference held --from growth/a --asset USD --amount 7 --hold --ticket",
        ticket);
  }

  private void workThatWillBeLost() throws Exception {
    writeSales("monday.csv", "sold", "unsold");
    tidewater("instruct monday.csv" + DESK);
    buy("sold", "growth-desk.json");
    buy("bought-later", "growth-desk.json");
    live.succeed(PAID + deadline);
    String ticket = live.client(ALDER).lookUp("paid").join().ticket();
    live.succeed(
        "transfer --ledger birch --asset USD --amount 3 --wait --from " + ACCOUNT + " --ticket",
        ticket);
    assertThat(live.fail(REFUSED_MOVE)).contains("unknown_account");
    live.succeed("open --ledger alder growth/b");
    live.succeed("cancel --ledger alder held");
    trade();
  }

  private void restoreAndRebuild() throws Exception {
    follow("backups", "Restore a backup");
    assertThat(steps(ALDER).getFirst().commands())
        .containsExactly("tidewater up", "tidewater recover --ledger alder");
    terminal.type("./tidewater up");
    live.adoptProcesses();
    assertThat(live.fail("rebuild --ledger alder")).contains("add --accept-local-loss");
    awaitStep(ALDER, Kind.REBUILD);
    assertThat(steps(ALDER).getFirst().commands())
        .containsExactly("tidewater rebuild --ledger alder --accept-local-loss");
    assertThat(follow("disaster", "Rebuild a ledger")).contains("alder is rebuilt", "next-step");

    assertThat(live.fail(BALANCES + ACCOUNT)).contains("in suspense");
    assertThat(live.succeed(BALANCES + ACCOUNT + " --as-it-stands"))
        .contains("may lack a settlement");
    String export = folder.resolve("alder.audit").toString();
    live.succeed("audit export --ledger alder", export);
    assertThat(live.succeed("audit verify", export)).contains("VERIFIED with debits in suspense");
  }

  private void assertNothingOldActs() {
    String before = live.succeed(BALANCES + "growth --as-it-stands");
    for (String line : script) {
      assertThat(live.fail(line)).containsPattern("lost its changes from 2.* to 2.*books_lost");
    }
    assertThat(live.fail("release --ledger alder held")).contains("lost", "nothing changed");
    String monday = folder.resolve("monday.csv").toString();
    assertThat(live.fail("instruct --ledger alder", monday))
        .contains("books_lost", "0 accepted, 2 refused");
    assertThat(live.fail("instruct " + monday + " --profile " + folder.resolve("growth-desk.json")))
        .contains("unauthenticated");
    assertThat(live.fail("new-profile --ledger alder --out " + folder.resolve("growth-desk.json")))
        .contains("give --out a new file");
    assertThat(live.succeed(BALANCES + "growth --as-it-stands")).isEqualTo(before);
  }

  private void assertOldProceduresOnlyRestrict() {
    live.succeed("drain --ledger alder");
    live.succeed("credential revoke auditor --ledger alder");
    for (String line :
        List.of(
            "resume",
            "credential issue auditor --role reader --out " + folder.resolve("again.json"),
            "counterparty rotate",
            "clear-alarms",
            "require-totals")) {
      assertThat(live.fail(line + " --ledger alder")).contains("books_lost", "new-profile");
    }
    assertThat(live.client(ALDER).operator().freshCondition().join().draining()).isTrue();
  }

  private void claim() throws IOException {
    assertThat(tidewater("instruct monday.csv --dry-run" + RESTORED_DESK + " || true"))
        .contains("claim that one first");
    assertThat(follow("disaster", "Claim"))
        .containsPattern("sold +settled")
        .contains("1 accepted, 1 with nothing to claim");
    assertThat(follow("disaster", "Claim")).contains("sent before");
    assertThat(tidewater("claim friday.csv --certain" + RESTORED_DESK))
        .containsPattern("bought-later +settled")
        .containsPattern("never-bought +lost");
    assertThat(live.fail(PAID + "10m --claim")).contains("not from now");
    assertThat(live.succeed(PAID + deadline + " --claim")).contains("settled");
    assertThat(live.succeed("lookup --ledger alder held")).contains("lost");
    assertThat(tidewater("advice never-bought" + RESTORED_DESK)).contains("CANS", "lost");
  }

  private void allocateTheRest() throws IOException {
    String hashes =
        HASH.matcher(follow("disaster", "Clear suspense"))
            .results()
            .map(MatchResult::group)
            .distinct()
            .collect(Collectors.joining(" "));
    assertThat(live.fail("suspense allocate --ledger alder --to nowhere " + hashes))
        .contains("no such account");
    String allocate = "suspense allocate --ledger alder --to " + ACCOUNT + " " + hashes;
    live.succeed(allocate + " --side credit");
    assertThat(live.fail(BALANCES + ACCOUNT)).contains("in suspense");
    live.succeed(allocate);
    assertThat(steps(ALDER)).extracting(Step.Document::step).containsExactly(Kind.ANEW);
  }

  private void instructAnew() throws Exception {
    assertThat(follow("disaster", "Instruct anew")).contains("1 lost", "1 accepted");
    assertThat(follow("disaster", "Instruct anew")).contains("sent before");
    buy("never-bought-anew", "growth-desk-restored.json");
    assertThat(live.succeed("lost --ledger alder")).contains("held").doesNotContain("bought");

    // Nor does an old script release what has since been instructed under one of its references.
    tidewater(
        "transfer --profile .tidewater/clients/alder-restored.json --reference expired --hold"
            + " --to growth/a --asset USD --amount 1");
    assertThat(live.fail("release --ledger alder expired")).contains("books_lost");
    assertThat(live.client(ALDER).lookUp("expired").join().status())
        .isEqualTo(InstructionStatus.HELD);
  }

  /** The old machines' marks survive, and are past the keeper's run. */
  private void recoverFromAKeeperThatWasBehind() throws Exception {
    live.network().awaitCovered();
    LocalProcess.killAll(live.network().keepers());
    live.succeed("open --ledger birch --timeout 120 opened/last");
    assertThat(steps(BIRCH)).extracting(Step.Document::step).containsExactly(Kind.KEEPER);
    LocalProcess.killAll(live.network().processesOf(BIRCH));

    try {
      assertThat(live.fail("recover --ledger birch --wait 120"))
          .contains("none of their disks holds", "run this again with --accept-local-loss");
      assertThat(take(BIRCH, Kind.HALTED)).contains("birch is", "next-step");
    } finally {
      live.adoptProcesses();
    }
    awaitStep(BIRCH, Kind.DRAINED);
    assertThat(live.succeed("resume --ledger birch --confirm-cards")).contains("drops no posting");
    live.succeed("clear-alarms --ledger birch");
    live.succeed("drain --ledger birch");
    assertThat(live.fail("resume --ledger birch")).contains("books_lost", "new-profile");
    live.renewProfile(BIRCH);
    live.succeed("resume --ledger birch");
    trade();
  }

  private void writeSales(String file, String... references) throws IOException {
    StringBuilder rows =
        new StringBuilder(
            "reference,side,isin,quantity,amount,currency,deadline,securities_account\n");
    for (String reference : references) {
      rows.append("%s,deliver,%s,2,5.00,USD,%s,growth/a\n".formatted(reference, SHARES, deadline));
    }
    Files.writeString(folder.resolve(file), rows);
  }

  private void buy(String reference, String profile) throws Exception {
    String lookUp = "lookup --json --profile " + folder.resolve(profile) + " " + reference;
    String ticket = Json.MAPPER.readTree(live.succeed(lookUp)).get("ticket").asString();
    InstructionRequest.Builder purchase =
        InstructionRequest.receive(reference, deadline).ticket(ticket);
    live.client(BIRCH)
        .instruct(purchase.leg(SHARES, 2, ACCOUNT).leg(CASH, 5_00, ACCOUNT).build())
        .join();
    LiveNetwork.await(
        reference + " settles",
        () -> live.client(BIRCH).lookUp(reference).join().status() == InstructionStatus.SETTLED);
  }

  private List<Step.Document> steps(LedgerName ledger) throws IOException {
    return tidewater("next-step --json --ledger " + ledger + " || true")
        .lines()
        .map(line -> Json.MAPPER.readValue(line, Step.Document.class))
        .toList();
  }

  private void awaitStep(LedgerName ledger, Kind kind) throws InterruptedException {
    LiveNetwork.await(
        "the next step is " + kind,
        () ->
            live.run("next-step --json --ledger " + ledger)
                .out()
                .startsWith("{\"step\":\"" + Json.name(kind)));
  }

  /** Runs the commands of the next step as they are printed, at a ledger with no funds. */
  private String take(LedgerName ledger, Kind kind) throws IOException {
    Step.Document next = steps(ledger).getFirst();
    assertThat(next.step()).as(next.text()).isEqualTo(kind);
    return terminal.type(
        next.commands().stream()
            .map(command -> "./" + command.replace("--funds N", "--funds 0"))
            .map(command -> command.replace("--postings-days N", "--postings-days 400"))
            .collect(Collectors.joining("\n")));
  }

  private void trade() throws Exception {
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      trading.awaitMoreSettled();
      trading.finish();
    }
  }

  private String tidewater(String command) throws IOException {
    return terminal.type("./tidewater " + command);
  }

  private String follow(String page, String heading) throws IOException {
    return terminal.follow(Manual.read("docs/operate/" + page + ".md").under(heading));
  }
}
