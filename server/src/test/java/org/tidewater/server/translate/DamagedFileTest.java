package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.files.FileException;
import org.tidewater.files.Total;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.ledger.rulebook.InstrumentList;

/** A file is held to what is declared of it, and none of it goes unread. */
class DamagedFileTest {
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account";
  private static final String TERMS = ",sell,US0378331005,100,2500.50,USD,2031-03-20T17:00:00Z,a";
  private static final String A = "A" + TERMS + "\n";
  private static final String B = "B" + TERMS + "\n";
  private static final String TWO = HEADER + "\n" + A + B;
  private static final Declared REQUIRED = new Declared(Map.of(), null, true);

  @ParameterizedTest
  @CsvSource({
    "hold, ''",
    "priority, ''",
    "block, ''",
    "cash_account, ''",
    "cash_account, fund-1",
    "settlement_date, ''",
    "settlement_date, 2031-03-1",
    "settlement_date, 2031-03-19 09:00"
  })
  void aLastCellThatCouldGoOnNeedsALineBreak(String title, String cell) {
    String file = HEADER + "," + title + "\nA" + TERMS + "," + cell;

    refused(file, "row 2, " + title, "cut off");
    assertThat(read(file + "\n")).hasSize(1);
    assertThat(read(HEADER + "," + title + "\nA" + TERMS + ",\"" + cell + "\"")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "'cash_account,ticket', ','",
    "'cash_account,ticket', 'b,'",
    "hold, y",
    "hold, false",
    "priority, 3",
    "Notes, ''",
    "Notes, rush",
    "cash_account, alias-0123456789abcdef0123456789ab",
    "settlement_date, 2031-03-19",
    "settlement_date, 19/03/2031",
    "settlement_date, 2031-03-19T09:00:00Z"
  })
  void anyOtherLastCellNeedsNone(String titles, String cells) {
    String file = HEADER + "," + titles + "\nA" + TERMS + "," + cells;

    assertThat(read(file)).hasSize(1).isEqualTo(read(file + "\n"));
  }

  @Test
  void aRowOfSumsMayAddUpTheInterestToo() {
    String file = HEADER + ",accrued_interest\nA" + TERMS + ",12.50\n";

    assertThat(read(file + "Total,,,100,2500.50,,,,12.50\n")).isEqualTo(read(file));
    refused(file + "Total,,,200,2500.50,,,,12.50\n", "quantity_total: row 3 gives 200");
  }

  @Test
  void aCutAccountOrReferenceOrTicketIsRefused() {
    refused(TWO.strip(), "row 3, securities_account", "cut off");
    refused(HEADER.substring(10) + ",reference\n" + TERMS.substring(1) + ",T-1", "cut off");
    refused(HEADER + ",ticket\nA" + TERMS.replace("sell", "buy") + ",tw", "row 2, ticket");
  }

  @ParameterizedTest
  @CsvSource({"COUNT, 2, 3", "CONTROL_TOTAL, 5001, 5001.01", "QUANTITY_TOTAL, 200, 300"})
  void theSendersTotalsMustBeRight(Total total, BigDecimal right, BigDecimal wrong) {
    for (String file : List.of(TWO, sale("A") + sale("B"))) {
      assertThat(read(file, stating(total, right))).hasSize(2);
      assertThatThrownBy(() -> read(file, stating(total, wrong)))
          .hasMessageContainingAll(total.parameter(), wrong.toString(), right.toString());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Record count: 2",
        "count,2,,,,,,",
        "# rows=2",
        "Control total,5001.00,USD",
        "Record count,2,Control total,5001.00",
        "Total amount (USD): USD 5,001.00",
        "Control total,\"$5,001.00\"",
        "Total,,,200,5001.00,,,",
        "Control total,\"5,001.00\"",
        "Total amount: 5,001.00",
        "Total quantity,200"
      })
  void aLineAboveOrBelowTheRowsStatesATotal(String line) {
    assertThat(read(line + "\n" + TWO)).isEqualTo(read(TWO));
    assertThat(read(TWO + line)).isEqualTo(read(TWO));
    refused(line + "\n" + HEADER + "\n" + A, "row 1 gives", "cut off");
    refused(line + "\n" + HEADER + "\n", "row 1 gives");
    refused(HEADER + "\n" + A + line, "row 3 gives");
  }

  @Test
  void aSpreadsheetsRowOfSumsIsChecked() {
    assertThat(read(TWO + "Total,,,200,\"5,001.00\",USD,,")).isEqualTo(read(TWO));
    assertThat(read((TWO + ",,Total:,,5001.00,,,\n").replace(',', ';').replace('.', ',')))
        .isEqualTo(read(TWO));
    refused(TWO + "Total,,,300,5001.00,,,\n", "quantity_total: row 4 gives 300");
    refused(TWO + "Total,,,200,500", "control_total: row 4 gives 500");
    refused(TWO + "Total,,US0378331005,200,5001.00,,,a\n", "row 4, side");
    assertThat(read(TWO + "Total" + TERMS + "\n")).hasSize(3);
  }

  @Test
  void aTitleIsNoTotalAndATotalThatCannotBeReadIsRefused() {
    assertThat(read("Records for 8 January\n" + TWO)).hasSize(2);
    refused("Control total,5.00E+03\n" + TWO, "row 1, control_total", "exponent");
  }

  @Test
  void aPartyMayBeNamedInTwoWaysOrOnceForABlock() {
    String both = HEADER + ",Counterparty,Counterparty Name\nA" + TERMS;
    assertThat(read(both + ",BIRC,Birch Bank\n").getFirst()).containsEntry("counterparty", "BIRC");
    refused(both + ",,Birch Bank\n", "also gives the counterparty");
    assertThat(
            read(HEADER + ",block,Counterparty\nA" + TERMS + ",y,Birch\nA" + TERMS + "2,y,\n")
                .getFirst())
        .containsEntry("counterparty", "Birch");

    String chain =
        "<RcvgSttlmPties><Pty1><Id><AnyBIC>BIRCGB2L</AnyBIC></Id></Pty1></RcvgSttlmPties>";
    for (String id :
        List.of("<NmAndAdr><Nm>Birch Bank</Nm></NmAndAdr>", "<AnyBIC>BIRCGB2LCSH</AnyBIC>")) {
      String cash = "<CshPties><Dbtr><Id>" + id + "</Id></Dbtr></CshPties>";
      assertThat(read(sale("A").replace("<SttlmAmt>", chain + cash + "<SttlmAmt>"))).hasSize(1);
    }
  }

  @Test
  void aBadRowIsNotAlsoCalledAWrongTotal() {
    assertThatThrownBy(() -> read("count,2\n" + HEADER + "\n" + A + B.replace("sell", "swap")))
        .isInstanceOfSatisfying(FileException.class, e -> assertThat(e.problems()).hasSize(1));
  }

  @Test
  void aTotalSettlesWhetherANumberRunsOn() {
    String header = "reference,side,isin,currency,deadline,securities_account,quantity,amount,Id\n";
    StringBuilder file = new StringBuilder(header);
    for (String cells : List.of("10,2500,77123", "20,2500,81007", "10,750,37500")) {
      for (String reference : List.of("A", "B")) {
        file.append(reference + file.length() + ",sell,US0378331005,USD,2031-03-20T17:00:00Z,a,")
            .append(cells + "\n");
      }
    }

    refused(file.toString(), "row 6, quantity", "--quantity-total");
    assertThat(read(file + "Control total,11500\n")).hasSize(6);
    assertThat(read(file.toString(), stating(Total.QUANTITY_TOTAL, new BigDecimal(80)))).hasSize(6);
    refused(file + "Control total,85000\n", "add up to 11500");
  }

  @Test
  void aLedgerThatRequiresTotalsWantsEveryRowInOne() {
    String total = "Control total,5001\n";
    String free = "F" + TERMS.replace("2500.50,USD", ",") + "\n";

    assertThatThrownBy(() -> read(TWO, REQUIRED)).hasMessageContaining("--control-total");
    assertThat(read(total + TWO, REQUIRED)).hasSize(2);
    assertThatThrownBy(() -> read(total + TWO + free, REQUIRED)).hasMessageContaining("--count");
    assertThat(read(total + TWO + free + "count,3", REQUIRED)).hasSize(3);

    String batch = "<Batch><CtrlSum>2500.5</CtrlSum>" + sale("A") + "</Batch>";
    assertThat(read(batch, REQUIRED)).hasSize(1);
    assertThatThrownBy(() -> read(batch + sale("B"), REQUIRED))
        .hasMessageContaining("takes a file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<GrpHdr><MsgId>1</MsgId><NbOfTxs>2</NbOfTxs></GrpHdr>",
        "<GrpHdr><CtrlSum>5001.00</CtrlSum></GrpHdr>",
        "<Header count='2'/><Trailer><Count>2</Count></Trailer>",
        "<PyldDesc><MnfstData><NbOfDocs>2</NbOfDocs></MnfstData></PyldDesc>",
        "<MessageCount>2</MessageCount>"
      })
  void aWrappersTotalsAreAboutItsOwnMessages(String note) {
    String batch = "<Batch>" + note + sale("A") + "<Pyld>" + sale("B") + "</Pyld></Batch>";

    assertThat(read("<All>" + sale("C") + batch + sale("D") + "</All>")).hasSize(4);
    assertThat(read(note + sale("A") + sale("B"))).hasSize(2);
    refused(batch.replace(sale("B"), "") + sale("C"), "the file's", "cut off");
    refused(note + sale("A"), "the file's", "cut off");
  }

  @Test
  void aSumThatRunsOnDoesNotBearOutRowsThatDo() {
    refused(
        """
        reference,side,isin,quantity,currency,deadline,securities_account,amount,note
        A,sell,US0378331005,10,USD,2030-01-31T17:00:00Z,fund,48,300.00
        B,sell,US0378331005,10,USD,2030-01-31T17:00:00Z,fund,12,100.00
        Total,,,,,,,60,400.00
        """,
        "gives 60400.00");
  }

  @Test
  void aManifestsEqualEntriesAreAddedUp() {
    String entry = "<MnfstData><NbOfDocs>1</NbOfDocs></MnfstData>";
    String manifest = "<PyldDesc>" + entry + entry + "</PyldDesc>";

    assertThat(read(manifest + sale("A") + sale("B"))).hasSize(2);
    refused(manifest + sale("A"), "NbOfDocs gives 2", "cut off");
  }

  @Test
  void aCountMayBeGivenInParts() {
    String one = "<GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr>";

    assertThat(read("<All>" + one + sale("A") + one + sale("B") + "</All>")).hasSize(2);
  }

  @Test
  void whatAWrapperHoldsUnreadIsRefusedUnlessItIsIgnoredByName() {
    Conventions ignoring = new Conventions(null, null, ZoneOffset.UTC, List.of(), List.of("Extra"));
    for (String extra :
        List.of(
            "<Extra><Assgnmt><Id>2</Id></Assgnmt></Extra>",
            "<Extra reference='B' action='cancel'/>",
            "<Extra>"
                + Base64.getMimeEncoder().encodeToString(sale("B").getBytes(UTF_8))
                + "</Extra>",
            "<Extra>"
                + Base64.getEncoder().encodeToString("<Cxl>B</Cxl>".getBytes(UTF_8))
                + "</Extra>",
            "<Extra body='"
                + Base64.getEncoder().encodeToString(sale("B").getBytes(UTF_16))
                + "'/>")) {
      String file = "<All>" + sale("A") + extra + "</All>";

      refused(file, "row 2", "--ignore-elements 'Extra'");
      assertThat(read(file.getBytes(UTF_8), ignoring, Declared.NOTHING)).hasSize(1);
    }
    refused(sale("A").replace("</Document>", "PEN4bD4=</Document>"), "holds text");
  }

  @Test
  void usualEnvelopesAreRead() {
    String signature =
        "<Signature><SignatureValue>" + "QUJD".repeat(90) + "</SignatureValue></Signature>";

    assertThat(
            read(
                "<DataPDU><Revision>2.0.9</Revision><Header><Message><Sender><DN>o=alder</DN></Sender>"
                    + "<Format>MX</Format></Message></Header><Body>"
                    + sale("A")
                    + "</Body><LAU>"
                    + signature
                    + "</LAU></DataPDU>"))
        .isEqualTo(read(sale("A")));
  }

  @Test
  void aDeclaredEncodingMustBeTheFilesOwn() {
    String latin = "<?xml version='1.0' encoding='ISO-8859-1'?>" + sale("Zürich-1");
    String csv = HEADER + ",Notes\nA" + TERMS + ",Zürich\n";
    byte[] marked = ("\u00ef\u00bb\u00bf" + csv).getBytes(ISO_8859_1);

    refused(latin, "the XML declaration", "ISO-8859-1", "in UTF-8");
    refused("\ufeff" + latin, "8859");
    refused(latin.replace("ISO-8859-1", "UTF-16"), "UTF-16");
    assertThat(read(latin.getBytes(ISO_8859_1), Conventions.DEFAULT, Declared.NOTHING))
        .isEqualTo(read(sale("Zürich-1")));
    assertThatThrownBy(() -> read(marked, Conventions.DEFAULT, Declared.NOTHING))
        .hasMessageContaining("byte-order mark");
    assertThatThrownBy(() -> read(csv, new Declared(Map.of(), ISO_8859_1, false)))
        .hasMessageContaining("Content-Type");
    assertThat(read(csv, new Declared(Map.of(), UTF_8, false))).hasSize(1);
    assertThat(read(TWO, new Declared(Map.of(), ISO_8859_1, false))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"ZÃ¼rich-1, Zürich-1", "Ã‰TÃ‰-2, ÉTÉ-2", "Aâ€“7, A–7", "Ð¡Ð”-1, СД-1"})
  void aGarbledReferenceIsRefused(String garbled, String meant) {
    refused(HEADER + "\n" + garbled + TERMS + "\n", "row 2, reference", meant, "garbled");
    refused(sale(garbled), "row 1, reference", meant, "garbled");
    assertThat(read(HEADER + "\n" + meant + TERMS + "\nCAFÉ–1" + TERMS + "\n")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z?rich-1", "??-1", "Caf?"})
  void soIsOneWhoseLettersHaveBecomeQuestionMarks(String garbled) {
    refused(HEADER + "\n" + garbled + TERMS + "\n", "row 2, reference", "garbled");
    refused(sale(garbled), "row 1, reference", "garbled");
    assertThat(read(HEADER + ",Notes\nA" + TERMS + "," + garbled + "\n")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "amount, , 2500.5",
    "amount, , 2500",
    "amount, 99.5, 2500",
    "deadline, , 2031-03-20T17:00",
    "deadline, , 2031-03-20T17:00:00+05",
    "deadline, 2031-03-20T17:00:00+09:00, 2031-03-20T17:00:00",
    "quantity, , 100",
    "deadline, 2031-03-20 17:00:30, 2031-03-20 17:00",
    "deadline, 2031-03-20 5:00 PM, 2031-03-20 5:00"
  })
  void anAmountOrADeadlineThatCouldSettleThoughCutNeedsALineBreak(
      String title, String earlier, String cell) {
    String file = endingIn(title, earlier, cell);

    refused(file, title, "cut off");
    assertThat(read(file + "\n")).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "amount, , 2500.50",
    "amount, 99.5, 2500.55",
    "deadline, , 2031-03-20T17:00:00Z",
    "deadline, , 2031-03-20T17:00:00+05:30",
    "deadline, 2031-03-19 9:30, 2031-03-20 17:00",
    "deadline, 2031-03-19 11:00 AM, 2031-03-20 5:00 PM"
  })
  void oneThatIsWrittenInFullNeedsNone(String title, String earlier, String cell) {
    String file = endingIn(title, earlier, cell);

    assertThat(read(file)).isEqualTo(read(file + "\n"));
  }

  @Test
  void aCutQuantityIsRefusedWithoutATotal() {
    String whole = endingIn("quantity", null, "1000");

    refused(whole.substring(0, whole.length() - 1), "cut off");
  }

  @Test
  void aTotalStandsForTheLineBreakAfterAQuantity() {
    assertThat(read("Total quantity,1000\n" + endingIn("quantity", null, "1000"))).hasSize(1);
  }

  @Test
  void anAmountThatMayHaveLostWholeDigitsNeedsALineBreak() {
    refused(endingIn("amount", null, "2500").replace("USD", "JPY"), "amount", "cut off");
    refused(endingIn("amount", null, "1.25").replace(',', ';'), "amount", "cut off");
    assertThat(read(endingIn("amount", "2.50", "1.25").replace(',', ';'))).hasSize(2);
    assertThat(read(endingIn("amount", null, "1.25"))).hasSize(1);
  }

  /** A file of one or two sales with this column last, and no line break after the last. */
  private static String endingIn(String title, String earlier, String cell) {
    List<String> titles = new ArrayList<>(List.of(HEADER.split(",", -1)));
    List<String> cells = new ArrayList<>(List.of(TERMS.split(",", -1)));
    cells.remove(titles.indexOf(title));
    titles.remove(title);
    String terms = String.join(",", cells) + ",";
    return "%s,%s\n%sB%s"
        .formatted(
            String.join(",", titles),
            title,
            earlier == null ? "" : "A" + terms + earlier + "\n",
            terms + cell);
  }

  private static String sale(String reference) {
    return """
    <Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11"><SctiesSttlmTxInstr>
      <TxId>%s</TxId>
      <SttlmTpAndAddtlParams><SctiesMvmntTp>DELI</SctiesMvmntTp><Pmt>APMT</Pmt></SttlmTpAndAddtlParams>
      <TradDtls><SttlmDt><Dt><Dt>2030-01-31</Dt></Dt></SttlmDt></TradDtls>
      <FinInstrmId><ISIN>US0378331005</ISIN></FinInstrmId>
      <QtyAndAcctDtls>
        <SttlmQty><Qty><Unit>100</Unit></Qty></SttlmQty><SfkpgAcct><Id>a</Id></SfkpgAcct>
      </QtyAndAcctDtls>
      <SttlmParams><SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp></SttlmParams>
      <SttlmAmt><Amt Ccy="USD">2500.5</Amt></SttlmAmt>
    </SctiesSttlmTxInstr></Document>
    """
        .formatted(reference);
  }

  private static Declared stating(Total total, BigDecimal figure) {
    return new Declared(Map.of(total, figure), null, false);
  }

  private static void refused(String file, String... reasons) {
    assertThatThrownBy(() -> read(file))
        .isInstanceOf(FileException.class)
        .hasMessageContainingAll(reasons);
  }

  private static List<Map<String, String>> read(String file) {
    return read(file, Declared.NOTHING);
  }

  private static List<Map<String, String>> read(String file, Declared declared) {
    return read(file.getBytes(UTF_8), Conventions.DEFAULT, declared);
  }

  private static List<Map<String, String>> read(
      byte[] file, Conventions conventions, Declared declared) {
    return InstructionFile.read(
            "f", file, conventions, declared, new FileRules(InstrumentList.NONE, _ -> true), 10)
        .stream()
        .map(InstructionRow::columns)
        .toList();
  }
}
