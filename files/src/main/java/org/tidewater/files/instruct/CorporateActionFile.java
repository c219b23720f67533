package org.tidewater.files.instruct;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.CorporateAction.Terms;
import org.tidewater.files.csv.CsvRow;

/** Reads announcements of dividends and coupons from CSV. A file with any fault gives nothing. */
public final class CorporateActionFile {
  private static final String ID = "id";
  private static final String RATE = "rate";
  private static final String RECORD_DATE = "record_date";
  private static final String PAYMENT_DATE = "payment_date";
  private static final String EX_DATE = "ex_date";
  private static final String PAYING_LEDGER = "paying_ledger";
  private static final int RATE_DECIMALS = 12;

  private static final SetupTable.Columns COLUMNS =
      new SetupTable.Columns(
          List.of(ID, "type", "isin", "currency", RATE, RECORD_DATE),
          List.of(PAYMENT_DATE, EX_DATE, PAYING_LEDGER),
          RATE);

  private final @Nullable DecimalMark mark;
  private final List<String> ignored;
  private final TimeSpelling times;
  private final @Nullable String payingLedger;

  /** {@code payingLedger} is for the rows that name none. */
  public CorporateActionFile(
      @Nullable DecimalMark mark,
      @Nullable DateOrder order,
      ZoneId zone,
      List<String> ignored,
      @Nullable String payingLedger) {
    this.mark = mark;
    this.ignored = ignored;
    this.times = new TimeSpelling(order, zone);
    this.payingLedger = payingLedger;
  }

  /**
   * {@code check} refuses terms with an {@link ApiException}, which is reported by row and field.
   */
  public List<Terms> read(Path file, Consumer<Terms> check) throws IOException {
    SetupTable.Rows<Terms> rows =
        new SetupTable.Rows<>() {
          @Override
          public Terms read(CsvRow row, NumberSpelling.Reader numbers) {
            Terms terms = terms(row, numbers);
            try {
              check.accept(terms);
            } catch (ApiException e) {
              throw row.problem(Objects.toString(e.error().field(), ""), e.error().message());
            }
            return terms;
          }

          @Override
          public void observe(CsvRow row) {
            Stream.of(RECORD_DATE, PAYMENT_DATE, EX_DATE).map(row::text).forEach(times::observe);
          }

          @Override
          public String amount(Terms terms) {
            return terms.rate();
          }
        };
    Map<String, Terms> all = new LinkedHashMap<>();
    new SetupTable<>(COLUMNS, rows, mark, ignored)
        .read(
            file,
            (row, terms) -> {
              if (all.put(terms.id(), terms) != null) {
                throw row.problem(ID, "is in an earlier row too");
              }
            });
    return List.copyOf(all.values());
  }

  private Terms terms(CsvRow row, NumberSpelling.Reader numbers) {
    return new Terms(
        row.parse(ID, CsvInstructions::intact),
        row.parse("type", CorporateActionFile::type),
        row.parse("isin", Words::code),
        row.parse("currency", Words::code),
        row.parse(RATE, text -> numbers.plain(text, RATE_DECIMALS, SetupTable.ANY_SEPARATOR)),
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
