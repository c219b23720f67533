package org.tidewater.files.instruct;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Terms;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;

/** Reads announcements of dividends and coupons from CSV. A file with any fault gives nothing. */
public final class CorporateActionFile {
  private static final String ID = "id";
  private static final String RATE = "rate";
  private static final String RECORD_DATE = "record_date";
  private static final String PAYMENT_DATE = "payment_date";
  private static final String EX_DATE = "ex_date";
  private static final String PAYING_LEDGER = "paying_ledger";
  private static final int RATE_DECIMALS = 12;

  /** Says nothing of the decimal mark, as a comma between cells would. */
  private static final char ANY_SEPARATOR = ';';

  private static final CsvTable TABLE =
      new CsvTable(
          List.of(ID, "type", "isin", "currency", RATE, RECORD_DATE),
          List.of(PAYMENT_DATE, EX_DATE, PAYING_LEDGER),
          Map.of(
              PAYMENT_DATE, Pattern.compile("^(pay|payable|value)(date|day|dt|time)?$"),
              EX_DATE, Pattern.compile("^ex(div|coupon|day|dt|$)"),
              PAYING_LEDGER, Pattern.compile("^pay(ing|er)")));

  private final NumberSpelling numbers;
  private final TimeSpelling times;
  private final @Nullable String payingLedger;

  /** {@code payingLedger} is for the rows that name none. */
  public CorporateActionFile(
      @Nullable DecimalMark mark,
      @Nullable DateOrder order,
      ZoneId zone,
      @Nullable String payingLedger) {
    this.numbers = new NumberSpelling(mark);
    this.times = new TimeSpelling(order, zone);
    this.payingLedger = payingLedger;
  }

  /**
   * {@code check} refuses terms with an {@link ApiException}, which is reported by row and field.
   */
  public List<Terms> read(Path file, Consumer<Terms> check) throws IOException {
    byte[] bytes = InstructionFile.load(file);
    String source = file.toString();
    TABLE.read(source, new ByteArrayInputStream(bytes), this::observe);
    Map<String, Terms> all = new LinkedHashMap<>();
    TABLE.read(
        source,
        new ByteArrayInputStream(bytes),
        row -> {
          Terms terms = read(row);
          try {
            check.accept(terms);
          } catch (ApiException e) {
            throw row.problem(Objects.toString(e.error().field(), ""), e.error().message());
          }
          if (all.put(terms.id(), terms) != null) {
            throw row.problem(ID, "is in an earlier row too");
          }
        });
    if (!Ending.endsInLineBreak(bytes)) {
      // A rate that is cut short is still a rate, and no counterparty checks it.
      throw new FileException(
          source, List.of(new Problem(0, "", "the last row has no line break" + Ending.ADVICE)));
    }
    if (all.isEmpty()) {
      throw new FileException(
          source, List.of(new Problem(0, "", "it has no row below its header")));
    }
    return List.copyOf(all.values());
  }

  private void observe(CsvRow row) {
    numbers.observe(row.text(RATE));
    Stream.of(RECORD_DATE, PAYMENT_DATE, EX_DATE).map(row::text).forEach(times::observe);
  }

  private Terms read(CsvRow row) {
    return new Terms(
        row.parse(ID, CsvInstructions::intact),
        row.parse("type", CorporateActionFile::type),
        row.parse("isin", Words::code),
        row.parse("currency", Words::code),
        row.parse(RATE, text -> numbers.plainTotal(text, RATE_DECIMALS, ANY_SEPARATOR)),
        date(row, RECORD_DATE),
        row.text(PAYMENT_DATE).isEmpty() ? null : date(row, PAYMENT_DATE),
        row.text(EX_DATE).isEmpty() ? null : date(row, EX_DATE),
        row.text(PAYING_LEDGER).isEmpty() ? payingLedger : row.text(PAYING_LEDGER));
  }

  private String date(CsvRow row, String column) {
    return row.parse(column, text -> times.parseDayOrMoment(text, null));
  }

  /** With the codes of ISO 20022. */
  private static CorporateAction.Type type(String word) {
    return switch (word.toLowerCase(Locale.ROOT)) {
      case "dividend", "cash dividend", "dvca" -> CorporateAction.Type.DIVIDEND;
      case "coupon", "interest", "intr" -> CorporateAction.Type.COUPON;
      default -> throw new IllegalArgumentException("only a dividend or a coupon can be announced");
    };
  }
}
