package org.tidewater.cli.corporate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.HARBOR;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Entitlement;
import org.tidewater.api.json.CorporateAction.Status;
import org.tidewater.api.json.CorporateAction.Wait;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Suspense;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.live.Trading;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.protocol.value.LedgerName;

/**
 * One dividend on real processes, from its announcement to a rebuild after its payment. The steps
 * run in order, since each record time costs a wait. Birch holds shares, and is the paying ledger.
 */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class DividendsTest {
  private static final long OPENING = 1_000_000_000;
  private static final long SET_ASIDE = 777;
  private static final String DESK = "funds/small";

  /** In dollars a share, and in ten-thousandths of a cent. */
  private static final String RATE = "0.000037";

  private static final long RATE_PARTS = 37;

  @TempDir static Path folder;
  @AutoClose static LiveNetwork live;
  @AutoClose static Terminal terminal;

  /** What each institution's trading account held at the record time, by this test's own count. */
  private static final Map<LedgerName, Long> POSITIONS = new HashMap<>();

  @BeforeAll
  static void start() throws Exception {
    live = LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT));
    terminal = new Terminal(folder);
    live.succeed("open --ledger alder " + DESK);
  }

  @Test
  @Order(1)
  void aWrongAnnouncementIsRefusedAndChangesNothing() {
    String announce =
        "corporate-action announce bad --ledger meridian --currency USD --paying-ledger birch";
    String isin = announce + " --isin " + SHARES;

    assertThat(live.fail(announce + " --isin US0378331005 --rate 1 --record-date 1h"))
        .contains("unknown_instrument");
    assertThat(live.fail(isin + " --rate 1 --record-date 2020-01-02"))
        .contains("record_time_too_near");
    assertThat(live.fail(isin + " --rate 2% --record-date 1h")).contains("no percentage");
    assertThat(live.fail(isin.replace("meridian", "harbor") + " --rate 1 --record-date 1h"))
        .contains("not_a_root");
    // Only the ledger knows whether that day's cut-off is earlier.
    live.succeed(
        isin + " --rate 1 --record-date 2099-01-05 --payment-date 2099-01-05T20:00:00Z --dry-run");
    assertThat(live.fail(isin + " --rate 1 --record-date 2099-01-05 --payment-date 2099-01-04"))
        .contains("not before the record date");
    assertThat(live.succeed("corporate-action list --ledger alder"))
        .contains("no corporate action");
  }

  @Test
  @Order(2)
  void tradesAcrossTheRecordTimeCountByTheirCutOffsWhileLeadersDie() throws Exception {
    terminal.follow(Manual.read("docs/operate/backups.md").under("Back up"));
    live.client(ALDER).move(MoveRequest.of("aside", ACCOUNT, DESK, SHARES, SET_ASIDE)).join();
    Instant record;
    List<Trading.Deal> deals;
    try (Trading trading = live.trade(ALDER, BIRCH)) {
      // It must still be over 14 s away when a starved depository gets the announcement.
      record = Instant.now().plusSeconds(45).truncatedTo(ChronoUnit.SECONDS);
      Path file =
          Files.writeString(
              folder.resolve("actions.csv"),
              """
              ID;Type;ISIN;Currency;Rate;Record date
              div-1;DVCA;%1$s;USD;%2$s;%3$s
              dropped;dividend;%1$s;USD;1,5;%3$s
              """
                  .formatted(SHARES, RATE.replace('.', ','), record));
      live.succeed(
          "corporate-action announce --ledger meridian --paying-ledger birch --file " + file);
      live.succeed("corporate-action withdraw --ledger meridian dropped");
      assertThat(live.fail("corporate-action pay --ledger meridian div-1 --total 1"))
          .contains("action_conflict");
      LiveNetwork.await(
          "the record time is near", () -> Instant.now().plusSeconds(2).isAfter(record));
      restartLeader(MERIDIAN);
      restartLeader(ALDER);
      LiveNetwork.await("it is recorded", () -> at(ALDER).status() == Status.RECORDED);
      trading.awaitMoreSettled();
      deals = trading.finish();
    }

    POSITIONS.putAll(Map.of(ALDER, OPENING - SET_ASIDE, BIRCH, OPENING));
    List<Trading.Deal> before =
        deals.stream().filter(deal -> !cutOff(deal).isAfter(record)).toList();
    for (Trading.Deal deal : before) {
      POSITIONS.merge(deal.seller(), -deal.quantity(), Long::sum);
      POSITIONS.merge(deal.buyer(), deal.quantity(), Long::sum);
    }
    assertThat(before).isNotEmpty().hasSizeLessThan(deals.size());
    POSITIONS.forEach((ledger, position) ->
        assertThat(entitlementOf(ledger, ACCOUNT).position()).isEqualTo(position.toString()));
    // Each side of a trade that was struck before the record time and settled after it has a claim.
    assertThat(claims(ALDER))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            claims(BIRCH).stream().map(amount -> -amount).toList());
    LedgerClient alder = live.client(ALDER);
    CorporateAction.Claim claim =
        alder
            .corporateActions()
            .claims("div-1", null, Consistency.FRESH)
            .join()
            .claims()
            .getFirst();
    assertThat(live.succeed("lookup --ledger alder " + claim.reference()))
        .contains(
            "%s %s %s USD of div-1"
                .formatted(ACCOUNT, claim.owes() ? "owes" : "is owed", claim.amount()));
    Trading.Deal early = before.getFirst();
    assertThat(live.client(early.seller()).lookUp(early.reference()).join().claimDue()).isNull();
  }

  @Test
  @Order(3)
  void anUnfundedPayingLedgerLeavesTheVouchersAndPaysOnceItIsFunded() throws Exception {
    String pay = "corporate-action pay --ledger meridian div-1 --total ";
    assertThat(live.fail(pay + "74000.01")).contains("wrong_total");
    live.succeed("credential issue otto --role operator --ledger meridian --out " + otto());
    live.succeed("four-eyes --ledger meridian --moves");
    assertThat(live.fail(pay + "74000.00")).contains("awaiting_approval");
    assertThat(at(MERIDIAN).waitsFor()).isEqualTo(Wait.APPROVAL);
    approve("div-1: 74000.00 USD");
    live.succeed(pay + "74000.00");
    LiveNetwork.await(
        "birch is asked for cash",
        () -> live.client(BIRCH).status(false).join().alarms().containsKey("paying_agent_short"));
    assertThat(at(ALDER).waitsFor()).isEqualTo(Wait.CASH);
    assertThat(live.succeed("balances --ledger alder corporate-actions/income"))
        .contains("XVDUEUSD");
    assertThat(live.succeed("corporate-action list --ledger harbor"))
        .contains("paid in vouchers", "yet to give cash");

    restartLeader(HARBOR);
    live.succeed("open --ledger birch paying-agent");
    live.client(BIRCH)
        .move(MoveRequest.of("issuer", ACCOUNT, "paying-agent", CASH, 74_000_00))
        .join();

    for (LedgerName holder : List.of(ALDER, BIRCH)) {
      LiveNetwork.await(holder + " is paid", () -> at(holder).status() == Status.PAID);
      assertThat(paid(holder, ACCOUNT)).containsExactly(proceedsOf(POSITIONS.get(holder)));
    }
    assertThat(paid(ALDER, DESK)).containsExactly(proceedsOf(SET_ASIDE));
    assertAudited();
  }

  @Test
  @Order(4)
  void aDeskSeesOnlyItsOwnPart() {
    Path desk = folder.resolve("desk.json");
    live.succeed(
        "credential issue small --role reader --account funds --ledger alder --out " + desk);

    assertThat(live.succeed("corporate-action entitlements div-1 --profile " + desk))
        .containsPattern(DESK + " +paid +777 +0.02 +0.008749")
        .doesNotContain(ACCOUNT);
    assertThat(live.succeed("corporate-action list --json --profile " + desk))
        .contains("div-1", "withdrawn")
        .doesNotContain("position", "proceeds");
    assertThat(live.succeed("corporate-action claims div-1 --profile " + desk))
        .contains("No trade");
  }

  /** The backup is from before the announcement, and the move before the record time is lost. */
  @Test
  @Order(5)
  void aRebuiltHolderIsPaidOnceByThePositionsThatItsOperatorConfirms() throws Exception {
    String agent = live.succeed("balances --ledger birch paying-agent");
    terminal.follow(Manual.read("docs/operate/backups.md").under("Restore a backup"));
    terminal.type("./tidewater up");
    live.adoptProcesses();
    live.succeed("rebuild --ledger alder --accept-local-loss");
    live.succeed("resume --ledger alder --confirm-cards");
    live.renewProfile(ALDER);
    allocateTheTrades();
    LiveNetwork.await("it asks for a word", () -> at(ALDER).waitsFor() == Wait.CONFIRMATION);
    assertThat(paid(ALDER, ACCOUNT)).isEmpty();
    assertThat(live.succeed("corporate-action entitlements div-1 --as-it-stands --ledger alder"))
        .contains("are unconfirmed");

    String correct = "corporate-action correct div-1 --ledger alder --account ";
    live.succeed(correct + DESK + " --position " + SET_ASIDE);
    assertThat(at(ALDER).waitsFor()).isEqualTo(Wait.CORRECTION);
    live.succeed(correct + ACCOUNT + " --position " + POSITIONS.get(ALDER));
    live.succeed("corporate-action confirm div-1 --ledger alder");

    LiveNetwork.await("it is paid again", () -> at(ALDER).status() == Status.PAID);
    assertThat(paid(ALDER, ACCOUNT)).containsExactly(proceedsOf(POSITIONS.get(ALDER)));
    assertThat(paid(ALDER, DESK)).containsExactly(proceedsOf(SET_ASIDE));
    assertThat(live.succeed("balances --ledger birch paying-agent")).isEqualTo(agent);
    assertAudited();
  }

  @Test
  @Order(6)
  void underFourEyesAnAnnouncementWaitsForASecondOperator() {
    String announce =
        "corporate-action announce div-2 --ledger meridian --currency USD --rate 0.125"
            + " --record-date 2099-01-05T10:00:00Z --paying-ledger birch --isin "
            + SHARES;

    assertThat(live.fail(announce)).contains("awaiting_approval");
    assertThat(live.succeed("corporate-action list --ledger meridian")).doesNotContain("div-2");
    approve("paid at 2099-01-05T10:00:00Z, through birch");
    assertThat(live.succeed("corporate-action list --ledger meridian")).contains("div-2");
    live.succeed(announce);
  }

  private static Path otto() {
    return folder.resolve("otto.json");
  }

  /** The one request that waits at the depository, which must end with these words. */
  private static void approve(String words) {
    List<Approval> waiting = live.client(MERIDIAN).approvals().waiting(null).join().approvals();
    assertThat(waiting).singleElement().extracting(Approval::text).asString().endsWith(words);
    live.succeed("approve --profile " + otto() + " " + waiting.getFirst().id());
  }

  private static void allocateTheTrades() {
    OperatorClient operator = live.client(ALDER).operator();
    for (Suspense left = operator.suspense(null).join();
        left.legCount() > 0;
        left = operator.suspense(null).join()) {
      left.legs().stream()
          .map(leg -> leg.hash())
          .distinct()
          .map(hash -> operator.allocate(hash, null, ACCOUNT))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void assertAudited() {
    Path export = folder.resolve("alder.export");
    live.succeed("audit export --ledger alder " + export);
    for (String parent : List.of("harbor", "caldera")) {
      live.succeed(
          "statement @alder --format json --ledger " + parent + " --out " + folder.resolve(parent));
    }
    live.succeed(
        "audit verify %s --parent %s --parent %s"
            .formatted(export, folder.resolve("harbor"), folder.resolve("caldera")));
  }

  private static void restartLeader(LedgerName ledger) throws IOException {
    NodeProcess leader = live.network().leader(ledger).orElseThrow();
    leader.kill();
    leader.start();
  }

  private static CorporateAction at(LedgerName ledger) {
    return live.client(ledger).corporateActions().find("div-1", Consistency.AS_IT_STANDS).join();
  }

  private static Instant cutOff(Trading.Deal deal) {
    return live.client(deal.seller()).lookUp(deal.reference()).join().timeline().cutoffAt();
  }

  private static Entitlement entitlementOf(LedgerName ledger, String account) {
    return live.client(ledger)
        .corporateActions()
        .entitlements("div-1", account, null, Consistency.FRESH)
        .join()
        .entitlements()
        .getFirst();
  }

  /** Quantities, negative where the ledger owes. */
  private static List<Long> claims(LedgerName ledger) {
    return live
        .client(ledger)
        .corporateActions()
        .claims("div-1", null, Consistency.FRESH)
        .join()
        .claims()
        .stream()
        .map(claim -> (claim.owes() ? -1 : 1) * Long.parseLong(claim.quantity()))
        .toList();
  }

  private static String proceedsOf(long position) {
    return BigDecimal.valueOf(position * RATE_PARTS / 10_000, 2).toPlainString();
  }

  /** The amounts that its statement gives for the dividend. */
  private static List<String> paid(LedgerName ledger, String account) {
    return live.succeed("statement --ledger " + ledger + " " + account)
        .lines()
        .filter(row -> row.contains(",income,corporate-actions,div-1,"))
        .map(row -> row.split(",", -1)[5])
        .toList();
  }
}
