package org.tidewater.cli.files;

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
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.Statement;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.LedgerName;

/** A trade in parts on a running network, as each of its clients sees it. */
@Timeout(300)
class PartsLinkTest {
  @TempDir static Path folder;
  @AutoClose private static LiveNetwork live;

  @BeforeAll
  static void start() throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    for (String ledger : List.of("alder", "birch")) {
      assertThat(live.succeed("partials --ledger " + ledger)).contains("is off");
      assertThat(live.succeed("partials --on --ledger " + ledger)).contains("is on");
      live.succeed("pause-policy --set off --ledger " + ledger);
    }
  }

  @Test
  void whatHasSettledAndWhatRemainsShowEverywhereUntilTheRestIsCancelled() throws Exception {
    stock("cut", 70);
    live.succeed(sale("cut") + " --least-part 20");
    buy("cut");
    awaitSettled("cut", "60");

    assertThat(live.succeed("lookup --ledger birch cut")).contains("60 settled, 40 remaining");
    Message advice = Message.allIn(live.succeed("advice --ledger alder cut")).getFirst();
    assertThat(advice.at("SttlmQty/Qty/Unit") + " " + advice.at("SttlmAmt/Amt"))
        .isEqualTo("40 1000.01");
    assertThat(advice.each("Rsn")).map(one -> one.at("Cd/Cd")).containsExactly("LACK", "PART");
    assertThat(confirmations("cut"))
        .containsExactly("PAIN 20 500.00 80", "PAIN 20 500.00 60", "PAIN 20 500.00 40");
    assertThat(Message.allIn(live.succeed("pending --ledger alder"))).hasSize(1);
    for (String format : List.of("semt017", "camt054")) {
      String statement = live.succeed("statement cut --ledger alder --format " + format);
      assertThat(Message.allIn(statement)).hasSize(1);
      assertThat(statement).contains("20 settled, 80 remaining", "60 settled, 40 remaining");
    }

    assertThat(
            Json.MAPPER
                .readValue(live.succeed("statement cut --ledger alder --json"), Statement.class)
                .movements())
        .map(one -> one.settledQuantity() + "/" + one.remainingQuantity())
        .containsExactly("null/null", "20/80", "20/80", "40/60", "40/60", "60/40", "60/40");
    assertThat(live.succeed("statement cut --ledger alder").lines())
        .anyMatch(row -> row.endsWith(",child_position,settled_quantity,remaining_quantity"))
        .filteredOn(row -> row.endsWith(",60,40"))
        .hasSize(2);

    assertThat(live.fail("cancel --ledger alder cut")).contains("the request stands");
    live.succeed("cancel --ledger birch cut");

    for (LedgerName ledger : List.of(ALDER, BIRCH)) {
      LiveNetwork.await("it ends", () -> stateOf(ledger, "cut").status().isFinal());
      assertThat(stateOf(ledger, "cut").status()).isEqualTo(InstructionStatus.PARTLY_SETTLED);
    }
    assertThat(live.succeed("lookup --ledger alder cut")).contains("60 settled, 40 cancelled");
    assertThat(live.client(BIRCH).events(0, 100).join().events())
        .filteredOn(event -> event.reference().equals("cut"))
        .map(event -> event.parts().text(event.status()))
        .containsExactly("60 settled, 40 cancelled");
    assertThat(Message.allIn(live.succeed("advice --ledger alder --after 0")))
        .filteredOn(one -> one.at("AcctOwnrTxId").equals("cut"))
        .map(one -> one.kind().substring(0, "sese.025".length()))
        .containsExactly("sese.025", "sese.025", "sese.025", "sese.024");
  }

  @Test
  void theLastPartTakesWhatIsLeftOfTheSharesAndTheCash() throws Exception {
    live.succeed("changes --start --ledger alder");
    stock("done", 50);
    live.succeed(sale("done") + " --least-part 40");
    buy("done");
    awaitSettled("done", "40");

    live.client(ALDER).move(MoveRequest.of("more", ACCOUNT, "done", SHARES, 50)).join();

    LiveNetwork.await(
        "it settles", () -> stateOf(ALDER, "done").status() == InstructionStatus.SETTLED);
    assertThat(confirmations("done"))
        .containsExactly("PAIN 40 1000.00 60", "PAIN 40 1000.00 20", "PARC 20 500.01 0");
    assertThat(Message.allIn(live.succeed("changes --iso --ledger alder")))
        .filteredOn(
            one -> one.kind().startsWith("sese.025") && one.at("AcctOwnrTxId").equals("done"))
        .map(one -> one.at("SttldQty/Qty/Unit"))
        .containsExactly("40", "40", "20");
  }

  /** The zone is one where it is about noon, whenever this runs. */
  @Test
  void filesSayWhichTradesMaySplitAndTheirAnswersAndFailsShowTheRest() throws Exception {
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    LocalDate today = now.toLocalDate();
    live.succeed(
        "calendar --ledger meridian --weekdays mon,tue,wed,thu,fri,sat,sun --cut-off 20:00 --zone="
            + ZoneOffset.ofHours(12 - now.getHour()));
    for (String ledger : List.of("alder", "birch")) {
      LiveNetwork.await(
          "it has the calendar",
          () -> live.succeed("calendar --ledger " + ledger).contains("20:00"));
    }
    String row = "%1$s,buy,%2$s,100,2000000,USD,%3$s,%4$s,alder,%1$s\n";
    Path purchases =
        Files.writeString(
            folder.resolve("purchases.csv"),
            "reference,side,isin,quantity,amount,currency,settlement_date,securities_account,"
                + "counterparty,common_id\n"
                + row.formatted("NPAR", SHARES.code(), today, ACCOUNT)
                + row.formatted("PART", SHARES.code(), today, ACCOUNT));
    Path answer = folder.resolve("answer.csv");
    String instruct = "instruct --ledger birch " + purchases + " --out " + answer;
    live.succeed(instruct);
    assertThat(Files.readAllLines(answer).getFirst()).endsWith(",matching,matched_amount");

    sellByMessage("NPAR", "", today);
    sellByMessage("PART", "LEASTPART/20", today);
    awaitSettled("PART", "60");

    assertThat(stateOf(ALDER, "NPAR").status()).isEqualTo(InstructionStatus.SHORT);
    assertThat(stateOf(ALDER, "NPAR").parts()).isNull();
    assertThat(stateOf(BIRCH, "PART").parts().settledQuantity()).isEqualTo("60");
    Files.delete(answer);
    live.succeed(instruct);
    assertThat(Files.readAllLines(answer))
        .map(line -> line.substring(line.indexOf(",match")))
        .containsExactly(
            ",matching,matched_amount,settled_quantity,remaining_quantity",
            ",matched,2000000.00,0,100",
            ",matched,2000000.00,60,40");
    live.succeed("calendar --ledger meridian --cut-off 09:00");
    LiveNetwork.await(
        "the rest fails",
        () -> live.succeed("fails --ledger alder").contains(",40,USD,800000.00,birch,60"));
  }

  /** Its reference is what it says of parts. */
  private static void sellByMessage(String code, String mark, LocalDate day) throws Exception {
    String account = code.toLowerCase(Locale.ROOT);
    stock(account, 70);
    Path file =
        Files.writeString(
            folder.resolve(code + ".xml"),
            """
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.12"><SctiesSttlmTxInstr>
              <TxId>%1$s</TxId>
              <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>%1$s</CmonId></SttlmTpAndAddtlParams>
              <TradDtls><SttlmDt><Dt><Dt>%2$s</Dt></Dt></SttlmDt><SttlmInstrPrcgAddtlDtls>MATCH/NAME %3$s</SttlmInstrPrcgAddtlDtls></TradDtls>
              <FinInstrmId><ISIN>%4$s</ISIN></FinInstrmId>
              <QtyAndAcctDtls><SttlmQty><Qty><Unit>100</Unit></Qty></SttlmQty><SfkpgAcct><Id>%5$s</Id></SfkpgAcct></QtyAndAcctDtls>
              <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp><PrtlSttlmInd>%1$s</PrtlSttlmInd></SttlmParams>
              <RcvgSttlmPties><Pty1><Id><NmAndAdr><Nm>birch</Nm></NmAndAdr></Id></Pty1></RcvgSttlmPties>
              <SttlmAmt><Amt Ccy="USD">2000000</Amt></SttlmAmt>
            </SctiesSttlmTxInstr></Document>
            """
                .formatted(code, day, mark, SHARES.code(), account));
    live.succeed("instruct --ledger alder " + file);
    LiveNetwork.await("it is matched", () -> stateOf(ALDER, code).matchedAmount() != null);
  }

  @ParameterizedTest
  @CsvSource({
    "--least-part 6, least_part",
    "--least-part 20 --whole, least_part",
    "--least-part 0, least_part"
  })
  void aLeastPartThatCannotHoldIsRefusedByName(String options, String field) {
    assertThat(live.fail(sale("unfit") + " " + options).replace('-', '_')).contains(field);
  }

  private static void stock(String account, long shares) {
    live.client(ALDER).open(account).join();
    live.client(ALDER)
        .move(MoveRequest.of("for " + account, ACCOUNT, account, SHARES, shares))
        .join();
  }

  private static String sale(String id) {
    return "instruct --ledger alder --side sell --counterparty birch --quantity 100 --currency USD"
        + " --amount 2500.01 --isin %s --account %2$s --reference %2$s --common-id %2$s"
            .formatted(SHARES.code(), id);
  }

  private static void buy(String id) {
    live.client(BIRCH)
        .instruct(
            InstructionRequest.receive(id, Instant.now().plusSeconds(3_600))
                .leg(SHARES, 100, ACCOUNT)
                .against(CASH, 2_500_01)
                .byName("alder")
                .commonId(id)
                .leastPart(SHARES, 10)
                .build())
        .join();
  }

  private static List<String> confirmations(String id) throws Exception {
    return Message.allIn(live.succeed("advice --ledger alder --confirmation " + id)).stream()
        .map(one ->
            String.join(
                " ",
                one.at("PrtlSttlm"),
                one.at("SttldQty/Qty/Unit"),
                one.at("SttldAmt/Amt"),
                one.at("RmngToBeSttldQty/Unit")))
        .toList();
  }

  private static InstructionState stateOf(LedgerName ledger, String reference) {
    return live.client(ledger).lookUp(reference).join();
  }

  private static void awaitSettled(String id, String quantity) throws InterruptedException {
    LiveNetwork.await(
        quantity + " settle",
        () -> {
          var parts = stateOf(ALDER, id).parts();
          return parts != null && parts.settledQuantity().equals(quantity);
        });
  }
}
