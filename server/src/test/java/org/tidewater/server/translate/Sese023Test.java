package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.api.text.Times;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;

class Sese023Test {
  private static final String SALE =
      """
      <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr>
        <TxId>R&amp;D-1</TxId>
        <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
        <TradDtls>
          <TradDt><Dt><Dt>2030-01-29</Dt></Dt></TradDt>
          <SttlmDt><Dt><Dt>2030-01-31</Dt></Dt></SttlmDt>
        </TradDtls>
        <FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
        <QtyAndAcctDtls>
          <SttlmQty><Qty><Unit>1500.</Unit></Qty></SttlmQty><SfkpgAcct><Id>f/a</Id></SfkpgAcct>
        </QtyAndAcctDtls>
        <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
        <RcvgSttlmPties><Pty1><SfkpgAcct><Id>theirs</Id></SfkpgAcct></Pty1></RcvgSttlmPties>
        <SttlmAmt><Amt Ccy="USD">281250.7</Amt><CdtDbtInd>CRDT</CdtDbtInd></SttlmAmt>
      </SctiesSttlmTxInstr></Document>
      """;
  private static final String HEADER =
      "<AppHdr xmlns='urn:iso:std:iso:20022:tech:xsd:head.001.001.02'><BizMsgIdr>H</BizMsgIdr></AppHdr>";

  @Test
  void saysWhatTheSameCsvRowSays() {
    String csv =
        """
        reference,side,isin,quantity,amount,currency,deadline,securities_account,settlement_date
        R&D-1,deliver,US0378331005,1500,281250.70,USD,2030-01-31T23:59:59Z,f/a,2030-01-31
        """;
    assertThat(read(SALE)).isEqualTo(read(csv));
    assertThat(rows(SALE.getBytes(UTF_8)).getFirst().instruction().settlementDate())
        .isEqualTo("2030-01-31");
  }

  @Test
  void wrappersPrefixesVersionsAndEncodingsChangeNothing() {
    String prefixed = SALE.replaceAll("<(/?)", "<$1s:").replace("xmlns", "xmlns:s");
    String early =
        SALE.replace("001.11", "001.01")
            .replaceAll("<TxId>(.*)</TxId>", "<Id><Id>$1</Id></Id>")
            .replaceAll("<ISIN>.*</ISIN>", "<Id>$0</Id>");
    assertThat(
            List.of(
                "<Envelope><Body>" + HEADER + SALE + "</Body></Envelope>",
                HEADER + SALE,
                "\uFEFF<?xml version='1.0'?>\n" + prefixed,
                SALE.replace("R&amp;D-1", "<![CDATA[R&D]]><!-- note -->-1"),
                SALE.replace("<Dt>2030-01-31</Dt>", "<Dt>2030-01-31+13:00</Dt>"),
                SALE.replace(
                    "<TxId>",
                    "<TxId xmlns:i='http://www.w3.org/2001/XMLSchema-instance' i:type='Max35Text'>"),
                early))
        .allSatisfy(text -> assertThat(read(text)).isEqualTo(read(SALE)));
    assertThat(rows(SALE.getBytes(UTF_16))).isEqualTo(rows(SALE.getBytes(UTF_8)));
  }

  @Test
  void aTicketMayBeBrokenOverLinesAndStandAmongOtherNotes() {
    var sale = Orders.settle(rows(SALE.getBytes(UTF_8)).getFirst().instruction());
    String ticket = sale.ticketFor(Secret.read(new ByteReader(new byte[32])).hash()).text();
    String notes = "RUSH TICKET/" + ticket.replaceAll(".{35}", "$0\r\n    ") + " INTERNAL/1";
    String purchase =
        SALE.replace("DELI", "RECE")
            .replace("CRDT", "DBIT")
            .replace(
                "<SttlmParams>",
                "<SttlmParams><HldInd><Ind>true</Ind></HldInd><Prty><Nmrc>0003</Nmrc></Prty>")
            .replace(
                "</QtyAndAcctDtls>", "<CshAcct><Prtry>f/cash</Prtry></CshAcct></QtyAndAcctDtls>")
            .replace(
                "</TradDtls>",
                "<SttlmInstrPrcgAddtlDtls>" + notes + "</SttlmInstrPrcgAddtlDtls></TradDtls>");
    assertThat(read(purchase).getFirst())
        .containsAllEntriesOf(
            Map.of(
                "side",
                "receive",
                "ticket",
                ticket,
                "internal",
                "1",
                "hold",
                "true",
                "priority",
                "1",
                "cash_account",
                "f/cash"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <SctiesMvmntTp>.*</SctiesMvmntTp> |                                   | side: SttlmTpAndAddtlParams/SctiesMvmntTp is missing
          <Pmt>APMT</Pmt>                   |                                   | payment:
          APMT                              | FREE                              | amount: SttlmAmt/Amt is given
          CRDT                              | DBIT                              | must be CRDT
          Unit>                             | FaceAmt>                          | only a number of units
          281250.7                          | 281250.701                        | nothing is rounded
          281250.7                          | 281,250                           | expected digits
          <Dt><Dt>2030-01-31</Dt></Dt>      | <DtCd><Cd>WISS</Cd></DtCd>        | only a stated date
          <Dt>2030-01-31</Dt>               | <DtTm>2030-01-31T20:00:00</DtTm>  | a time with an offset
          <Dt>2030-01-31</Dt>               | $0<DtTm>2030-02-05T20:00:00Z</DtTm> | more than once
          <SttlmParams>                     | $0<HldInd><Ind>0</Ind><Rsn/></HldInd> | a reason to hold
          </TradDtls>                       | <SttlmInstrPrcgAddtlDtls>INTERNAL/1 INTERNAL/2</SttlmInstrPrcgAddtlDtls>$0 | more than one INTERNAL/
          <ISIN>.*</ISIN>                   | $0$0                              | more than once
          f/a                               | $0-that-is-far-too-long-for-the-standard | tidewater alias
          <TradDtls>                        | <Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos></Lnkgs>$0 | linkage:
          sese.023                          | sese.024                          | expected a sese.023 message
          </Document>                       |                                   | the XML cannot be read
          """)
  void refusesWhatItCouldMisread(String pattern, String replacement, String reason) {
    assertThatThrownBy(() -> read(SALE.replaceAll(pattern, replacement == null ? "" : replacement)))
        .isInstanceOf(FileException.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource({
    "2030-01-31T20:00:00Z, 2030-01-31T20:00:00Z",
    "2030-01-31T09:00:00+13:00, 2030-01-30T20:00:00Z",
    "2030-01-31T00:00:00+01:00, 2030-01-30T23:00:00Z"
  })
  void aSettlementTimeIsKeptToAndItsDayGivesTheDeadline(String written, String notBefore) {
    String timed = SALE.replace("<Dt>2030-01-31</Dt>", "<DtTm>" + written + "</DtTm>");
    InstructionRequest sale = instruction(with(timed, "SttlmAmt/ValDt/Dt=2030-01-31"));

    assertThat(sale.settlementDate()).isEqualTo(written);
    assertThat(SettlementDay.parse(sale.settlementDate())).isEqualTo(notBefore);
    assertThat(Times.format(Orders.settle(sale).deadline())).isEqualTo("2030-01-31T23:59:59Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          >3<                   | >0<                     | from 1 to 1000
          >3<                   | >1001<                  | from 1 to 1000
          >3<                   | >three<                 | from 1 to 1000
          >1<                   | >4<                     | CurInstrNb is above
          <Lnkgs>               | <Lnkgs><Ref><PoolId>Q</PoolId></Ref></Lnkgs>$0 | several pools
          WITH                  | AFTE                    | linkage:
          <NbCounts>.*NbCounts> |                         | WITH is only for
          </TradDtls>           | <SttlmInstrPrcgAddtlDtls>AMENDMENT/1</SttlmInstrPrcgAddtlDtls>$0 | cannot be amended
          """)
  void aPartNamesOnePoolAndItsSize(String pattern, String replacement, String reason) {
    String part =
        SALE.replace(
            "<TradDtls>",
            "<NbCounts><TtlNb><CurInstrNb>1</CurInstrNb><TtlOfLkdInstrs>3</TtlOfLkdInstrs></TtlNb></NbCounts>"
                + "<Lnkgs><PrcgPos><Cd>WITH</Cd></PrcgPos><Ref><PoolId>P</PoolId></Ref></Lnkgs><TradDtls>");

    assertThat(rows(part.getBytes(UTF_8)).getFirst().pool().id()).isEqualTo("P");
    assertThatThrownBy(() -> read(part.replaceAll(pattern, replacement == null ? "" : replacement)))
        .isInstanceOf(FileException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void thisSidesCashPartyGivesTheCashAccount() {
    String purchase = SALE.replace("DELI", "RECE").replace("CRDT", "DBIT");
    String sale = with(SALE, "CshPties/Cdtr/CshAcct/Prtry=f/cash");

    assertThat(instruction(sale).cashAccount()).isEqualTo("f/cash");
    assertThat(instruction(with(purchase, "CshPties/Dbtr/CshAcct/IBAN=DE02")).cashAccount())
        .isEqualTo("DE02");
    assertThat(read(with(sale, "QtyAndAcctDtls/CshAcct/Prtry=f/cash"))).isEqualTo(read(sale));
    assertThatThrownBy(() -> read(with(sale, "QtyAndAcctDtls/CshAcct/Prtry=f/other")))
        .hasMessageContainingAll("CshPties/Cdtr/CshAcct", "f/cash", "f/other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SttlmTpAndAddtlParams/CmonId=C-1",
        "SttlmTpAndAddtlParams/RcncltnInd=false",
        "Lnkgs/PrcgPos/Cd=INFO",
        "Lnkgs/Ref/PoolId=P",
        "NbCounts/CurInstrNb=001",
        "TradDtls/TradId=T-1",
        "TradDtls/DealPric/Val/Amt=187.5",
        "TradDtls/PlcOfTrad/MktTpAndId/Tp/Cd=EXCH",
        "TradDtls/TradTxCond/Cd=NEGO",
        "SttlmParams/SctiesTxTp/Cd=PORT",
        "SttlmParams/SttlmTxCond/Cd=UNEX",
        "TradDtls/MtchgSts/Cd=MACH",
        "FinInstrmId/Desc=Shares",
        "FinInstrmAttrbts/DnmtnCcy=USD",
        "SttlmParams/PrtlSttlmInd=NPAR",
        "SttlmParams/PrtlSttlmInd=PART",
        "SttlmParams/SttlmTxCond/Cd=NOMC",
        "SttlmParams/BnfclOwnrsh/Ind=true",
        "SttlmParams/SctiesRTGS/Ind=true",
        "DlvrgSttlmPties/Pty1/SfkpgAcct/Id=omnibus",
        "DlvrgSttlmPties/Dpstry/Id/AnyBIC=MERIGB2L",
        "CshPties/DbtrAgt/Id/AnyBIC=BIRCGB2L",
        "SttlmAmt/ValDt/Dt=2030-01-31",
        "SttlmAmt/ValDt/DtTm=2030-01-31T00:00:00Z",
        "OthrAmts/ChrgsFees/Amt=2",
        "OthrBizPties/Brkr/LEI=L",
        "SplmtryData/Envlp=",
      })
  void passesOverWhatOnlyDescribes(String element) {
    assertThat(instruction(with(SALE, element))).isEqualTo(instruction(SALE));
  }

  @ParameterizedTest
  @CsvSource({
    "TradDtls, TradTxCond, CDIV XDIV CCPN XCPN CBNS XBNS CRTS XRTS CWAR XWAR SPCU SPEX",
    "SttlmParams, SctiesTxTp, REPU RVPO BSBK SBBK SECB SECL COLI COLO CNCB",
    "SttlmParams, SttlmTxCond, CLEN DIRT",
    "SttlmParams, XpsrTp, REPO SLOA OTCD"
  })
  void aTermThatNoLedgerComparesIsRefusedUnlessItsSenderWaivesIt(
      String group, String name, String codes) {
    for (String code : codes.split(" ", -1)) {
      String message = with(SALE, group + "/" + name + "/Cd=" + code);

      assertThatThrownBy(() -> read(message))
          .hasMessageContainingAll(group + "/" + name, code, "--ignore-elements '" + name + "'");
      assertThatThrownBy(() -> ignoring("Other", message)).hasMessageContaining(code);
      assertThat(ignoring(name, message)).isEqualTo(instruction(SALE));
    }
  }

  @Test
  void whatALedgerCannotDoIsNotWaived() {
    assertThatThrownBy(() -> ignoring("SctiesTxTp", with(SALE, "SttlmParams/SctiesTxTp/Cd=PAIR")))
        .hasMessageContaining("PAIR");
  }

  @Test
  void aFreeDeliveryCannotWaitForItsMoney() {
    String free = SALE.replace("APMT", "FREE").replaceAll("<SttlmAmt>.*</SttlmAmt>", "");

    assertThat(instruction(free).amount()).isNull();
    assertThatThrownBy(() -> read(with(free, "SttlmParams/SttlmTxCond/Cd=UNEX")))
        .hasMessageContainingAll("SttlmParams/SttlmTxCond", "UNEX");
  }

  private static InstructionRequest ignoring(String element, String message) {
    return InstructionFile.read(
            "trades.xml",
            message.getBytes(UTF_8),
            new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of(element)),
            Declared.NOTHING,
            new FileRules(),
            1)
        .getFirst()
        .instruction();
  }

  @ParameterizedTest
  @CsvSource({
    "RcvgSttlmPties/Pty2/Id/AnyBIC=BIRCGB2L, , BIRCGB2L",
    "RcvgSttlmPties/Pty/Id/AnyBIC=BIRCGB2L, , BIRCGB2L",
    "RcvgSttlmPties/Pty2/Id/NmAndAdr/Nm=Birch Asset, , Birch Asset",
    "RcvgSttlmPties/Pty3/Id/PrtryId/Id=birch, , birch",
    "RcvgSttlmPties/Pty2/LEI=5299000J2N45DDNE4Y28, , 5299000J2N45DDNE4Y28",
    "CshPties/Dbtr/Id/BICFI=BIRCGB2L, , BIRCGB2L",
    "DlvrgSttlmPties/Pty1/Id/AnyBIC=ALDRGB2L, ALDRGB2L, ",
    "QtyAndAcctDtls/AcctOwnr/Id/AnyBIC=ALDRGB2L, ALDRGB2L, "
  })
  void readsWhoTrades(String element, String party, String counterparty) {
    InstructionRequest sale = instruction(with(SALE, element));
    assertThat(sale.party()).isEqualTo(party);
    assertThat(sale.counterparty()).isEqualTo(counterparty);
  }

  @Test
  void thePartyThatTradesIsTheLastOfItsChainAndIsAlsoTheOneThatPays() {
    String chain =
        with(
            with(SALE, "RcvgSttlmPties/Pty3/Id/AnyBIC=BIRCGB2L"),
            "RcvgSttlmPties/Pty2/Id/AnyBIC=HARBGB2L");
    assertThat(instruction(chain).counterparty()).isEqualTo("BIRCGB2L");
    assertThat(instruction(with(chain, "CshPties/Dbtr/Id/BICFI=BIRCGB2LXXX")))
        .isEqualTo(instruction(chain));
    assertThatThrownBy(() -> read(with(chain, "CshPties/Dbtr/Id/BICFI=CEDRGB2L")))
        .hasMessageContainingAll("CshPties/Dbtr", "CEDRGB2L", "BIRCGB2L");
    assertThatThrownBy(() -> read(with(SALE, "RcvgSttlmPties/Pty2/Id/Other=birch")))
        .hasMessageContainingAll("counterparty", "RcvgSttlmPties/Pty2");
    assertThatThrownBy(() -> read(with(SALE, "RcvgSttlmPties/Buyer/Id/AnyBIC=BIRCGB2L")))
        .hasMessageContaining("RcvgSttlmPties/Buyer");
  }

  /** What follows a colon is the part of the path that the refusal need not name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SttlmTpAndAddtlParams/RcncltnInd=true",
        "SttlmTpAndAddtlParams/RcncltnInd=1",
        "Lnkgs/LkdQty:/PairdOffQty/Unit=5",
        "TradDtls/LateDlvryDt:/Dt=2030-02-05",
        "TradDtls/CcyToBuyOrSell:/CcyToBuy=EUR",
        "TradDtls/FxAddtlDtls=Sell",
        "TradDtls/Rptg:/Cd=REGU",
        "TradDtls/TradTxCond/Cd=GTDL",
        "QtyAndAcctDtls/QtyBrkdwn:/LotNb/Id=7",
        "QtyAndAcctDtls/BlckChainAdrOrWllt:/Id=W",
        "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt=5",
        "SttlmParams/Prty/Prtry:/Id=HIGH",
        "SttlmParams/Prty=0001",
        "SttlmParams/SctiesTxTp/Cd=PAIR",
        "SttlmParams/SctiesTxTp/Prtry:/Id=TEST",
        "SttlmParams/SttlmTxCond/Cd=PHYS",
        "SttlmParams/SttlmTxCond/Cd=SPST",
        "SttlmParams/SttlmTxCond/Prtry:/Id=COND",
        "SttlmParams/BlckTrad:/Cd=BLPA",
        "SttlmParams/CshClrSys/Cd=NETS",
        "SttlmParams/FxStgInstr/Ind=true",
        "SttlmParams/Regn/Cd=YREG",
        "SttlmParams/RpTp:/Cd=RATE",
        "SttlmParams/LglRstrctns/Cd=RSTR",
        "SttlmParams/SctiesRTGS/Ind=false",
        "SttlmParams/SttlmSysMtd/Cd=YSET",
        "SttlmParams/AutomtcBrrwg/Cd=YBOR",
        "SttlmParams/RtrLeg=true",
        "SttlmParams/ModCxlAllwd/Ind=false",
        "SttlmParams/DlvrgSctiesSubBalTp:/Id=BLOK",
        "SttlmParams/CshSubBalTp:/Id=RSVD",
        "StgSttlmInstrDtls:/SttlmStgInstrDB/Cd=INTE",
        "CshPties/Dbtr/CshAcct:/Prtry=theirs",
        "CshPties/CdtrAgt/CshAcct:/Prtry=agent",
        "CshPties/Cdtr/ChrgsAcct:/Prtry=f/fees",
        "SttlmAmt/ValDt:/Dt=2030-02-05",
        "SttlmAmt/ValDt:/Dt=2030-01-30",
        "SttlmAmt/ValDt:/DtTm=2030-01-31T20:00:00Z",
        "SttlmAmt/FXDtls:/QtdCcy=EUR",
        "DgtlNtwkFee:/NtwkFeeQty=1",
        "AddtlPhysOrRegnDtls:/CertfctnId=C",
        "SplmtryData:/Envlp/Hold=Y",
        "HldInd=true",
      })
  void refusesAllElseByName(String element) {
    assertThatExceptionOfType(FileException.class)
        .isThrownBy(() -> read(with(SALE, element.replace(":/", "/"))))
        .satisfies(e ->
            assertThat(e.problems()).map(Problem::field).contains(element.split("[:=]", -1)[0]));
  }

  @ParameterizedTest
  @CsvSource({
    "CpyDplct, COPY",
    "CpyDplct, CODU",
    "CpyDplct, DUPL",
    "BizPrcgDt, 2030-02-05T00:00:00Z",
    "MsgDefIdr, sese.020.001.07",
    "Test, true"
  })
  void aHeaderThatChangesTheMessageIsRefusedWhereverItStands(String name, String value) {
    String header = HEADER.replace("</AppHdr>", element(name + "=" + value) + "</AppHdr>");
    String second = SALE.replace("D-1", "D-2");

    assertThatThrownBy(() -> read(HEADER + SALE + header + second))
        .hasMessageContaining("row 2, AppHdr/" + name);
    assertThatThrownBy(() -> read("<Msg>" + SALE + header + "</Msg>"))
        .hasMessageContaining("AppHdr/" + name);
  }

  @Test
  void aFileThatIsCutOffBeforeAMessageIsRefused() {
    for (String before : List.of(HEADER + SALE, SALE + SALE.replace("D-1", "D-2"))) {
      assertThatThrownBy(() -> read(before + HEADER + "\n")).hasMessageContaining("cut off");
    }
    assertThatThrownBy(() -> read(HEADER + SALE + "<?xml version='1.0'?>\n"))
        .isInstanceOf(FileException.class);
  }

  @Test
  void aHeaderMayFollowItsMessage() {
    String second = SALE.replace("D-1", "D-2");

    assertThat(read(SALE + HEADER + second + HEADER)).hasSize(2);
    assertThat(read("<All>" + SALE + second + HEADER + "</All>")).hasSize(2);
  }

  @Test
  void aHeaderMayDescribeItsMessageAndAWrapperHidesNothing() {
    String described =
        element("MsgDefIdr=sese.023.001.11")
            + element("PssblDplct=true")
            + element("Rltd/CpyDplct=COPY");
    String cancel = "<SctiesTxCxlReq xmlns='urn:iso:std:iso:20022:tech:xsd:sese.020.001.07'/>";

    assertThat(read(HEADER.replace("</AppHdr>", described + "</AppHdr>") + SALE))
        .isEqualTo(read(SALE));
    assertThatThrownBy(() -> read(element("Hdr/CpyDplct=COPY") + SALE))
        .hasMessageContaining("CpyDplct");
    assertThatThrownBy(() -> read("<All>" + SALE + cancel + "</All>"))
        .hasMessageContaining("SctiesTxCxlReq");
    assertThatThrownBy(() -> read(SALE.replace("</Document>", element("Hold=Y") + "</Document>")))
        .hasMessageContaining("Hold");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SEE MEMO COMPLIANCE/INTERNAL/0A7|",
        "SEE HELPDESK-TICKET/77|",
        "RUSH, INTERNAL/1.|1",
        "RUSH&#10;INTERNAL/1&#10;THANKS|1"
      })
  void aMarkCountsOnlyApartFromOtherText(String notes, @Nullable Integer internal) {
    assertThat(instruction(with(SALE, "TradDtls/SttlmInstrPrcgAddtlDtls=" + notes)).internal())
        .isEqualTo(internal);
  }

  @Test
  void aMarkThatMayBePartOfANameIsRefused() {
    assertThatThrownBy(() -> read(with(SALE, "TradDtls/SttlmInstrPrcgAddtlDtls=MEMO/INTERNAL/0")))
        .hasMessageContaining("row 1, internal");
  }

  @Test
  void anAppendedMessageIsNotReadInTheEncodingOfTheFirst() {
    String first = "<?xml version='1.0' encoding='ISO-8859-1'?>" + SALE;
    String zurich = SALE.replace("R&amp;D-1", "Zürich-1");
    for (String start : List.of("<?xml version='1.0' encoding='UTF-8'?>", "")) {
      assertThatThrownBy(() -> read(first + start + zurich))
          .hasMessageContainingAll("row 2, reference", "encoding");
      assertThat(read(first + start + with(SALE.replace("D-1", "D-2"), "FinInstrmId/Desc=Zürich")))
          .hasSize(2);
    }
    assertThat(rows((first + zurich).getBytes(ISO_8859_1)).getLast().instruction().reference())
        .isEqualTo("Zürich-1");
    assertThat(read(SALE + "<?xml version='1.0' encoding='utf-8'?>" + zurich).getLast())
        .containsEntry("reference", "Zürich-1");
  }

  @Test
  void aWrapperHidesNoMessageAsTextOrWithoutItsNamespace() {
    String second = SALE.replace("D-1", "D-2");
    for (String hidden :
        List.of("<![CDATA[" + second + "]]>", second.replace("<", "&lt;"), "<SctiesTxCxlReq/>")) {
      assertThatThrownBy(() -> read("<All>" + SALE + "<Msg>" + hidden + "</Msg></All>"))
          .hasMessageContaining("row 2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SctiesFincgInstr/TxId=2",
        "IntraPosMvmntInstr/TxId=2",
        "IntraBalMvmntInstr/Id/TxId=2",
        "SctiesSttlmTxAllgmtNtfctn/TxId=2",
        "TrfOutInstr/MsgId/Id=2",
        "CorpActnInstr/CorpActnGnlInf/CorpActnEvtId=2",
        "RedOrdr/MltplOrdrDtls/IndvOrdrDtls/OrdrRef=2",
        "FIToFICstmrCdtTrf/GrpHdr/MsgId=2",
        "CstmrCdtTrfInitn/GrpHdr/MsgId=2",
        "CxlTx/MsgHdr/MsgId=2",
        "sese.001.001.01/RltdRef/Ref=2",
        "Misspelt/QtyAndAcctDtls/SfkpgAcct/Id=f"
      })
  void noMessageOfAnotherKindPassesForAWrapper(String path) {
    String other = element(path);
    String name = path.substring(0, path.indexOf('/'));

    assertThatThrownBy(() -> read("<All>" + SALE + other + "</All>"))
        .hasMessageContainingAll("row 2", name);
    assertThatThrownBy(() -> read(other + SALE)).hasMessageContainingAll("row 1", name);
    assertThatThrownBy(() -> read("<All>" + SALE + "<![CDATA[" + other + "]]></All>"))
        .hasMessageContainingAll("row 2", "CDATA");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Meta/TxId=1",
        "GrpHdr/MsgId=1",
        "AckReq=true",
        "RoutingHdr/QueueId=7",
        "PyldDesc/PyldData/PyldIdr=1",
        "Trailer/Count=1"
      })
  void aWrapperMayHaveNamesAndNotesInTheStyleOfAMessage(String path) {
    String note = element(path);

    assertThat(read("<SttlmInstr><MsgId>1</MsgId>" + note + SALE + note + "</SttlmInstr>"))
        .isEqualTo(read(SALE));
    assertThatThrownBy(() -> read("<All><![CDATA[" + note + "]]>" + SALE + "</All>"))
        .hasMessageContaining("was not read");
  }

  @Test
  void aBareMessageWithANameOfNoUsualFormIsRefused() {
    assertThatThrownBy(() -> read(SALE + element("RsltnOfInvstgtn/Assgnmt/Id=2")))
        .hasMessageContaining("row 2");
  }

  /** The message with one more element, given as {@code A/B=text}. */
  private static String with(String message, String element) {
    return message.replace("</SctiesSttlmTxInstr>", element(element) + "</SctiesSttlmTxInstr>");
  }

  private static String element(String pathAndText) {
    String[] parts = pathAndText.split("=", -1);
    String xml = parts[1];
    for (String name : List.of(parts[0].split("/")).reversed()) {
      xml = "<" + name + ">" + xml + "</" + name + ">";
    }
    return xml;
  }

  private static InstructionRequest instruction(String message) {
    return rows(message.getBytes(UTF_8)).getFirst().instruction();
  }

  @Test
  void numbersTheMessagesOfAFile() {
    String second = SALE.replace("D-1", "D-2");
    assertThat(read("<All>" + SALE + HEADER + second + "</All>")).hasSize(2);
    assertThatThrownBy(
            () -> read(SALE + second.replace("1005", "1006").replace("USD", "US") + SALE))
        .hasMessageContainingAll("row 2, isin", "row 2, currency", "row 3, reference");
  }

  @Test
  void loadsNoEntity(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("private.txt"), "private");
    String using = SALE.replace("&amp;", "&x;");
    assertThat(
            List.of(
                "<!DOCTYPE Document [<!ENTITY x SYSTEM '" + file.toUri() + "'>]>",
                "<!DOCTYPE Document SYSTEM '" + file.toUri() + "'>",
                "<!DOCTYPE Document [<!ENTITY y 'y'><!ENTITY x '&y;&y;'>]>"))
        .allSatisfy(doctype ->
            assertThatThrownBy(() -> read(doctype + using))
                .hasMessageContaining("a DOCTYPE is not allowed"));
    assertThatThrownBy(() -> read(using)).hasMessageContaining("the XML cannot be read");
  }

  @Test
  void boundsDepthWidthAndText() {
    assertThatThrownBy(() -> read("<a>".repeat(100_000))).hasMessageContaining("Depth");
    assertThatThrownBy(() -> read(SALE.replace("<TxId>", "<a/>".repeat(10_000) + "<TxId>")))
        .hasMessageContaining("at most 10000 elements");
    assertThatThrownBy(() -> read(SALE.replace("D-1", "x".repeat(1 << 20))))
        .isInstanceOf(FileException.class)
        .hasMessageContaining("16384");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"<n%d/>", "<a n%d=''/>", "<a xmlns:p%d='u'/>", "<a xmlns='u%d'/>", "<?n%d?>"})
  void boundsTheNamesOfAWrapper(String each) {
    String names = IntStream.range(0, 10_000).mapToObj(each::formatted).collect(joining());

    assertThatThrownBy(() -> read("<All>" + SALE + names + "</All>"))
        .isInstanceOf(FileException.class)
        .hasMessageContaining("different names");
  }

  @Test
  void boundsOneTag() {
    assertThatThrownBy(() -> read(SALE + "<" + "n".repeat(1 << 20) + "/>"))
        .isInstanceOf(FileException.class)
        .hasMessageContaining("a tag or a comment has at most");
  }

  @Test
  void aLongFileKeepsItsOrderAndReportsEveryProblemBeforeABreak() {
    List<String> references = IntStream.rangeClosed(1, 3_000).mapToObj(i -> "T" + i + ".").toList();
    String file =
        references.stream()
            .map(reference -> SALE.replace("R&amp;D-1", reference))
            .collect(joining());
    String faulty =
        file.replace("T7.", "T6.").replace("T1500.", "").replace("T3000.", "T1.") + "<broken";

    assertThat(longFile(file).stream().map(row -> row.instruction().reference()))
        .containsExactlyElementsOf(references);
    assertThatExceptionOfType(FileException.class)
        .isThrownBy(() -> longFile(faulty))
        .satisfies(e ->
            assertThat(e.problems()).map(Problem::row).containsExactly(7L, 1_500L, 3_000L, 0L));
  }

  private static List<InstructionRow> longFile(String text) {
    return InstructionFile.read(
        "trades.xml",
        text.getBytes(UTF_8),
        Conventions.DEFAULT,
        Declared.NOTHING,
        new FileRules(),
        InstructionFile.MAX_ROWS);
  }

  private static List<Map<String, String>> read(String text) {
    return rows(text.getBytes(UTF_8)).stream().map(InstructionRow::columns).toList();
  }

  private static List<InstructionRow> rows(byte[] bytes) {
    return InstructionFile.read(
        "trades.xml", bytes, Conventions.DEFAULT, Declared.NOTHING, new FileRules(), 10);
  }
}
