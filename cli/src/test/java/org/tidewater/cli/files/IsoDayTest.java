package org.tidewater.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.files.IsoLinkTest.document;
import static org.tidewater.cli.files.IsoLinkTest.query;
import static org.tidewater.cli.live.LiveNetwork.ACCOUNT;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.BIRCH;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;

/**
 * A manager's and a dealer's back offices run one business day in ISO 20022 alone, and the
 * manager's leader dies in the middle of a block. Only the setting up uses anything else.
 */
@Timeout(600)
class IsoDayTest {
  private static final String ISIN = LiveNetwork.SHARES.code();

  @TempDir Path folder;
  @AutoClose private LiveNetwork live;

  /** It is about noon there, so the day neither begins nor ends during the test. */
  private final ZoneId zone =
      ZoneId.of("Etc/GMT%+d".formatted(LocalTime.now(ZoneOffset.UTC).getHour() - 12));

  private final LocalDate today = LocalDate.now(zone);
  private final BackOffice manager = new BackOffice(ALDER, "birch", "RECE");
  private final BackOffice dealer = new BackOffice(BIRCH, "alder", "DELI");
  private int messages;

  /** One institution's link, with all that has been pushed to it. */
  private final class BackOffice {
    final LedgerName ledger;
    final String other;
    final String side;
    final List<Message> heard = new CopyOnWriteArrayList<>();

    BackOffice(LedgerName ledger, String other, String side) {
      this.ledger = ledger;
      this.other = other;
      this.side = side;
    }

    void listen() {
      live.succeed("changes --start --ledger " + ledger);
      var _ =
          live.client(ledger)
              .changes()
              .followInIso(0, (_, all) -> all.forEach(xml -> heard.add(new Message(xml))));
    }

    Message hears(String kind, String... texts) throws InterruptedException {
      Predicate<Message> fits =
          one -> one.kind().equals(kind) && Stream.of(texts).allMatch(one.xml()::contains);
      LiveNetwork.await(
          ledger + " hears a " + kind + " with " + List.of(texts),
          () -> heard.stream().anyMatch(fits));
      return heard.stream().filter(fits).findFirst().orElseThrow();
    }

    List<Message> send(String... all) throws Exception {
      return Message.allIn(
          live.succeed(
              "send --by-name --timeout 60 --ledger " + ledger, write(String.join("", all))));
    }

    List<Message> read(String command) throws Exception {
      return Message.allIn(live.succeed(command + " --timeout 60 --ledger " + ledger));
    }

    /** At 10.00 a share. */
    String instruct(String id, String trade, String account, int shares) {
      return document(
          "sese.023.001.12",
          "SctiesSttlmTxInstr",
          """
          <TxId>%1$s</TxId>
          <SttlmTpAndAddtlParams><SctiesMvmntTp>%2$s</SctiesMvmntTp><Pmt>APMT</Pmt><CmonId>%3$s</CmonId></SttlmTpAndAddtlParams>
          <TradDtls><TradId>venue-%1$s</TradId><SttlmDt><Dt><Dt>%4$s</Dt></Dt></SttlmDt><TradTxCond><Cd>NEGO</Cd></TradTxCond></TradDtls>
          <FinInstrmId><ISIN>%5$s</ISIN></FinInstrmId>
          <QtyAndAcctDtls><SttlmQty><Qty><Unit>%6$d</Unit></Qty></SttlmQty><SfkpgAcct><Id>%7$s</Id></SfkpgAcct></QtyAndAcctDtls>
          <SttlmParams><SctiesTxTp><Cd>PORT</Cd></SctiesTxTp><SttlmTxCond><Cd>RESI</Cd></SttlmTxCond></SttlmParams>
          <%8$s><Pty1><Id><NmAndAdr><Nm>%9$s</Nm></NmAndAdr></Id></Pty1></%8$s>
          <SttlmAmt><Amt Ccy="USD">%6$d0</Amt><CdtDbtInd>%10$s</CdtDbtInd></SttlmAmt>
          """
              .formatted(
                  id,
                  side,
                  trade,
                  today,
                  ISIN,
                  shares,
                  account,
                  side.equals("DELI") ? "RcvgSttlmPties" : "DlvrgSttlmPties",
                  other,
                  side.equals("DELI") ? "CRDT" : "DBIT"));
    }

    String cancel(String id) {
      return document(
          "sese.020.001.07",
          "SctiesTxCxlReq",
          "<AcctOwnrTxId><SctiesSttlmTxId><TxId>%s</TxId><SctiesMvmntTp>%s</SctiesMvmntTp><Pmt>APMT</Pmt></SctiesSttlmTxId></AcctOwnrTxId>"
              .formatted(id, side));
    }
  }

  @Test
  void aWholeDay() throws Exception {
    setUp();
    aPooledBlockAcrossAFailover();
    aMismatchAndItsAmendment();
    aHoldAndItsRelease();
    aCancelThatBothSidesMustAskFor();
    aFail();
    theClosingStatements();

    for (BackOffice office : List.of(manager, dealer)) {
      List<Message> kept = office.read("changes --iso");
      LiveNetwork.await("the stream has all", () -> office.heard.size() >= kept.size());
      assertThat(office.heard)
          .as("each once, and in order")
          .startsWith(kept.toArray(Message[]::new));
    }
    assertThat(dealer.heard).noneMatch(one -> one.xml().matches(".*(fund/|P-\\d|>30<|>60<).*"));
  }

  private void setUp() throws Exception {
    live = LiveNetwork.start(folder.resolve("network"));
    live.succeed("counterparty exchange --dir " + live.network().folder().path());
    publishCutOff("23:00");
    String positions =
        write("account,asset,amount\nfund/a,USD,5000\nfund/b,USD,\"5,000.00\"\nfund/c,USD,0\n");
    for (int run = 0; run < 2; run++) {
      live.succeed("load positions --ledger alder --from " + ACCOUNT, positions);
    }
    manager.listen();
    dealer.listen();
  }

  private void publishCutOff(String time) throws InterruptedException {
    live.succeed(
        "calendar --ledger meridian --weekdays mon,tue,wed,thu,fri,sat,sun --opens 01:00 --zone %s --cut-off %s"
            .formatted(zone, time));
    for (LedgerName ledger : List.of(ALDER, BIRCH)) {
      LiveNetwork.await(
          "it has the calendar", () -> live.succeed("calendar --ledger " + ledger).contains(time));
    }
  }

  private String part(int number, String account, int shares) {
    return manager
        .instruct("P-" + number, "block", account, shares)
        .replace(
            "<TradDtls>",
            "<NbCounts><TtlNb><CurInstrNb>%d</CurInstrNb><TtlOfLkdInstrs>3</TtlOfLkdInstrs></TtlNb></NbCounts>"
                    .formatted(number)
                + "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><PoolId>POOL</PoolId></Ref></Lnkgs><TradDtls>");
  }

  private void aPooledBlockAcrossAFailover() throws Exception {
    String paidByA =
        part(3, "fund/c", 10)
            .replace("</SfkpgAcct>", "</SfkpgAcct><CshAcct><Prtry>fund/a</Prtry></CshAcct>");
    IsoSchemas.validate(paidByA);
    assertThat(manager.send(paidByA, part(1, "fund/a", 30)))
        .map(Message::status)
        .containsExactly("PdgPrcg OTHR", "PdgPrcg OTHR");
    assertThat(manager.read("pending").getFirst().each("Txs"))
        .map(one -> one.atEach("AcctOwnrTxId", "PoolId", "SfkpgAcct/Id", "PdgPrcg//Cd/Cd"))
        .containsExactly("P-1 POOL fund/a OTHR", "P-3 POOL fund/c OTHR");
    NodeProcess leader =
        live.network().processesOf(ALDER).get(live.client(ALDER).status(false).join().leader());
    leader.kill();

    assertThat(manager.send(part(1, "fund/a", 30), part(2, "fund/b", 60), query("P-3")))
        .map(one -> one.at("AcctOwnrTxId") + " " + one.status() + " " + one.at("Unit"))
        .containsExactly("P-1 PdgPrcg OTHR 30", "P-2 AckdAccptd 60", "P-3 AckdAccptd 10");
    Message alleged = dealer.hears("sese.028");
    assertThat(alleged.atEach("Unit", "Amt")).isEqualTo("100 1000.00");
    // Within the tolerance, so the largest cash account pays a dollar more.
    dealer.send(dealer.instruct("D-1", "block", ACCOUNT, 100).replace(">1000<", ">1001<"));

    dealer.hears("sese.029", ">" + alleged.at("TxId") + "<");
    manager.hears("sese.025", ">P-3<");
    assertThat(manager.heard.stream().filter(one -> one.kind().equals("sese.025")))
        .map(one ->
            one.atEach(
                "AcctOwnrTxId",
                "PoolId",
                "SfkpgAcct/Id",
                "Unit",
                "CshAcct/Prtry",
                "SttldAmt/Amt",
                "TradId",
                "SctiesTxTp/Cd"))
        .containsExactly(
            "P-1 POOL fund/a 30 fund/a 300.00 venue-P-1 PORT",
            "P-2 POOL fund/b 60 fund/b 601.00 venue-P-2 PORT",
            "P-3 POOL fund/c 10 fund/a 100.00 venue-P-3 PORT");
    assertThat(manager.read("advice --confirmation P-2"))
        .containsExactly(manager.hears("sese.025", ">P-2<"));
    leader.start();
    live.awaitWhole();
  }

  private void aMismatchAndItsAmendment() throws Exception {
    manager.send(manager.instruct("M-2", "slip", "fund/a", 21));
    dealer.send(dealer.instruct("D-2", "slip", ACCOUNT, 20));
    manager.hears("sese.024", ">M-2<", "<Umtchd>", "DQUA");

    manager.send(
        manager
            .instruct("M-2", "slip", "fund/a", 20)
            .replace(
                "</TradDtls>",
                "<SttlmInstrPrcgAddtlDtls>AMENDMENT/1</SttlmInstrPrcgAddtlDtls></TradDtls>"));

    assertThat(manager.hears("sese.025", ">M-2<").atEach("Unit", "TradTxCond/Cd", "SttlmTxCond/Cd"))
        .isEqualTo("20 NEGO RESI");
  }

  private void aHoldAndItsRelease() throws Exception {
    manager.send(manager.instruct("M-3", "held", "fund/b", 5));
    // Until the dealer hears of it, a first attempt is under way, and a hold would be pending.
    dealer.hears("sese.028", "<Unit>5<");
    assertThat(manager.send(hold("M-3", true))).map(Message::status).containsExactly("Cmpltd");
    dealer.send(dealer.instruct("D-3", "held", ACCOUNT, 5));
    manager.hears("sese.024", ">M-3<", "<Mtchd", "PREA");

    assertThat(manager.send(hold("M-3", false))).map(Message::status).containsExactly("Cmpltd");

    manager.hears("sese.025", ">M-3<");
  }

  private void aCancelThatBothSidesMustAskFor() throws Exception {
    manager.send(
        manager
            .instruct("M-4", "undone", "fund/b", 7)
            .replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"));
    dealer.send(dealer.instruct("D-4", "undone", ACCOUNT, 7));
    manager.hears("sese.024", ">M-4<", "<Mtchd");

    assertThat(manager.send(manager.cancel("M-4")))
        .map(Message::status)
        .containsExactly("PdgCxl CONF");
    dealer.hears("sese.024", ">D-4<", "CxlReqd");
    dealer.send(dealer.cancel("D-4"));

    manager.hears("sese.024", ">M-4<", "CANI");
  }

  private void aFail() throws Exception {
    manager.send(manager.instruct("M-5", "unfunded", "fund/c", 9));
    dealer.send(dealer.instruct("D-5", "unfunded", ACCOUNT, 9));
    manager.hears("sese.024", ">M-5<", "<Mtchd", "<Pdg>", "MONY");
    dealer.hears("sese.024", ">D-5<", "<Mtchd");

    publishCutOff(LocalTime.now(zone).truncatedTo(ChronoUnit.MINUTES).toString());

    manager.hears("sese.024", ">M-5<", "<Flng>", "MONY");
    dealer.hears("sese.024", ">D-5<", "<Flng>", "CYCL");
  }

  private void theClosingStatements() throws Exception {
    Message securities = manager.read("statement fund --format semt017 --day " + today).getFirst();
    assertThat(securities.each("SubAcctDtls"))
        .map(one -> one.atEach("SfkpgAcct/Id", "OpngBal//Unit", "ClsgBal//Unit"))
        .containsExactly("fund/a 0 50", "fund/b 0 65", "fund/c 0 10");
    assertThat(securities.each("Tx"))
        .map(one -> one.atEach("AcctOwnrTxId", "PstngQty//Unit", "PstngAmt/Amt", "PoolId"))
        .containsExactly(
            "P-1 30 300.00 POOL",
            "M-2 20 200.00",
            "P-2 60 601.00 POOL",
            "M-3 5 50.00",
            "P-3 10 100.00 POOL");

    Message cash = manager.read("statement fund/a --format camt054 --day " + today).getFirst();
    assertThat(cash.each("Ntry"))
        .map(one -> one.atEach("Amt", "CdtDbtInd", "Prtry/Cd"))
        .containsExactly("5000.00 CRDT move", "400.00 DBIT trade", "200.00 DBIT trade");
    assertThat(cash.each("Ntry").get(1).each("TxDtls"))
        .map(one -> one.atEach("AcctOwnrTxId", "Amt"))
        .containsExactly("P-1 300.00", "P-3 100.00");

    assertThat(manager.read("pending").getFirst().each("Txs"))
        .map(one -> one.atEach("AcctOwnrTxId", "SfkpgAcct/Id", "Flng//Cd/Cd"))
        .containsExactly("M-5 fund/c MONY");
    assertThat(manager.read("holdings fund").getFirst().each("AggtBal"))
        .map(one -> one.at("Unit"))
        .containsExactly("50", "65", "10");

    List<Message> custodians =
        Message.allIn(
            live.succeed("statement @alder --ledger harbor --format semt017 --day " + today));
    assertThat(custodians.getFirst().each("PstngQty").stream().skip(1))
        .as("after the funding")
        .map(one -> one.at("Unit"))
        .containsExactly("100", "20", "5");
  }

  private String hold(String id, boolean held) {
    return "<AppHdr><BizMsgIdr>m-%d</BizMsgIdr></AppHdr>".formatted(++messages)
        + document(
            "sese.030.001.09",
            "SctiesSttlmCondsModReq",
            "<ReqDtls><Ref><AcctOwnrTxId>%s</AcctOwnrTxId></Ref><HldInd><Ind>%s</Ind></HldInd></ReqDtls>"
                .formatted(id, held));
  }

  private String write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "sent", ".txt"), text).toString();
  }
}
