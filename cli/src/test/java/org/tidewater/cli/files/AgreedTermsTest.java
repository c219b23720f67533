package org.tidewater.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;
import static org.tidewater.cli.live.LiveNetwork.CASH;
import static org.tidewater.cli.live.LiveNetwork.SHARES;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FileReport;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** The parties and the settlement day that both sides state must agree, however they are sent. */
@Timeout(180)
class AgreedTermsTest {
  private static final String TERMS =
      " --isin "
          + SHARES.code()
          + " --quantity 7 --amount 70.50 --currency USD --account "
          + ACCOUNT;

  private static LiveNetwork live;
  private static LocalDate date;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException, InterruptedException {
    live = LiveNetwork.start(folder.resolve("network"));
    date = SettlementDay.of(Instant.now()).plusDays(4);
  }

  @AfterAll
  static void stop() throws IOException {
    live.close();
  }

  @Test
  void aMessageThatNamesOtherPartiesIsRefused() {
    String ticket = send(ALDER, sese023("iso", null, date, "ALDRGB2L", "BIRCGB2L")).ticket();

    refused("party", BIRCH, sese023("iso-1", ticket, date, "ALDRGB2L", "CEDRGB2L"));
    refused("counterparty", BIRCH, sese023("iso-2", ticket, date, "DOGWGB2L", "BIRCGB2L"));
    refused(
        "settlement_date",
        BIRCH,
        sese023("iso-3", ticket, date.minusDays(1), "ALDRGB2L", "BIRCGB2L"));
    refused(
        "settlement_date",
        BIRCH,
        sese023("iso-4", ticket, date.plusDays(1), "ALDRGB2L", "BIRCGB2L"));
    assertThat(send(BIRCH, sese023("iso", ticket, date, "ALDRGB2LXXX", "BIRCGB2L")).error())
        .isNull();
  }

  @Test
  void aRowsCounterpartyIsHeldToTheOtherLedgersName() {
    String forCedar = send(ALDER, csv("csv-cedar", null, "Cedar")).ticket();
    String forBirch = send(ALDER, csv("csv", null, "Birch")).ticket();

    refused("ticket", BIRCH, csv("csv-1", forCedar, "Alder"));
    refused("counterparty", BIRCH, csv("csv-2", forBirch, "Dogwood"));
    assertThat(send(BIRCH, csv("csv", forBirch, "ALDER")).error()).isNull();
    assertThat(live.client(BIRCH).lookUp("csv").join().instruction())
        .returns("birch", InstructionRequest::party)
        .returns("ALDER", InstructionRequest::counterparty);
  }

  @Test
  void aFileThatStatesNoDeadlineIsNotRefusedForOne() {
    String ticket = ticketOf("instruct --ledger alder --side sell --deadline 20d" + TERMS);
    refused("settlement_date", BIRCH, csv("undated", ticket, ""));
  }

  @Test
  void aNameThatLooksLikeABicLeavesNoSellerUnchecked() {
    String ticket = ticketOf("instruct --ledger alder --side sell --counterparty VANGUARD" + TERMS);
    String buy =
        "instruct --ledger birch --side buy --hold --party VANGUARD --ticket " + ticket + TERMS;
    assertThat(live.fail(buy + " --counterparty cedar")).contains("ticket_mismatch");
    live.succeed(buy + " --counterparty alder");
  }

  @Test
  void aCommandsNumbersArePlainDigitsToo() {
    assertThat(live.fail("instruct --ledger alder --side sell --deadline 1h --priority ٣" + TERMS))
        .contains("plain digits");
  }

  @Test
  void theOnlyDateThatIsStatedIsInBothAdvices() {
    String ticket =
        ticketOf(
            "instruct --ledger alder --reference dated --side sell --settlement-date "
                + date
                + TERMS);
    String buy = "instruct --ledger birch --side buy --ticket " + ticket + TERMS;

    assertThat(live.fail(buy + " --settlement-date " + date.minusDays(1)))
        .contains("ticket_mismatch", "settlement_date");
    live.succeed(buy + " --reference dated");
    for (LedgerName ledger : new LedgerName[] {ALDER, BIRCH}) {
      assertThat(live.client(ledger).lookUp("dated").join().settlesFrom())
          .isEqualTo(date.toString());
      assertThat(live.client(ledger).files().advice("dated").join().text())
          .contains("<SttlmDt><Dt><Dt>" + date + "<", "<Cd>FUTU<");
    }
  }

  @Test
  void aSettlementTimeIsOnTheDayAsItIsWritten() {
    String morning = date + "T08:00:00+09:00";
    String sell = "instruct --ledger alder --reference tokyo --side sell" + TERMS;
    String ticket = ticketOf(sell + " --settlement-date " + morning);
    String buy = "instruct --ledger birch --side buy --ticket " + ticket + TERMS;

    assertThat(live.fail(buy + " --settlement-date " + date.minusDays(1)))
        .contains("ticket_mismatch", "settlement_date");
    live.succeed(buy + " --settlement-date " + date);
    assertThat(ticketOf(sell + " --settlement-date " + morning)).isEqualTo(ticket);
    assertThat(live.client(ALDER).files().advice("tokyo").join().text()).contains(morning);
  }

  @Test
  void anUndatedSaleThatMaySettleOnAnyOfSeveralDaysGivesNoDate() {
    ticketOf("instruct --ledger alder --side sell --deadline 20d --reference unknown" + TERMS);

    assertThat(live.client(ALDER).files().advice("unknown").join().text())
        .contains("<SttlmDt><DtCd><Cd>UKWN<");
  }

  @Test
  void aLaterDayThatOnlyTheTakerStatesIsRefused() {
    String ticket = ticketOf("instruct --ledger alder --side sell --deadline 20d" + TERMS);
    String buy = "instruct --ledger birch --side buy --ticket " + ticket + TERMS;

    assertThat(live.fail(buy + " --settlement-date " + date))
        .contains("ticket_mismatch", "ask for a ticket that states it");
  }

  @Test
  void transfersAndInternalTradesAreHeldToTheirNamesToo() {
    String payment = " --asset USD --amount 5.00 --counterparty ";
    String ticket = ticketOf("transfer --ledger birch --to " + ACCOUNT + payment + "alder");
    String pay =
        "transfer --ledger alder --wait --ticket " + ticket + " --from " + ACCOUNT + payment;
    assertThat(live.fail(pay + "cedar")).contains("ticket_mismatch", "counterparty");
    live.succeed(pay + "birch");

    String inside = "instruct --ledger alder --internal 0" + TERMS;
    String buy =
        inside
            + " --side buy --wait --counterparty growth --ticket "
            + ticketOf(inside + " --side sell --party growth --counterparty income");
    assertThat(live.fail(buy + " --party value")).contains("ticket_mismatch", "party");
    live.succeed(buy + " --party income");
  }

  @Test
  void aTicketOfTheFirstKindStillSettles() throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(600);
    InstructionRequest sale =
        InstructionRequest.deliver("old", deadline)
            .leg(SHARES, 7, ACCOUNT)
            .against(CASH, 70_50)
            .counterparty("birch")
            .build();
    Ticket given = Ticket.parse(live.client(ALDER).instruct(sale).join().ticket());
    String old =
        new Ticket(
                0,
                given.hash(),
                false,
                given.securities(),
                given.cash(),
                given.deadline(),
                SettlementDate.NONE,
                0,
                0)
            .text();
    InstructionRequest purchase =
        sale.with(InstructionField.SIDE, InstructionRequest.Side.RECEIVE)
            .with(InstructionField.COUNTERPARTY, "alder")
            .with(InstructionField.TICKET, old);

    live.client(BIRCH).instruct(purchase).join();
    LiveNetwork.await(
        "it settles",
        () -> live.client(BIRCH).lookUp("old").join().status() == InstructionStatus.SETTLED);

    assertThat(old).startsWith("tw1.");
    assertThat(live.client(BIRCH).lookUp("old").join().instruction().ticket()).isEqualTo(old);
    assertThat(live.client(BIRCH).instruct(purchase).join().created()).isFalse();
  }

  private static String ticketOf(String command) {
    return live.succeed(command).strip().replaceAll("(?s).* ", "");
  }

  private static void refused(String field, LedgerName ledger, String file) {
    assertThat(send(ledger, file).error())
        .isNotNull()
        .returns(ErrorCode.TICKET_MISMATCH, error -> error.code())
        .returns(field, error -> error.field());
  }

  private static FileReport.Line send(LedgerName ledger, String file) {
    byte[] answer =
        live.client(ledger).files().upload(file.getBytes(UTF_8), Map.of()).join().bytes();
    return Json.MAPPER.readValue(answer, FileReport.class).rows().getFirst();
  }

  private static String csv(String reference, String ticket, String counterparty) {
    return """
    Ref,Side,ISIN,Qty,Amount,Ccy,Value Date,Account,Counterparty,Ticket
    %s,%s,%s,7,70.50,USD,%s,%s,%s,%s
    """
        .formatted(
            reference,
            ticket == null ? "sell" : "buy",
            SHARES.code(),
            date,
            ACCOUNT,
            counterparty,
            ticket == null ? "" : ticket);
  }

  private static String sese023(
      String reference, String ticket, LocalDate day, String seller, String buyer) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.12"><SctiesSttlmTxInstr>
      <TxId>%s</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>%s</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
      <TradDtls><SttlmDt><Dt><Dt>%s</Dt></Dt></SttlmDt><SttlmInstrPrcgAddtlDtls>%s</SttlmInstrPrcgAddtlDtls></TradDtls>
      <FinInstrmId><ISIN>%s</ISIN></FinInstrmId>
      <QtyAndAcctDtls><SttlmQty><Qty><Unit>7</Unit></Qty></SttlmQty><SfkpgAcct><Id>%s</Id></SfkpgAcct></QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <DlvrgSttlmPties><Pty1><Id><AnyBIC>%s</AnyBIC></Id></Pty1></DlvrgSttlmPties>
      <RcvgSttlmPties><Pty1><Id><AnyBIC>%s</AnyBIC></Id></Pty1></RcvgSttlmPties>
      <SttlmAmt><Amt Ccy="USD">70.5</Amt></SttlmAmt>
    </SctiesSttlmTxInstr></Document>
    """
        .formatted(
            reference,
            ticket == null ? "DELI" : "RECE",
            day,
            ticket == null ? "A sale" : "TICKET/" + ticket,
            SHARES.code(),
            ACCOUNT,
            seller,
            buyer);
  }
}
