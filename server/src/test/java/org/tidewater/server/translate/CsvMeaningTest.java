package org.tidewater.server.translate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.api.text.Times;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;

/** No row, column or value of a CSV file is lost or changed without a word. */
class CsvMeaningTest {
  private static final String HEADER =
      "reference,side,isin,currency,deadline,securities_account,quantity,amount";
  private static final String TERMS = ",sell,US0378331005,USD,2031-03-20T17:00:00Z,a,";
  private static final String A = "A" + TERMS + "100,2500.00";
  private static final String B = "B" + TERMS + "100,2500.00";
  private static final String C = "C" + TERMS + "100,2500.00";

  @ParameterizedTest
  @CsvSource({
    "Value Date, 2031-03-19, settlement_date, 2031-03-19",
    "ISD, 19.03.2031, settlement_date, 2031-03-19",
    "Intended Settlement Date, 19-Mar-31, settlement_date, 2031-03-19",
    "Hold Indicator, Y, hold, true",
    "On Hold?, yes, hold, true",
    "Cash Acct., b, cash_account, b"
  })
  void readsASynonym(String title, String cell, String key, String value) {
    assertThat(only(HEADER + "," + title, A + "," + cell)).containsEntry(key, value);
  }

  @ParameterizedTest
  @CsvSource({
    "2031-03-20 23:59:59",
    "20-Mar-2031 11:59:59 PM",
    "2031-03-20 23:59:59 GMT",
    "2031-03-20T23:59:59-00:00"
  })
  void keepsADeadlineAtTheEndOfItsDate(String cell) {
    assertThat(
            only(
                HEADER + ",settlement_date",
                A.replace("2031-03-20T17:00:00Z", cell) + ",2031-03-20"))
        .containsEntry("deadline", "2031-03-20T23:59:59+00:00");
  }

  @Test
  void readsAHeaderOfSynonymsWithNoDeadline() {
    assertThat(
            only(
                "Client Ref,Buy/Sell,ISIN Code,Ccy,Value Date,Safekeeping Account,Qty,Net Amount",
                "A,sell,US0378331005,USD,2031-03-20,a,100,2500.00"))
        .isEqualTo(
            only(HEADER + ",settlement_date", A.replace("17:00:00", "23:59:59") + ",2031-03-20"));
    refused("lacks deadline, or settlement_date", HEADER.replace("deadline", "Trade Date"), A);
  }

  @ParameterizedTest
  @CsvSource({
    "Status, Cancelled",
    "Fees, 12.50",
    "Time Zone, CET",
    "hodl, Y",
    "Amount (000s), 2.5",
    "決済日, 2031-03-19",
    "Net Amount, 2487.50",
    "Account, b"
  })
  void refusesAnyOtherColumnWithContentUnlessToldToIgnoreIt(String title, String cell) {
    String[] lines = {HEADER + "," + title, A + ",", B + "," + cell};
    refused("row 3: the column '" + title + "' holds '" + cell + "'", lines);
    refused("--ignore-columns '" + title + "'", lines);
    assertThat(read(ignoring(title), lines)).isEqualTo(read(HEADER, A, B));
    assertThat(only(HEADER + "," + title, A + ",")).isEqualTo(only(HEADER, A));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Fees, other|Fees other",
        "What the desk that entered this trade thinks of it|column 9"
      })
  void theAdviceToIgnoreAColumnCanBeFollowedAsPrinted(String title, String advised) {
    String[] lines = {HEADER + ",\"" + title + "\"", A + ",x"};
    refused("--ignore-columns '" + advised + "'", lines);
    assertThat(read(ignoring(advised), lines)).isEqualTo(read(HEADER, A));
  }

  @Test
  void aColumnWithNoTitleGoesByItsPlace() {
    refused("the column 'column 9' holds 'HOLD'", HEADER + ",", A + ",HOLD");
    assertThat(read(ignoring("column 9"), HEADER + ",", A + ",x")).isEqualTo(read(HEADER, A));
    assertThatThrownBy(() -> read(ignoring("column 9"), HEADER + ",Frozen", A + ",yes"))
        .hasMessageContaining("the column 'Frozen' holds");
    assertThat(read("," + HEADER, "0," + A)).isEqualTo(read(HEADER, A));
  }

  @Test
  void twoColumnsWithOneMeaningMustAgree() {
    assertThat(only(HEADER + ",ISD,Value Date", A + ",2031-03-19,2031-03-19"))
        .containsEntry("settlement_date", "2031-03-19");
    refused("also gives the hold", HEADER + ",On Hold,hold", A + ",Y,");
    refused("also gives the settlement_date", HEADER + ",ISD,Value Date", A + ",,2031-03-19");
    refused("repeats amount", HEADER + ",Amount", A + ",1");
  }

  @ParameterizedTest
  @CsvSource({
    "Value Date, Value date, 2031-03-18, 2031-03-19, settlement_date",
    "ISD, ISD, 2031-03-18, 2031-03-19, settlement_date",
    "hold, Hold #, true, 77, hold",
    "internal, Internal #, 0, 1, internal"
  })
  void ignoringAColumnDoesNotDropItsTwin(
      String title, String twin, String cell, String other, String key) {
    String[] lines = {String.join(",", HEADER, title, twin), String.join(",", A, cell, other)};
    assertThatThrownBy(() -> read(ignoring(twin), lines))
        .hasMessageContainingAll("row 1", "'column 9'", "'column 10'");
    assertThat(read(ignoring("column 10"), lines).getFirst()).containsEntry(key, cell);
  }

  @Test
  void aSerialNumberDoesNotMakeATradeInternal() {
    refused("--ignore-columns 'Internal #'", HEADER + ",Internal #", A + ",1");
    assertThat(read(ignoring("Internal #"), HEADER + ",Internal #", A + ",1"))
        .isEqualTo(read(HEADER, A));
  }

  @Test
  void theAdviceNamesATwinByItsPlace() {
    refused(
        "--ignore-columns 'column 10'",
        HEADER + ",Value Date,Value date",
        A + ",2031-03-18,2031-03-19");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Fees", "Account"})
  void twinsThatAreNotReadAreIgnoredTogether(String title) {
    assertThat(read(ignoring(title), String.join(",", HEADER, title, title), A + ",x,y"))
        .isEqualTo(read(HEADER, A));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          , | 100,2500.00 | 100,"2500,000"     | amount: '2500,000'
          , | 100,2500.00 | "1250,000",2500.00 | quantity: '1250,000'
          , | 100,2500    | "1250,000",2500    | quantity: '1250,000'
          ; | 100;2500,00 | 1250.000;2500,00   | quantity: '1250.000'
          ; | 100;2500    | 100;2500,000       | amount: '2500,000'
          ; | 100;2500    | 1250.000;2500      | quantity: '1250.000'
          ; | 100;2500.00 | 100;2500,000       | amount: '2500,000'
          """)
  void thousandsWithAGapLeftOutAreNotTakenForDecimals(
      String separator, String first, String second, String problem) {
    String terms = TERMS.replace(",", separator);
    refused(
        "row 3, " + problem + ": this could be thousands or decimals",
        HEADER.replace(",", separator),
        "A" + terms + first,
        "B" + terms + second);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          , | USD | "1250,000","2500,00" | 2500.00
          , | USD | 1250.000,2500.000    | 2500.00
          , | USD | 1250.000,"2,500.00"  | 2500.00
          , | KWD | 1250,"2500,125"      | 2500.125
          , | KWD | "1250,000","2500,125" | 2500.125
          ; | USD | 1250,000;2500,00     | 2500.00
          ; | USD | 1250.000;2500.00     | 2500.00
          """)
  void threeDecimalsAreReadWhereNothingSpeaksAgainstThem(
      String separator, String currency, String cells, String amount) {
    String terms = TERMS.replace(",", separator).replace("USD", currency);
    assertThat(only(HEADER.replace(",", separator), "A" + terms + cells))
        .containsEntry("quantity", "1250")
        .containsEntry("amount", amount);
  }

  @Test
  void passesOverWhatOnlyDescribes() {
    assertThat(
            read(
                "Client Ref," + HEADER + ",Notes,Trader,Trade Date,Price",
                "X," + A + ",\"first, call\nthen, send\",Ann,2031-03-17,25"))
        .isEqualTo(read(HEADER, A));
  }

  @Test
  void aStrayQuoteHidesNoRow() {
    String header = HEADER + ",notes";
    refused("row 2: has a misplaced or unclosed quote", header, A + ",\"rush", B + ",", C + ",");
    refused("row 2: has a quote that is not closed", header, A + ",\"rush", B + ",12\"", C + ",");
    refused("row 2: has a misplaced", header, A + ",\"rush", B + ",\"ok\"", C + ",");
    refused("row 4: has a misplaced", header + ",hold", A + ",\"a\nb\",", B + ",\"rush,Y");
  }

  @Test
  void aFileThatHasLostItsLineBreaksIsNotTakenForAnEmptyOne() {
    refused("lost its line breaks", HEADER + ",ticket" + A + "," + B + ",");
    assertThat(read(HEADER + ",Status")).isEmpty();
  }

  @Test
  void joinedFilesLoseNoRow() {
    refused("row 3: is a second header", HEADER, A, HEADER + ",hold", B + ",Y");
    refused("row 3: is a second header", HEADER, A, "\uFEFF" + HEADER, B);
    refused("row 1: stands above the header", A, HEADER, B);
    refused("row 2: stands above the header", HEADER.replace("side", "way"), A, HEADER, B);
    refused("row 1: stands above the header", A.replace(',', ';'), HEADER, B);
    refused("row 3", HEADER.replace(',', ';'), A.replace(',', ';'), HEADER + ",hold", B + ",Y");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "100,2,500.00,",
        "100,2,500.00",
        "100,2500,50,",
        "100,2500,50",
        "1,500,2500.00,",
        "1,500,2500.00"
      })
  void anUnquotedSeparatorChangesNoNumber(String cells) {
    refused("quote", HEADER + ",notes", "A" + TERMS + cells);
    refused("quote", HEADER + ",notes,", "A" + TERMS + cells);
  }

  @Test
  void aSeparatorAtTheEndPassesWhereItCanHaveShiftedNothing() {
    String header =
        "reference,side,isin,quantity,amount,currency,deadline,securities_account,notes";
    assertThat(read(header, "A,sell,US0378331005,100,2500.00,USD,2031-03-20T17:00:00Z,a,rush,"))
        .isEqualTo(read(HEADER, A));
    refused("more fields", HEADER + ",priority", "A" + TERMS + "100,2500,5,");
  }

  @Test
  void aShiftIsSeenEvenIfEveryCellStillFitsItsNewColumn() {
    String header = HEADER + ",Trade Date,Value Date,Notes";
    refused("more fields", header, "A" + TERMS + "100,2,500,2031-03-17,2031-03-19,");
    refused("quote that number", header, "A" + TERMS + "100,2,500.00,2031-03-17,2031-03-19");
    refused("quote that number", HEADER + ",cash_account", "A" + TERMS + "100,2,500.00");
  }

  @Test
  void aFileThatIsCutOffIsRefused() {
    String cut = String.join("\n", HEADER + ",hold", A + ",Y", "B" + TERMS + "100,25");
    assertThatThrownBy(() -> parse(cut, Conventions.DEFAULT)).hasMessageContaining("cut off");
    assertThat(parse(cut + "\n", Conventions.DEFAULT)).hasSize(2);
  }

  @Test
  void aCutIsSeenWhateverRowsComeBeforeIt() {
    for (String before : List.of("", B + "\n")) {
      assertThatThrownBy(() -> parse(HEADER + ",ISD,hold\n" + before + A, Conventions.DEFAULT))
          .hasMessageContainingAll("settlement_date", "cut off");
    }
    String whole = String.join("\n", HEADER, A, B);
    assertThat(parse(whole, Conventions.DEFAULT)).hasSize(2);
    assertThatThrownBy(() -> parse(whole.substring(0, whole.length() - 4), Conventions.DEFAULT))
        .hasMessageContainingAll("row 3, amount", "cut off");
  }

  @Test
  void aCutInsideTheLastCellOfAFullRowIsRefused() {
    assertThatThrownBy(() -> parse(HEADER + ",hold\n" + A + ",", Conventions.DEFAULT))
        .hasMessageContaining("cut off");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Trade Date,Trade ID | 5000,1,250,000.00  | amount: '1,250'
          Trade Date          | 1,500,37500.00     | quantity: '1,500'
          Trade Date          | 1,500.00,37500.00  | quantity: '1,500.00'
          Fund Name           | 100,2,500          | amount: '2,500'
          Price               | 100,2,500.00       | amount: '2,500.00'
          Trade Date          | 100,2500,5         | amount: '2500,5'
          """)
  void aNumberThatMayRunOnIsRefusedByItsField(String titles, String cells, String problem) {
    refused("row 2, " + problem, HEADER + "," + titles, "A" + TERMS + cells);
    refused("row 3, " + problem, HEADER + "," + titles, B, "A" + TERMS + cells);
    refused("row 3, " + problem, HEADER + "," + titles, B + ",77", "A" + TERMS + cells);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Notes      | 100,250.00
          Notes      | 100,250.00,rush
          Trade Date | 100,250,2031-03-17
          Trade ID   | 100,250.00,77123
          Trade ID   | "100","250",77123
          Price      | 100,250.00,2.50
          priority   | 100,250.00,0
          """)
  void twoNumbersSideBySideAreReadAsTwo(String title, String cells) {
    assertThat(only(HEADER + "," + title, "A" + TERMS + cells))
        .containsEntry("quantity", "100")
        .containsEntry("amount", "250.00");
  }

  @Test
  void theOtherRowsOfAFullFileSpeakForOneThatCouldBeJoined() {
    String[] lines = {
      HEADER + ",Trade ID", "A" + TERMS + "100,2500,77123", "B" + TERMS + "10,250,77124"
    };
    assertThat(read(lines).getLast()).containsEntry("quantity", "10");
    refused("row 2, quantity", lines[0], lines[2]);
  }

  @Test
  void aRunOnIsRefusedEvenIfTheJoinedNumberWouldBeRefusedToo() {
    refused("quote that", HEADER + ",Notes", A.replace("USD", "KWD").replace("2500.00", "12,500"));
    Conventions point =
        new Conventions(DecimalMark.POINT, null, ZoneOffset.UTC, List.of(), List.of());
    assertThatThrownBy(() -> read(point, HEADER + ",Notes", A.replace("2500.00", "2500,50")))
        .hasMessageContaining("quote that");
  }

  @Test
  void aRunOnThatLooksLikeTheOtherRowsIsRefused() {
    refused(
        "quote that",
        HEADER + ",Trade ID",
        "A" + TERMS + "10,2500,77123",
        "B" + TERMS + "1,500,37500");
  }

  @Test
  void aPriceThatIsFarOutSpeaksAgainstItsRow() {
    refused(
        "row 3, amount",
        HEADER + ",Price",
        "A" + TERMS + "100,11250,112.50",
        "B" + TERMS + "100,12,500.00");
  }

  @ParameterizedTest
  @CsvSource({"Line No, 8, 1", "Trade ID, 77123, 1"})
  void regularSerialNumbersShowThatEveryRowIsWhole(String title, int first, int step) {
    List<String> lines = new ArrayList<>(List.of(HEADER + "," + title));
    for (int n = 0; n < 6; n++) {
      lines.add("R" + n + TERMS + "10,750," + (first + n * step));
    }
    assertThat(read(lines.toArray(String[]::new)))
        .hasSize(6)
        .allMatch(row -> row.get("amount").equals("750.00"));

    lines.add("typed" + TERMS + "10,2,500");
    refused("row 8, amount", lines.toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"2.500,00|1.250", "2500.00|125"})
  void aCutAmountIsSeenPastGroupsAndFreeTransfers(String before, String cut) {
    String terms = TERMS.replace(',', ';') + "100;";
    String text =
        String.join(
            "\n",
            HEADER.replace(',', ';'),
            "F" + terms.replace("USD", ""),
            "A" + terms + before,
            "B" + terms + cut);
    assertThatThrownBy(() -> parse(text, Conventions.DEFAULT))
        .hasMessageContainingAll("row 4, amount", "cut off");
  }

  @Test
  void aLastAmountMayHaveTheDecimalsOfItsOwnCurrency() {
    String before = String.join("\n", HEADER, A, B, "C");
    for (String last : List.of("KWD 2500.125", "EUR 2500.00")) {
      String row = TERMS.replace("USD", last.substring(0, 3)) + "100," + last.substring(4);
      assertThat(parse(before + row, Conventions.DEFAULT)).hasSize(3);
    }
    for (String cut : List.of("JPY 250000", "KWD 2500", "EUR 250", "EUR 2500.0")) {
      String row = TERMS.replace("USD", cut.substring(0, 3)) + "100," + cut.substring(4);
      assertThatThrownBy(() -> parse(before + row, Conventions.DEFAULT))
          .hasMessageContaining("cut off");
    }
  }

  @Test
  void aNamedMonthDoesNotShowWhereTheYearIs() {
    String header = HEADER + ",settlement_date";
    String row = A.replace("2031-03-20", "2031-03-30");
    refused("four digits", header, row + ",31-Mar-30");
    assertThat(only(header, row + ",30-Mar-31")).containsEntry("settlement_date", "2031-03-30");
    assertThat(only(header, A.replace("2031-03-20", "2031-01-02") + ",31-Dec-30"))
        .containsEntry("settlement_date", "2030-12-31");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GBp", "ZAr", "USd", "EUr", "ILs", "GBX", "ZAc"})
  void aMinorUnitIsNotItsCurrency(String code) {
    refused("row 2, currency: '" + code + "'", HEADER, A.replace("USD", code));
  }

  @Test
  void aCommaBeforeThreeDigitsMayBeDecimalInACurrencyThatHasThree() {
    refused("--decimal-mark", HEADER, A.replace("USD", "KWD").replace("2500.00", "\"2,500\""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"31-03-18", "31/03/18", "18.03.31", "31-03-18 09:00", "31-Mar-18"})
  void aYearOfTwoDigitsIsNotGuessedAt(String date) {
    refused("four", HEADER + ",settlement_date", A + "," + date);
  }

  @Test
  void theOrderOfADateIsTakenFromTheUserOrFromDatesLikeIt() {
    Conventions dayFirst =
        new Conventions(null, DateOrder.DMY, ZoneOffset.UTC, List.of(), List.of());
    assertThat(read(dayFirst, HEADER + ",ISD", A + ",18-03-31").getFirst())
        .containsEntry("settlement_date", "2031-03-18");
    assertThat(read(HEADER + ",ISD", A + ",01.03.2031", B + ",3/19/2031").getFirst())
        .containsEntry("settlement_date", "2031-03-01");
  }

  @ParameterizedTest
  @CsvSource({
    "2031-03-18T00:00:00+01:00, UTC, 2031-03-17T23:00:00Z, 2031-03-18T23:59:59Z",
    "2031-03-18 00:01:00, Asia/Tokyo, 2031-03-17T15:01:00Z, 2031-03-18T23:59:59Z",
    "2031-03-18 00:00:00, Asia/Tokyo, 2031-03-18, 2031-03-18T23:59:59Z",
    "2031-03-18 00:00:00, UTC, 2031-03-18, 2031-03-18T23:59:59Z",
    "2031-03-18T00:00:00-05:00, UTC, 2031-03-18T05:00:00Z, 2031-03-18T23:59:59Z",
    "2031-03-18T21:00:00-05:00, UTC, 2031-03-19T02:00:00Z, 2031-03-19T23:59:59Z"
  })
  void theCutOffIsThatOfTheDayAsWritten(String cell, String zone, String opens, String deadline) {
    Conventions local = new Conventions(null, null, ZoneId.of(zone), List.of(), List.of());
    String row = A.replace("2031-03-20T17:00:00Z", cell);
    byte[] file =
        (HEADER.replace("deadline", "settlement_date") + "\n" + row + "\n").getBytes(UTF_8);
    InstructionRow read =
        InstructionFile.read("day", file, local, Declared.NOTHING, new FileRules(), 1).getFirst();
    assertThat(read.columns()).containsEntry("settlement_date", opens);
    assertThat(Times.format(Orders.settle(read.instruction()).deadline())).isEqualTo(deadline);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "T\u00a01",
        "売り-1",
        "Mu\u0308ller",
        "007",
        "a  b",
        "1E5",
        "#123",
        "#A-1",
        "Lot:502"
      })
  void aReferenceIsKeptAsItIs(String reference) {
    assertThat(only(HEADER, "\u00a0" + reference + " " + TERMS + "1,1"))
        .containsEntry("reference", reference);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.23457E+11",
        "1.23457e+17",
        "#N/A",
        "#REF!",
        "#NV",
        "#BEZUG!",
        "#Н/Д",
        "#¡DIV/0!",
        "#ERROR!",
        "Err:502",
        "####",
        "A\u200b",
        "=\"007\"",
        " \"A\""
      })
  void aReferenceThatWasDamagedIsRefused(String reference) {
    refused("row 2, reference", HEADER, reference + TERMS + "1,1");
  }

  @Test
  void anOptionForCsvIsRefusedWithXml() {
    Conventions tokyo = new Conventions(null, null, ZoneId.of("Asia/Tokyo"), List.of(), List.of());
    assertThatThrownBy(() -> parse("<Document/>", tokyo)).hasMessageContaining("--zone");
    assertThatThrownBy(() -> parse("<Document/>", ignoring("x")))
        .hasMessageContaining("--ignore-columns");
  }

  private static Conventions ignoring(String title) {
    return new Conventions(null, null, ZoneOffset.UTC, List.of(title), List.of());
  }

  private static void refused(String reason, String... lines) {
    assertThatThrownBy(() -> read(lines))
        .isInstanceOf(FileException.class)
        .hasMessageContaining(reason);
  }

  private static Map<String, String> only(String header, String row) {
    List<Map<String, String>> rows = read(header, row);
    assertThat(rows).hasSize(1);
    return rows.getFirst();
  }

  private static List<Map<String, String>> read(String... lines) {
    return read(Conventions.DEFAULT, lines);
  }

  private static List<Map<String, String>> read(Conventions conventions, String... lines) {
    return parse(String.join("\n", lines) + "\n", conventions);
  }

  private static List<Map<String, String>> parse(String text, Conventions conventions) {
    return InstructionFile.read(
            "f.csv", text.getBytes(UTF_8), conventions, Declared.NOTHING, new FileRules(), 10)
        .stream()
        .map(InstructionRow::columns)
        .toList();
  }
}
