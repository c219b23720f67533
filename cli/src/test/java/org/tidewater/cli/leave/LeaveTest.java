package org.tidewater.cli.leave;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.CALDERA;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.MERIDIAN;
import static org.tidewater.cli.live.LiveNetwork.SHARES;
import static org.tidewater.cli.live.LiveNetwork.await;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction.Status;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;

/**
 * Alder leaves its custodian and its bank for cedar, on real processes, between a dividend's record
 * and its payment. Cedar is also the paying ledger. The steps run in order.
 */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class LeaveTest {
  private static final LedgerName HARBOR = new LedgerName("harbor-custody");
  private static final LedgerName GRANITE = new LedgerName("granite-bank");
  private static final LedgerName CEDAR = new LedgerName("cedar");
  private static final String PAGE = "docs/operate/leave.md";

  /** Well over a block's 1,000, and enough that a step can be caught half done. */
  private static final int ACCOUNTS = 6_000;

  @TempDir static Path folder;
  @AutoClose static LiveNetwork live;
  @AutoClose static Terminal terminal;

  private static String leave;

  /** What cedar is to hold in the end, by account and asset. */
  private static final Map<String, BigDecimal> EXPECTED = new TreeMap<>();

  @BeforeAll
  static void start() throws Exception {
    Topology shape =
        new Topology(
            List.of(
                new Member(MERIDIAN, LedgerKind.DEPOSITORY, null, null),
                new Member(CALDERA, LedgerKind.CENTRAL_BANK, null, null),
                new Member(HARBOR, LedgerKind.CUSTODIAN, MERIDIAN, null),
                new Member(GRANITE, LedgerKind.BANK, null, CALDERA),
                new Member(ALDER, LedgerKind.INSTITUTION, HARBOR, GRANITE),
                new Member(CEDAR, LedgerKind.INSTITUTION, MERIDIAN, CALDERA)));
    live = LiveNetwork.start(folder.resolve(NetworkFolder.DEFAULT), shape, Settings.DEFAULT);
    terminal = new Terminal(folder);
    Files.createSymbolicLink(folder.resolve("cedar"), live.network().folder().path());
    leave = "leave --timeout 60 --ledger alder --to " + live.network().folder().profileFile(CEDAR);

    List<String> accounts =
        IntStream.range(0, ACCOUNTS).mapToObj(at -> "funds/f" + at % 7 + "/a" + at).toList();
    live.client(ALDER).open(accounts).join().forEach(ItemResult::orThrow);
    Random random = new Random(1);
    List<MoveRequest> moves = new ArrayList<>();
    for (String account : accounts) {
      moves.add(MoveRequest.of("s" + account, ACCOUNT, account, SHARES, 1 + random.nextInt(999)));
      moves.add(MoveRequest.of("c" + account, ACCOUNT, account, CASH, 1 + random.nextInt(9_999)));
    }
    live.client(ALDER).move(moves).join().forEach(ItemResult::orThrow);
  }

  @Test
  @Order(1)
  void itDoesNotBeginUnlessAllIsQuiet() throws Exception {
    Map<String, BigDecimal> before = positions(ALDER);
    terminal.follow(Manual.read(PAGE).under("Prepare"));
    assertThat(live.fail("close --ledger harbor-custody --child alder"))
        .contains("child_not_empty");
    assertThat(live.fail(leave.replace("cedar.json", "alder.json"))).contains("is to be left");
    assertThat(live.fail(leave.replace("cedar.json", "granite-bank.json")))
        .contains("not an institution");

    live.succeed("transfer --ledger alder --reference due --asset USD --amount 1 --to " + ACCOUNT);
    assertThat(live.fail(leave)).contains("1 open instructions, such as due");
    live.succeed("cancel --ledger alder due");

    live.succeed("instruct --ledger alder " + firstOfAPool());
    assertThat(live.fail(leave)).contains("the rest of their pool, such as first");
    live.succeed("cancel --ledger alder first");

    live.succeed(
        "corporate-action announce div-1 --ledger meridian --currency USD --paying-ledger cedar --rate 0.0037 --record-date 30s --isin "
            + SHARES);
    await(
        "it is heard", () -> live.succeed("corporate-action list --ledger alder").contains("div"));
    assertThat(live.fail(leave)).contains("the record time of div-1");
    await("it is recorded", () -> dividendAt(ALDER) == Status.RECORDED);
    assertThat(positions(ALDER)).isEqualTo(before);
  }

  @Test
  @Order(2)
  void theCommandAndBothLeadersAreKilledOnTheWay() throws Exception {
    EXPECTED.putAll(positions(CEDAR));
    positions(ALDER).forEach((key, held) -> EXPECTED.merge(key, held, BigDecimal::add));

    ProcessHandle first = startLeaving();
    await("it gathers", () -> held(ALDER, "leave-transit") > 0 || !first.isAlive());
    first.destroyForcibly();
    first.onExit().join();

    long gathered = held(ALDER, "leave-transit");
    ProcessHandle second = startLeaving();
    await("it goes on", () -> held(ALDER, "leave-transit") != gathered || !second.isAlive());
    NodeProcess oldLeader = killLeader(ALDER);
    await("it spreads", () -> held(CEDAR, "funds") > 0 || !second.isAlive());
    second.destroyForcibly();
    NodeProcess newLeader = killLeader(CEDAR);
    oldLeader.start();
    newLeader.start();
    live.awaitWhole();

    assertThat(live.fail(leave)).contains("div-1 is yet to be paid").doesNotContain("holds");
    assertThat(positions(CEDAR)).isEqualTo(EXPECTED);
    assertThat(positions(ALDER)).isEmpty();
    assertThat(seenBy(HARBOR, ALDER)).containsExactly("1000000000", "-1000000000");
    assertThat(seenBy(GRANITE, ALDER)).containsExactly("10000000.00", "-10000000.00");
    assertThat(seenBy(MERIDIAN, CEDAR)).containsExactly("1000000000", "1000000000");
    assertThat(live.fail("close --ledger harbor-custody --child alder")).contains("may yet credit");
  }

  @Test
  @Order(3)
  void theDividendFollowsUnderFourEyes() throws Exception {
    live.succeed("open --ledger cedar paying-agent");
    live.succeed(
        "move --ledger cedar --asset USD --amount 7400000 --to paying-agent --from " + ACCOUNT);
    live.succeed("corporate-action pay div-1 --ledger meridian --total 7400000.00");
    await("it is paid", () -> dividendAt(ALDER) == Status.PAID && dividendAt(CEDAR) == Status.PAID);
    Map<String, BigDecimal> proceeds = positions(ALDER);
    assertThat(proceeds).containsKey("corporate-actions/fractions USD");
    EXPECTED.clear();
    EXPECTED.putAll(positions(CEDAR));
    proceeds.forEach((key, held) ->
        EXPECTED.merge(key.replace("corporate-", "former-corporate-"), held, BigDecimal::add));
    for (LedgerName ledger : List.of(ALDER, CEDAR)) {
      live.succeed(
          "credential issue second --role operator --ledger " + ledger, "--out", second(ledger));
      live.succeed("four-eyes --payments --moves --ledger " + ledger);
    }

    String toGather = "a second person at alder has " + proceeds.size() + " to approve";
    assertThat(live.fail(leave)).contains(toGather);
    assertThat(live.fail(leave)).as("nothing is asked twice").contains(toGather);
    decideAll(ALDER, "approve");
    assertThat(live.fail(leave)).contains("at alder has 1 to approve");
    decideAll(ALDER, "reject");
    assertThat(live.fail(leave + " --back")).contains(toGather);
    decideAll(ALDER, "approve");
    live.succeed(leave + " --back");
    assertThat(positions(ALDER)).isEqualTo(proceeds);

    assertThat(live.fail(leave)).contains(toGather);
    decideAll(ALDER, "approve");
    assertThat(live.fail(leave)).contains("at alder has 1 to approve");
    decideAll(ALDER, "approve");
    String toSpread = toGather.replace("alder", "cedar");
    assertThat(live.fail(leave)).contains(toSpread);
    Approval first = live.client(CEDAR).approvals().waiting(null).join().approvals().getFirst();
    live.succeed("reject --profile " + second(CEDAR) + " " + first.id());
    assertThat(live.fail(leave)).as("the one is asked for anew").contains(toSpread);
    decideAll(CEDAR, "approve");

    terminal.follow(Manual.read(PAGE).under("Move"));
    assertThat(positions(CEDAR)).isEqualTo(EXPECTED);
    assertThat(positions(ALDER)).isEmpty();
  }

  @Test
  @Order(4)
  void theParentsCloseItAndNeedItNoMore() throws Exception {
    terminal.follow(Manual.read(PAGE).under("Close the old ledger"));
    live.network().processesOf(ALDER).forEach(NodeProcess::kill);
    List<NodeProcess> harbor = live.network().processesOf(HARBOR);
    harbor.forEach(NodeProcess::kill);
    for (NodeProcess one : harbor) {
      one.start();
    }
    await("it serves", () -> live.run("condition --ledger harbor-custody").exitCode() == 0);
    assertThat(live.succeed("condition --ledger harbor-custody")).containsPattern("alder .*closed");
    assertThat(live.client(HARBOR).metrics().join())
        .containsPattern("suspended_children\\S* 0")
        .doesNotContain("\"alder\"");

    live.succeed("calendar --ledger meridian --cut-off 23:00");
    await(
        "a message waits for it",
        () ->
            live.client(HARBOR).operator().condition().join().links().stream()
                .anyMatch(link -> link.closed() != null && link.acknowledged() < link.sent()));
    live.succeed("drain --ledger harbor-custody --wait=60");
  }

  private static Path firstOfAPool() throws IOException {
    return Files.writeString(
        folder.resolve("first.xml"),
        """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr>
        <TxId>first</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>RECE</SctiesMvmntTp><Pmt>FREE</Pmt></SttlmTpAndAddtlParams>
        <NbCounts><TtlNb><CurInstrNb>1</CurInstrNb><TtlOfLkdInstrs>2</TtlOfLkdInstrs></TtlNb></NbCounts>
        <Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><PoolId>block</PoolId></Ref></Lnkgs>
        <TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt></TradDtls>
        <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
        <QtyAndAcctDtls><SttlmQty><Qty><Unit>10</Unit></Qty></SttlmQty><SfkpgAcct><Id>%s</Id></SfkpgAcct></QtyAndAcctDtls>
        <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
        </SctiesSttlmTxInstr></Document>
        """
            .formatted(LocalDate.now(ZoneOffset.UTC).plusDays(2), SHARES, ACCOUNT));
  }

  private static ProcessHandle startLeaving() throws IOException {
    String pid =
        terminal.type(
            "./tidewater leave --timeout 60 --ledger alder --to cedar/clients/cedar.json >>run.log 2>&1 & disown; echo $!");
    return ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow();
  }

  private static NodeProcess killLeader(LedgerName ledger) {
    NodeProcess leader =
        live.network().processesOf(ledger).get(live.client(ledger).status(false).join().leader());
    leader.kill();
    return leader;
  }

  /** The units of all assets in a group. */
  private static long held(LedgerName ledger, String group) {
    return live
        .client(ledger)
        .balances(BalanceRequest.TOTALS.withLevels(1).asItStands())
        .join()
        .accounts()
        .stream()
        .filter(one -> one.account().equals(group))
        .flatMap(one -> one.holdings().stream())
        .mapToLong(BalancePage.Holding::balanceUnits)
        .sum();
  }

  private static void decideAll(LedgerName ledger, String verb) throws IOException {
    Path list = Files.createTempDirectory(folder, "approvals").resolve("list.csv");
    live.succeed("approvals --profile " + second(ledger) + " --out " + list);
    live.succeed(verb + " --timeout 60 --profile " + second(ledger) + " --file " + list);
  }

  private static String second(LedgerName ledger) {
    return folder.resolve(ledger + "-second.json").toString();
  }

  private static Status dividendAt(LedgerName ledger) {
    return live.client(ledger)
        .corporateActions()
        .find("div-1", Consistency.AS_IT_STANDS)
        .join()
        .status();
  }

  private static List<String> seenBy(LedgerName parent, LedgerName child) throws IOException {
    return ApiAccess.of(live.client(parent)).postings("@" + child).stream()
        .map(one -> one.amount().toPlainString())
        .toList();
  }

  /** Read apart from the command's own code. */
  private static Map<String, BigDecimal> positions(LedgerName ledger) throws IOException {
    Map<String, BigDecimal> all = new TreeMap<>();
    var page = live.client(ledger).snapshots().balances(BalanceRequest.TOTALS.withLevels(5));
    for (var account : page.accounts()) {
      account.holdings().stream()
          .filter(one -> account.leaf() && one.balanceUnits() != 0)
          .forEach(
              one -> all.put(account.account() + " " + one.asset(), new BigDecimal(one.balance())));
    }
    return all;
  }
}
