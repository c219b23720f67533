package org.tidewater.cli.rulebook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.validator.routines.checkdigit.ISINCheckDigit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.BusinessDay;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.LedgerName;

/** Business days, fails and instruments, on real processes. */
@Timeout(300)
class RulebookTest {
  private static final String BOND = "DE0001102580";
  private static final String FUND = "LU0274208692";

  @TempDir static Path folder;
  @AutoClose static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    Path list =
        Files.writeString(
            folder.resolve("list.csv"),
            "isin,kind,decimals\n%s,Face amount,2\n%s,units,3\n".formatted(BOND, FUND));
    assertThat(live.fail("instruments --ledger alder --add " + list))
        .contains("only the depository");
    assertALateConflictListsNothing(LiveNetwork.SHARES + ",units,4");
    live.succeed("instruments --ledger meridian --add " + list);
    for (String ledger : List.of("alder", "birch")) {
      await("instruments --ledger " + ledger, "face_amount");
    }
    live.succeed("open --ledger meridian issuer/new");
  }

  /**
   * The zone is one where it is about noon, and the closed weekday is tomorrow's, whenever this
   * runs.
   */
  @Test
  void aFailIsCarriedOverAClosedDayAndSettlesWhenTheCalendarLetsIt() throws InterruptedException {
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    LocalDate today = now.toLocalDate();
    String open =
        Stream.of(DayOfWeek.values())
            .filter(day -> day != today.plusDays(1).getDayOfWeek())
            .map(Json::name)
            .collect(Collectors.joining(","));
    live.succeed(
        "calendar --ledger meridian --cut-off 20:00 --weekdays "
            + open
            + " --zone="
            + ZoneOffset.ofHours(12 - now.getHour()));
    live.succeed("tolerances --ledger meridian --set USD=7");
    for (String ledger : List.of("alder", "birch", "caldera")) {
      await("tolerances --ledger " + ledger, "7.00");
    }
    String terms =
        " --by-name --isin %s --quantity 5 --currency USD --account %s --settlement-date "
            .formatted(LiveNetwork.SHARES, ACCOUNT);
    String sell =
        "instruct --ledger alder --side sell --counterparty birch --amount 50 --hold --reference t"
            + terms;
    assertThat(live.fail(sell + today.plusDays(1))).contains("not_a_business_day");
    live.succeed(sell + today);
    live.succeed(
        "instruct --ledger birch --side buy --counterparty alder --amount 56 --reference t"
            + terms
            + today);
    awaitAdvice(ALDER, "<Mtchd");
    awaitAdvice(BIRCH, "<Mtchd");

    live.succeed("calendar --ledger meridian --cut-off 09:00");
    awaitAdvice(ALDER, "<Flng><Rsn><Cd><Cd>PREA");
    awaitAdvice(BIRCH, "<Flng><Rsn><Cd><Cd>CYCL");
    assertThat(live.client(BIRCH).lookUp("t").join().businessDay())
        .returns(today.plusDays(2).toString(), BusinessDay::date)
        .returns(false, BusinessDay::ownFail);
    assertThat(live.succeed("fails --ledger alder"))
        .contains(",t," + today + ",true,hold,deliver,");
    assertThat(live.succeed("fails --ledger birch"))
        .contains("false,other_side,receive,", ",5,USD,50.00,alder");

    live.succeed("release t --ledger alder");
    live.succeed("calendar --ledger meridian --cut-off 20:00");
    await("lookup t --ledger birch", "settled");
  }

  @Test
  void aBondSettlesByFaceAmountWithItsInterest() throws IOException, InterruptedException {
    issueToAlder(BOND, "250000.50");
    Path file = folder.resolve("bond.xml");
    Files.writeString(file, bondMessage("Unit"));
    assertThat(live.fail("instruct --ledger alder " + file)).contains("give FaceAmt");
    Files.writeString(file, bondMessage("FaceAmt"));
    assertThat(
            live.succeed(
                "instruct --check " + file + " --instruments " + folder.resolve("list.csv")))
        .contains("\"100000.25\"", "\"accrued_interest\":\"512.33\"");

    trade("bond", BOND, "Face amount", "100000.25", "512.33");
    assertThat(live.client(BIRCH).files().confirmation("bond").join().text())
        .contains("<FaceAmt>100000.25<", "<AcrdIntrstAmt><Amt Ccy=\"USD\">512.33<");
    await("holdings --ledger alder", "<FaceAmt>150000.25<");

    live.succeed(
        "instruct --ledger birch --reference odd --side buy --counterparty alder --isin %s --quantity 9 --currency USD --amount 9 --accrued-interest 1 --account %s"
            .formatted(BOND, ACCOUNT));
    live.succeed("amend odd --ledger birch --accrued-interest 0.25");
    assertThat(live.succeed("lookup odd --json --ledger birch"))
        .contains("\"accrued_interest\":\"0.25\"");
  }

  @Test
  void aFundSettlesInFractionsAndAnUnlistedIsinIsRefused()
      throws IOException, InterruptedException {
    issueToAlder(FUND, "10.5");
    trade("fund", FUND, "Quantity", "1.125", "");
    assertThat(live.succeed("balances --ledger birch --asset " + FUND)).contains("1.125");

    String receive = "transfer --ledger birch --to " + ACCOUNT + " --asset ";
    assertThat(live.fail(receive + FUND + " --amount 0.0001")).contains("3 decimals");
    assertThat(live.fail(receive + "US0378331005 --amount 1")).contains("unknown_instrument");

    Path export = folder.resolve("birch.audit");
    Path statement = folder.resolve("birch.json");
    live.succeed("audit export --ledger birch " + export);
    live.succeed("statement @birch --json --ledger meridian --out " + statement);
    live.succeed("audit verify " + export + " --parent " + statement);
  }

  @Test
  void noCopyOfARefusedIssueIsBookedOnceItsIsinIsListed() {
    String issue =
        "issue --ledger meridian --reference early --account issuer/new --asset IE00B4L5Y983 --amount 1.5";
    assertThat(live.fail(issue)).contains("unknown_instrument");
    live.succeed("instruments --ledger meridian IE00B4L5Y983 --kind units --decimals 1");
    assertThat(live.run(issue).exitCode()).isNotZero();
  }

  @Test
  void aLongListThatIsRefusedListsNothing() throws IOException {
    assertALateConflictListsNothing(FUND + ",units,4");
    assertALateConflictListsNothing(BOND + ",units,2");
  }

  private static void assertALateConflictListsNothing(String lastRow) throws IOException {
    StringBuilder rows = new StringBuilder("isin,kind,decimals\n");
    for (int i = 0; i < 1_100; i++) {
      String stem = "LU%09d".formatted(i);
      IntStream.range(0, 10)
          .mapToObj(digit -> stem + digit)
          .filter(ISINCheckDigit.ISIN_CHECK_DIGIT::isValid)
          .forEach(isin -> rows.append(isin).append(",units,4\n"));
    }
    Path file = Files.writeString(folder.resolve("long.csv"), rows + lastRow + "\n");
    assertThat(live.fail("instruments --ledger meridian --add " + file))
        .contains(lastRow.substring(0, 12));
    assertThat(live.succeed("instruments --ledger meridian")).doesNotContain("LU00000");
  }

  @Test
  void aCalendarThatWouldNotDoAsAskedIsRefused() {
    String calendar = "calendar --ledger meridian ";
    assertThat(live.run(calendar + "--weekdays mon,tue --reopen 2040-01-01").toString())
        .contains("2040-01-01 is a sunday");
    assertThat(live.run(calendar + "--holidays 2040-01-02 --reopen 2040-01-02").toString())
        .contains("in both");
    assertThat(live.run(calendar + "--holidays 2040-01-02,2040-02-30").toString())
        .contains("--holidays 2040-02-30: must be a date");
  }

  @Test
  void theSameSettingsAreStillSentToTheDepository() {
    assertThat(live.fail("calendar --ledger alder --opens 00:00")).contains("only the depository");
  }

  @Test
  void hiddenFilesAmongCardsArePassedOver() throws IOException {
    Path cards = Files.createDirectory(folder.resolve("cards"));
    Files.writeString(
        cards.resolve("birch.json"), live.succeed("counterparty card --ledger birch"));
    Files.write(cards.resolve("._birch.json"), new byte[] {0, 5, 22, 7});
    assertThat(live.succeed("counterparty add --ledger alder " + cards)).contains("birch");
  }

  private static void issueToAlder(String isin, String quantity) {
    String leg = " --asset " + isin + " --amount " + quantity;
    live.succeed("issue --ledger meridian --account issuer/new" + leg);
    String ticket =
        live.succeed("transfer --ledger alder --to " + ACCOUNT + leg)
            .strip()
            .replaceAll("(?s).* ", "");
    live.succeed("transfer --ledger meridian --wait --from issuer/new --ticket " + ticket + leg);
    // A fresh read waits for the credit, so that the sale is never short and does not pause.
    assertThat(live.succeed("balances --ledger alder --asset " + isin)).contains(quantity);
  }

  private static void trade(
      String reference, String isin, String title, String quantity, String interest)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS);
    for (String side : List.of("sell,birch", "buy,alder")) {
      Path file =
          Files.writeString(
              folder.resolve(reference + ".csv"),
              "Ref,Side,Counterparty,ISIN,%s,Ccy,Amount,Accrued interest,Deadline,Account\n%s,%s,%s,%s,USD,99512.58,%s,%s,%s\n"
                  .formatted(title, reference, side, isin, quantity, interest, deadline, ACCOUNT));
      live.succeed(
          "instruct --by-name " + file + " --ledger " + (side.startsWith("sell") ? ALDER : BIRCH));
    }
    LiveNetwork.await(
        "it settles",
        () -> live.client(BIRCH).lookUp(reference).join().status() == InstructionStatus.SETTLED);
  }

  private static String bondMessage(String kind) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.12"><SctiesSttlmTxInstr>
      <TxId>iso</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
      <TradDtls><SttlmDt><Dt><Dt>2030-01-31</Dt></Dt></SttlmDt></TradDtls>
      <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
      <QtyAndAcctDtls><SttlmQty><Qty><%s>100000.25</%2$s></Qty></SttlmQty><SfkpgAcct><Id>a</Id></SfkpgAcct></QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <SttlmAmt><Amt Ccy="USD">99512.58</Amt></SttlmAmt>
      <OthrAmts><AcrdIntrstAmt><Amt Ccy="USD">512.33</Amt></AcrdIntrstAmt></OthrAmts>
    </SctiesSttlmTxInstr></Document>
    """
        .formatted(BOND, kind);
  }

  private static void await(String command, String text) throws InterruptedException {
    LiveNetwork.await(command + " shows " + text, () -> live.run(command).out().contains(text));
  }

  private static void awaitAdvice(LedgerName ledger, String text) throws InterruptedException {
    await("advice t --ledger " + ledger, text);
  }
}
