package org.tidewater.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.text.Times;
import org.tidewater.api.text.Tokens;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.CommandRun;
import org.tidewater.cli.local.PortLease;
import org.tidewater.cli.manual.Overtaking;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.server.config.Address;

/** Every client command, against real replicas in their own processes. */
@Timeout(300)
class ClientCommandsTest {
  private static final String ISIN = "XS0000000017";
  private static final String TERMS =
      " --isin " + ISIN + " --quantity 100 --amount 2500.00 --currency USD";

  @TempDir static Path folder;

  @BeforeAll
  static void start() throws IOException {
    Path shape =
        Files.writeString(
            folder.resolve("ledgers.csv"),
            """
            name,kind,securities_parent,cash_parent
            meridian,depository,,
            caldera,central-bank,,
            alder,institution,meridian,caldera
            birch,institution,meridian,caldera
            """);
    succeed("up --network", shape.toString());
  }

  @AfterAll
  static void stop() {
    succeed("down");
  }

  @Test
  void aTradeSettlesIntoABlock() {
    succeed("open --ledger birch block/a block/b");
    String sell =
        "instruct --ledger alder --reference sale --side sell --account growth/equities" + TERMS;
    String ticket = ticket(sell);
    assertThat(succeed(sell)).contains("sent before", ticket);
    String buy =
        "instruct --ledger birch --side buy --allocate block/a=60 --allocate block/b=40 --cash-account growth/equities"
            + " --wait --ticket "
            + ticket;
    assertThat(fail(buy + TERMS.replace("2500", "2400"))).contains("amount:", "ticket_mismatch");

    assertThat(succeed(buy + TERMS)).endsWith("settled\n");

    assertThat(succeed("balances --ledger birch block"))
        .isEqualTo(
            """
            ACCOUNT           ASSET         BALANCE  LOCKED  AVAILABLE  EXPECTED  PROMISED
            block/a           XS0000000017       60       0         60         0         0
            block/b           XS0000000017       40       0         40         0         0
            (total of block)  XS0000000017      100       0        100         0         0
            """);
    assertThat(balance("alder", "growth", ISIN)).isEqualTo("9900");
    assertThat(succeed("lookup --ledger alder sale"))
        .startsWith("sale  settled")
        .contains("2500.00");
    assertThat(fail("cancel --ledger alder sale")).contains("not cancelled");
  }

  @Test
  void aPauseShowsItsEndAndOnlyTheOperatorCanTakeItAway() {
    succeed("open --ledger birch thin/cash");
    Path profile = folder.resolve("thin.json");
    succeed("credential issue --ledger birch thin --role trader --account thin --out " + profile);
    String desk = " --profile " + profile;
    String payment =
        " --asset USD --amount 1 --deadline "
            + Instant.now().plusSeconds(86_400).truncatedTo(ChronoUnit.SECONDS);
    List<String> references = IntStream.range(0, 8).mapToObj(each -> "late-" + each).toList();
    for (String reference : references) {
      String ticket = ticket("transfer --ledger alder --to growth/equities" + payment);
      succeed(
          "transfer --from thin/cash --reference "
              + reference
              + " --ticket "
              + ticket
              + payment
              + desk);
    }
    succeed("move --ledger birch --from growth/equities --to thin/cash --asset USD --amount 8");
    // Each window is at least a minute, so the longest pause outlasts the test.
    String late =
        Json.MAPPER
            .readValue(succeed("instructions --json" + desk), InstructionPage.class)
            .instructions()
            .stream()
            .filter(state -> state.pauseEnd() != null)
            .max(Comparator.comparing(InstructionState::pauseEnd))
            .orElseThrow()
            .reference();

    assertThat(fail("pause-policy --set off" + desk)).contains("forbidden");
    assertThat(fail("pause-policy --ledger birch --set off --account thni"))
        .contains("unknown_account");
    succeed("hold " + late + desk);
    assertThat(succeed("release " + late + desk))
        .startsWith(late + "  paused  Waiting for its pause to end, at");
    assertThat(succeed("pause-policy --ledger birch --set off --account thin"))
        .isEqualTo("off     thin\nThe policy of thin is off.\n");
    succeed("hold " + late + desk);
    assertThat(succeed("release " + late + desk)).doesNotContain("paused");
    references.forEach(reference -> run("cancel " + reference + desk));
    assertThat(succeed("pause-policy --ledger birch --set inherit --account thin"))
        .isEqualTo("The policy of thin is full.\n");
  }

  @Test
  void aDeskWorksUnderItsOwnCredentialUntilItIsRevoked() {
    succeed("open --ledger alder emea/a emea/b");
    succeed("move --ledger alder --from growth/equities --to emea/a --asset USD --amount 10");
    Path profile = folder.resolve("emea.json");
    String issue =
        "credential issue --ledger alder emea --role trader --account emea --out " + profile;
    assertThat(succeed(issue)).isEqualTo(succeed(issue));
    assertThat(fail("credential issue --ledger alder apac --role reader --out " + profile))
        .contains("already holds another credential's token");
    String desk = " --profile " + profile;
    assertThat(succeed("whoami" + desk)).isEqualTo("emea  trader of emea at alder\n");
    assertThat(fail("balances growth" + desk)).contains("outside this credential's sub-tree");

    String payment = " --asset USD --amount 10 --reference ";
    String ticket = ticket("transfer --ledger birch --to growth/equities" + payment + "fee");
    succeed("transfer --from emea/a --hold --ticket " + ticket + payment + "fee" + desk);
    succeed(
        "transfer --to emea/b --settlement-date "
            + LocalDate.now(ZoneOffset.UTC).plusDays(2)
            + payment
            + "later"
            + desk);
    assertThat(succeed("prioritise fee 7" + desk))
        .startsWith("fee  held  Waiting for you to release it");
    assertThat(succeed("instructions --status held,scheduled" + desk).lines().skip(1))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("held").contains("fee", "deliver 10.00 USD"),
            line ->
                assertThat(line).startsWith("scheduled").contains("later", "its settlement date"));
    assertThat(succeed("balances --levels 0" + desk))
        .containsPattern("USD +10.00 +0.00 +10.00 +10.00 +10.00");
    assertThat(succeed("locks" + desk).lines()).hasSize(1);

    succeed("release --ledger alder --client emea fee");
    assertThat(succeed("follow --after 0 --count 1" + desk)).contains("fee  settled");
    assertThat(fail("hold fee" + desk)).contains("nothing changed");
    assertThat(succeed("lookup fee" + desk)).contains("locked_at", "cutoff_at");

    succeed("credential revoke --ledger alder emea");
    assertThat(fail("lookup fee" + desk)).contains("unauthenticated");
    assertThat(fail(issue)).contains("has been revoked");
    assertThat(succeed("credential list --ledger alder")).contains("emea").doesNotContain("twk_");
    succeed("cancel --ledger alder --client emea later");
  }

  @Test
  void aFailedIssueDoesNotDeleteTheTokenOfAnotherThatOvertookIt() throws IOException {
    Path home = Files.createDirectory(folder.resolve("overtaken"));
    ClientProfile alder =
        new NetworkFolder(folder.resolve("network")).readProfile(new LedgerName("alder"));
    try (Terminal terminal = new Terminal(home);
        PortLease ports = new PortLease()) {
      ports.take(1);
      Address silent = ports.next();
      alder.write(home.resolve("live.json"));
      new ClientProfile("alder", List.of(silent.toString()), alder.caFile(), alder.token())
          .write(home.resolve("silent.json"));
      String issue = "./tidewater credential issue audit --role reader --out audit.json --profile ";

      Overtaking.run(terminal, issue + "silent.json", silent.resolve(), issue + "live.json");
    }

    assertThat(succeed("whoami --profile " + home.resolve("audit.json"))).startsWith("audit");
  }

  @Test
  void anIssueThatIsTriedAgainKeepsItsTokenAndNotItsAddresses() throws IOException {
    ClientProfile alder =
        new NetworkFolder(folder.resolve("network")).readProfile(new LedgerName("alder"));
    String token = Tokens.draw();
    new ClientProfile("alder", List.of(alder.addresses().getLast()), alder.caFile(), token)
        .write(folder.resolve("retried.json.pending"));
    Path file = folder.resolve("retried.json");

    succeed("credential issue --ledger alder retried --role reader --out", file.toString());

    assertThat(ClientProfile.read(file).token()).isEqualTo(token);
    assertThat(ClientProfile.read(file).addresses()).isEqualTo(alder.addresses());
  }

  /** A ledger forgets a revoked token after a day, or when it is restored from before its issue. */
  @Test
  void anOldProfileDoesNotBringItsTokenBackToLife() throws IOException {
    Path old = profileWithUnknownToken("old.json");

    assertThat(fail("credential issue --ledger alder old --role trader --out " + old))
        .contains("give --out a new file");
    assertThat(fail("whoami --profile " + old)).contains("unauthenticated");
  }

  @Test
  void anIssueThatWasCutShortIsFinishedWithItsOwnToken() throws IOException {
    Path pending = profileWithUnknownToken("cut.json.pending");
    String token = ClientProfile.read(pending).token();
    Path profile = folder.resolve("cut.json");

    succeed("credential issue --ledger alder cut --role reader --out " + profile);

    assertThat(ClientProfile.read(profile).token()).isEqualTo(token);
    assertThat(succeed("whoami --profile " + profile)).startsWith("cut");
    assertThat(pending).doesNotExist();
  }

  private static Path profileWithUnknownToken(String name) throws IOException {
    ClientProfile alder =
        new NetworkFolder(folder.resolve("network")).readProfile(new LedgerName("alder"));
    Path file = folder.resolve(name);
    new ClientProfile("alder", alder.addresses(), alder.caFile(), Tokens.draw()).write(file);
    return file;
  }

  @Test
  void cashIsIssuedPaidMovedAndRedeemed() {
    succeed("open --ledger caldera mint");
    succeed("open --ledger alder yen/in yen/out");
    succeed("issue --ledger caldera --account mint --asset JPY --amount 1000");
    String ticket = ticket("transfer --ledger alder --to yen/in --asset JPY --amount 700");

    succeed(
        "transfer --ledger caldera --from mint --asset JPY --amount 700 --wait --ticket", ticket);
    assertThat(balance("alder", "yen/in", "JPY")).isEqualTo("700");
    succeed("move --ledger alder --from yen/in --to yen/out --asset JPY --amount 200");
    assertThat(fail("redeem --ledger caldera --account mint --asset JPY --amount 301"))
        .contains("insufficient_balance");
    succeed("redeem --ledger caldera --account mint --asset JPY --amount 250");

    assertThat(balance("alder", "yen/out", "JPY")).isEqualTo("200");
    assertThat(balance("caldera", "@alder", "JPY")).isEqualTo("700");
    assertThat(balance("caldera", "mint", "JPY")).isEqualTo("50");
  }

  @Test
  void aTradeInsideOneLedgerSettles() {
    succeed("open --ledger birch inside");
    String ticket =
        ticket(
            "instruct --ledger birch --internal 0 --side sell --account income/equities" + TERMS);

    succeed(
        "instruct --ledger birch --internal 0 --side buy --account inside --cash-account growth/equities --wait --ticket "
            + ticket
            + TERMS);

    assertThat(balance("birch", "inside", ISIN)).isEqualTo("100");
  }

  @Test
  void aFileIsSentAgainWithoutHarm() throws IOException {
    String rows =
        """
        reference,side,isin,quantity,amount,currency,deadline,securities_account
        too big,sell,XS0000000017,999999,1.00,USD,TIME,income/equities
        nowhere,sell,XS0000000017,1,1.00,USD,TIME,closed
        """
            .replace("TIME", Instant.now().plusSeconds(3_600).toString());
    Path bad = Files.writeString(folder.resolve("bad.csv"), rows.replace(",1,", ",1.5,"));
    Path good = Files.writeString(folder.resolve("good.csv"), rows);
    assertThat(fail("instruct --ledger alder", bad.toString())).contains("row 3, quantity");
    assertThat(fail("lookup --ledger alder", "too big")).contains("unknown_reference");
    assertThat(succeed("instruct --check", good.toString()))
        .hasLineCount(2)
        .startsWith("{\"reference\":\"too big\",\"side\":\"deliver\"");

    assertThat(fail("instruct --ledger alder", good.toString()))
        .contains("too big  short  ticket", "row 3, securities_account", "1 accepted, 1 refused");
    assertThat(fail("instruct --ledger alder", good.toString()))
        .contains("too big  short  (sent before)");

    long event =
        Json.MAPPER
            .readValue(succeed("cancel --json --ledger alder", "too big"), InstructionState.class)
            .event();
    assertThat(succeed("follow --ledger alder --count 1 --after " + (event - 1)))
        .endsWith("too big  cancelled\n");
  }

  @Test
  void aCommandSentAgainWithAnotherTermIsAConflict() {
    String sell =
        "instruct --ledger alder --reference term --side sell --hold --account income/equities"
            + TERMS;
    String ticket = ticket(sell + " --deadline 10m");

    assertThat(fail(sell + " --deadline 2d")).contains("reference_conflict", "deadline");
    assertThat(fail(sell)).contains("reference_conflict");
    assertThat(ticket(sell + " --deadline 600s")).isEqualTo(ticket);
  }

  @Test
  void aDateAtLocalMidnightHasThatDaysCutOff() {
    LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(3);
    succeed(
        "instruct --ledger alder --reference midnight --side sell --account income/equities"
            + TERMS
            + " --settlement-date",
        day + "T00:00:00+01:00");

    String ticket =
        Json.MAPPER
            .readTree(succeed("lookup --ledger alder midnight --json"))
            .get("ticket")
            .asString();
    assertThat(Times.format(Ticket.parse(ticket).deadline())).isEqualTo(day + "T23:59:59Z");
  }

  @Test
  void aReferenceIsTheSameInJsonAndInAFile() throws IOException {
    String deadline = Instant.now().plusSeconds(3_600).toString();
    String sell = "instruct --ledger alder --side sell --account income/equities" + TERMS;
    succeed(sell + " --deadline " + deadline + " --reference", "kept\u00a01");
    succeed(sell + " --deadline " + deadline + " --reference", "other 1");
    String row = ",sell,XS0000000017,100,2500.00,USD," + deadline + ",income/equities,New\n";
    Path file =
        Files.writeString(
            folder.resolve("spaces.csv"),
            "reference,side,isin,quantity,amount,currency,deadline,securities_account,Status\n"
                + String.join(row, "kept\u00a01", "other\u00a01", "new\u00a01", ""));
    assertThat(fail("instruct --ledger alder", file.toString())).contains("--ignore-columns");

    assertThat(succeed("instruct --ledger alder --ignore-columns status", file.toString()).lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("kept\u00a01", "sent before"),
            line -> assertThat(line).contains("other\u00a01").doesNotContain("sent before"),
            line -> assertThat(line).contains("new\u00a01").doesNotContain("sent before"));
  }

  @Test
  void aProfileReachesItsOwnLedgerOnly() throws IOException {
    NetworkFolder network = new NetworkFolder(folder.resolve("network"));
    ClientProfile alder = network.readProfile(new LedgerName("alder"));
    ClientProfile birch = network.readProfile(new LedgerName("birch"));
    Path file = folder.resolve("profile.json");

    alder.write(file);
    assertThat(succeed("clear-alarms --replica 2 --profile", file.toString())).contains("no alarm");
    new ClientProfile("birch", birch.addresses(), birch.caFile(), alder.token()).write(file);
    assertThat(fail("balances --profile", file.toString())).contains("unauthenticated");
    assertThat(fail("balances --ledger cedar")).contains("no ledger cedar");
  }

  private static String balance(String ledger, String account, String asset) {
    String page = succeed("balances --json --ledger " + ledger + " --asset " + asset, account);
    return Json.MAPPER.readValue(page, BalancePage.class).totals().getFirst().balance();
  }

  private static String ticket(String command) {
    return Json.MAPPER.readValue(succeed(command + " --json"), Receipt.class).ticket();
  }

  private static String succeed(String command, String... more) {
    CommandRun run = run(command, more);
    assertThat(run.exitCode()).as("%s: %s", command, run).isZero();
    return run.out();
  }

  private static String fail(String command, String... more) {
    CommandRun run = run(command, more);
    assertThat(run.exitCode()).as("%s: %s", command, run).isOne();
    return run.out() + run.err();
  }

  private static CommandRun run(String command, String... more) {
    String[] network =
        command.contains("--profile") || command.contains("--check")
            ? new String[0]
            : new String[] {"--dir", folder.resolve("network").toString()};
    return CommandRun.of(
        Stream.of(command.split(" ", -1), more, network).flatMap(Arrays::stream).toList());
  }
}
