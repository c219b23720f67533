package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.files.FileException;
import org.tidewater.files.instruct.Conventions;
import org.tidewater.files.instruct.DateOrder;
import org.tidewater.files.instruct.DecimalMark;
import org.tidewater.files.instruct.Declared;
import org.tidewater.files.instruct.InstructionFile;
import org.tidewater.files.instruct.InstructionRow;

class CsvInstructionsTest {
  private static final Conventions DEFAULTS = Conventions.DEFAULT;
  private static final String HEADER =
      "reference,side,isin,quantity,amount,currency,deadline,securities_account,cash_account,ticket";
  private static final int MAX_ROWS = 1_500;
  private static final String TIME = "2030-01-31T17:00:00Z";

  @Test
  void aSpreadsheetsFileReadsAsACleanOneDoes() {
    String clean = HEADER + "\nT-1,deliver,US0378331005,1500,281250.75,USD," + TIME + ",f/a,f/a,\n";
    String saved =
        """
        \uFEFFTrades to settle;;

        ISIN;Side;Reference;Amount;Currency;Quantity;Deadline;Securities Account;Note
        us0378331005;SELL;T-1;281.250,75;usd;1.500;31.01.2030 17:00;f/a;urgent
        ;;;;;;;;
        """
            .replace("\n", "\r\n");

    assertThat(read(saved, DEFAULTS)).isEqualTo(read(clean, DEFAULTS));
    assertThat(String.join(",", read(clean, DEFAULTS).getFirst().keySet())).isEqualTo(HEADER);
    assertThat(String.join(",", read(clean, DEFAULTS).getFirst().values()))
        .isEqualTo(clean.lines().toList().getLast());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          , | 1,500     | 1,250.5      | 1500    | 1250.50
          , | 1500.000  | 12,34,567.00 | 1500    | 1234567.00
          , | 1.500     | 1.250,50     | 1500    | 1250.50
          , | 1.500E+03 | 9.950E+01    | 1500    | 99.50
          ; | 1 500     | 1 250,5      | 1500    | 1250.50
          ; | 1'500     | 1'250.50     | 1500    | 1250.50
          ; | 1.500.000 | 1.250        | 1500000 | 1250.00
          ; | 2 000,000 | 1 250,500    | 2000    | 1250.50
          ; | 2'000,000 | 1'250,500    | 2000    | 1250.50
          ; | 1,500     | 0.5          | 1500    | 0.50
          """)
  void readsNumbers(
      String separator, String quantity, String amount, String plainQuantity, String plainAmount) {
    assertThat(read(file(separator, quantity, amount, TIME), DEFAULTS).getFirst())
        .containsEntry("quantity", plainQuantity)
        .containsEntry("amount", plainAmount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ; | 1.000 | 10       | quantity: '1.000': this could be thousands or decimals
          ; | 1,000 | 10,50    | quantity: '1,000': this could be thousands or decimals
          ; | 1     | 1.234    | amount: '1.234': this could be thousands or decimals
          , | 1     | 1.234    | amount: '1.234': USD has 2 decimals
          , | 1     | 1,23,4   | amount: '1,23,4': expected a number
          , | 1     | -5       | amount: '-5': expected a number
          , | 1     | 1.23E+11 | drops digits
          """)
  void refusesNumbersThatCouldBeMisread(
      String separator, String quantity, String amount, String reason) {
    assertThatThrownBy(() -> read(file(separator, quantity, amount, TIME), DEFAULTS))
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2030-01-31 17:00",
        "2030-01-31T18:00:00.000+01:00",
        "2030-01-31T09:00-08:00",
        "2030-01-31 09:00:00-08:00",
        "2030-01-31 12:00-05:00",
        "2030/1/31 12:00:00 -0500",
        "31/01/2030 17:00 UTC",
        "1/31/30 5:00 PM",
        "31-Jan-2030 17:00",
        "January 31, 2030 at 5:00 pm"
      })
  void readsTimes(String deadline) {
    assertThat(read(file(",", "1", "1", deadline), DEFAULTS).getFirst())
        .containsEntry("deadline", TIME);
  }

  @ParameterizedTest
  @CsvSource({
    "01/02/2030 17:00,--date-order",
    "2030-01-31,date and time",
    "2030-01-31 09:00-17:00,span of hours",
    "2030-01-31 09:00-11:00,span of hours",
    "2030-02-30 17:00,no such date",
    "1/31/2030 17:00 PM,no such date"
  })
  void refusesTimesThatCouldBeMisread(String deadline, String reason) {
    assertThatThrownBy(() -> read(file(",", "1", "1", deadline), DEFAULTS))
        .hasMessageContaining("row 2, deadline")
        .hasMessageContaining(reason);
  }

  @Test
  void optionsSettleWhatTheFileLeavesOpen() {
    Conventions berlin =
        new Conventions(
            DecimalMark.COMMA, DateOrder.DMY, ZoneId.of("Europe/Berlin"), List.of(), List.of());

    assertThat(read(file(";", "1.000", "10", "01/02/2030 17:00"), berlin).getFirst())
        .containsEntry("quantity", "1000")
        .containsEntry("deadline", "2030-02-01T16:00:00Z");
    assertThatThrownBy(() -> read(file(";", "1", "1", "2030-10-27 02:30"), berlin))
        .hasMessageContaining("clocks change");
  }

  @Test
  void reportsEveryBadRow() {
    String text =
        HEADER
            + "\n"
            + """
            A,deliver,US0378331005,1,1,USD,TIME,a,,
            A,deliver,US0378331005,2,2,USD,TIME,a,,
            B,deliver,US0378331006,1,1,USD,TIME,a,,
            C,receive,US0378331005,1,1,USD,TIME,a,,tw1.damaged
            D,deliver,US0378331005,1,,USD,TIME,a,,
            ,swap,US0378331005,1.5,1,DOLLARS,soon,a//b,,
            """
                .replace("TIME", TIME);

    assertThatThrownBy(() -> read(text, DEFAULTS))
        .isInstanceOfSatisfying(
            FileException.class,
            refusal ->
                assertThat(
                        refusal.problems().stream()
                            .map(problem -> problem.row() + " " + problem.field()))
                    .containsExactly(
                        "3 reference",
                        "4 isin",
                        "5 ticket",
                        "6 amount",
                        "7 reference",
                        "7 side",
                        "7 quantity",
                        "7 currency",
                        "7 deadline",
                        "7 securities_account"));
  }

  @Test
  void readsUtf16AndASeparatorLine() {
    String clean = file(",", "1500", "10.50", TIME);
    String saved = "\uFEFFsep=;\r\n" + file(";", "1500", "10,50", TIME);
    assertThat(read(saved.getBytes(StandardCharsets.UTF_16LE), DEFAULTS))
        .isEqualTo(read(clean, DEFAULTS));
  }

  @Test
  void namesTheCauseWhenAFileIsNotText() {
    byte[] legacy =
        file(",", "1", "1", TIME).replace("T-1", "Müller").getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> read(legacy, DEFAULTS)).hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> read("PK\3\4", DEFAULTS)).hasMessageContaining("workbook");
  }

  @Test
  void stopsAtItsBounds() {
    assertThatThrownBy(() -> read(rows(MAX_ROWS + 1, "1"), DEFAULTS))
        .hasMessageContaining("at most 1500 rows");
    assertThatThrownBy(() -> read(rows(MAX_ROWS, "x"), DEFAULTS))
        .hasMessageEndingWith("row 1001: that is 1000 problems, so the rest was not read");
  }

  @Test
  void rowsOfABlockMakeOneInstruction() {
    String text =
        """
        reference,side,isin,quantity,amount,currency,deadline,securities_account,cash_account,block,settlement date,hold
        B,sell,US0378331005,60,600.10,USD,,f/a,f/cash,yes,31.01.2030,y
        S,sell,US0378331005,1,1,USD,,f/a,,,31.01.2030,
        B,sell,US0378331005,40,400.20,USD,,f/b,f/cash,yes,31.01.2030,y
        """;
    assertThat(read(text, DEFAULTS))
        .hasSize(2)
        .first(MAP)
        .containsEntry("quantity", "100")
        .containsEntry("amount", "1000.30")
        .containsEntry("settlement_date", "2030-01-31")
        .containsEntry("deadline", "")
        .containsEntry("hold", "true")
        .containsEntry("securities_allocations", "f/a=60 f/b=40")
        .containsEntry("cash_account", "f/cash");
    assertThatThrownBy(() -> read(text.replace("f/b", "f/a"), DEFAULTS))
        .hasMessageContaining("row 4, securities_account: is in this block already");
    assertThatThrownBy(() -> read(text.replace("400.20,USD", "400.20,EUR"), DEFAULTS))
        .hasMessageContaining("row 4, currency: differs from row 2");
  }

  @Test
  void rowsOfABlockHaveOneDateEvenIfTheDeadlineIsItsCutOff() {
    String text =
        """
        reference,side,isin,quantity,amount,currency,deadline,securities_account,block,settlement_date
        B,sell,US0378331005,60,600,USD,2030-01-31T23:59:59Z,f/a,yes,
        B,sell,US0378331005,40,400,USD,2030-01-31T23:59:59Z,f/b,yes,2030-01-31
        """;
    assertThatThrownBy(() -> read(text, DEFAULTS))
        .hasMessageContaining("row 3, settlement_date: differs from row 2");
  }

  private static String rows(int count, String quantity) {
    return IntStream.range(0, count)
        .mapToObj(i -> "T" + i + ",sell,US0378331005," + quantity + ",1,USD," + TIME + ",a")
        .collect(Collectors.joining("\n", HEADER + "\n", "\n"));
  }

  private static String file(String separator, String quantity, String amount, String deadline) {
    return HEADER.replace(",", separator)
        + "\n"
        + Stream.of("T-1", "deliver", "US0378331005", quantity, amount, "USD", deadline, "a")
            .map(field -> '"' + field + '"')
            .collect(Collectors.joining(separator, "", "\n"));
  }

  private static List<Map<String, String>> read(String text, Conventions conventions) {
    return read(text.getBytes(StandardCharsets.UTF_8), conventions);
  }

  private static List<Map<String, String>> read(byte[] bytes, Conventions conventions) {
    return InstructionFile.read(
            "trades.csv", bytes, conventions, Declared.NOTHING, new FileRules(), MAX_ROWS)
        .stream()
        .map(InstructionRow::columns)
        .toList();
  }
}
