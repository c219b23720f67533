package org.tidewater.files.instruct;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.csv.Titles;

/**
 * What desks call their columns. A title belongs here only if it has one meaning: "Nominal" is no
 * quantity of units, and "Status" or "Fees" may change what is to settle.
 */
final class ColumnSynonyms {
  private static final String FACE_AMOUNTS = "face amount, FaceAmt";

  private static final String UNITS = "shares, units";
  private static final Pattern COMMA = Pattern.compile(",");
  private static final Pattern SERIAL =
      Pattern.compile(".*(id|no|number|ref|reference)|row|line|index");
  private static final Map<String, Column> COLUMNS = new HashMap<>();

  private static final Set<String> DESCRIPTIONS =
      keys(
          """
          note, notes, comment, comments, remark, remarks, memo, description, narrative, free text,
          trader, trader name, dealer, entered by, created by, security name, security description,
          instrument name, issuer, name, broker, desk,
          trade date, trade time, trade date time, td, execution time, created, created at, trader id,
          trade id, trade ref, trade reference, order id, deal id, execution id, internal id, id,
          client ref, client reference, our ref, our reference, ticker, symbol, cusip, sedol, security,
          differences, venue, exchange, account name, fund name,
          row, line, no, row no, line no, row number, line number, index, unnamed 0\
          """);

  private static final Set<String> PRICES = keys("price, unit price, trade price");

  private static final Set<String> TRADE_DATES = keys("trade date, td");

  static {
    for (Column column : Column.values()) {
      keys(column.title() + "," + synonyms(column)).forEach(key -> COLUMNS.put(key, column));
    }
    // By ticket it only describes a trade, so it is read apart, and only for a row that goes by
    // name.
    COLUMNS.values().remove(Column.TRADE_DATE);
  }

  private ColumnSynonyms() {}

  static @Nullable Column column(String title) {
    Column column = COLUMNS.get(Titles.key(title));
    // "Internal #" is a desk's own serial number, and its first few would pass for steps.
    return column == Column.INTERNAL && title.contains("#") ? null : column;
  }

  /** Whether it tells of a trade, and cannot change how it settles. */
  static boolean isDescriptive(String title) {
    return isPrice(title) || DESCRIPTIONS.contains(Titles.key(title));
  }

  /** Whether it tells one row from another, as a line's number or a trade's id does. */
  static boolean isSerial(String title) {
    return SERIAL.matcher(Titles.key(title)).matches();
  }

  static boolean isFaceAmount(String title) {
    return keys(FACE_AMOUNTS).contains(Titles.key(title));
  }

  static boolean isFirmName(String title) {
    return Titles.key("counterparty name").equals(Titles.key(title));
  }

  static boolean isUnits(String title) {
    return keys(UNITS).contains(Titles.key(title));
  }

  static boolean isTradeDate(String title) {
    return TRADE_DATES.contains(Titles.key(title));
  }

  static boolean isPrice(String title) {
    return PRICES.contains(Titles.key(title));
  }

  private static String synonyms(Column column) {
    return switch (column) {
      case REFERENCE ->
          """
          ref, client ref, client reference, our ref, our reference, trade ref, trade reference,
          instruction ref, instruction reference, instruction id, transaction id, TxId\
          """;
      case SIDE -> "direction, buy/sell, deliver/receive, movement type";
      case ISIN -> "isin code, security isin";
      case QUANTITY -> "qty, settlement quantity, " + UNITS + ", " + FACE_AMOUNTS;
      case AMOUNT -> "settlement amount, net amount, cash amount, consideration, net consideration";
      case CURRENCY -> "ccy, currency code, settlement currency, settlement ccy";
      case DEADLINE -> "cut-off, settlement deadline";
      case SECURITIES_ACCOUNT ->
          """
          account, security account, securities acct, sec account, sec acct, safekeeping account,
          custody account\
          """;
      case CASH_ACCOUNT -> "cash acct, cash a/c, cash account no, cash account number";
      case SETTLEMENT_DATE ->
          """
          value date, isd, sd, settle date, settl date, sett date, settlement dt, SttlmDt,
          intended settlement date, contractual settlement date\
          """;
      case HOLD -> "hold?, on hold, on hold?, held, hold indicator, hold ind, hold flag, HldInd";
      case PRIORITY -> "settlement priority";
      case COUNTERPARTY -> "counterparty name, counterparty bic, counterparty lei, cpty";
      case PARTY -> "own party, our name, our bic, our lei";
      // A plain "Trade ID" is as often the desk's own, which would stop every match.
      case COMMON_ID -> "common trade id, common ref, common reference, CmonId";
      case LEAST_PART -> "minimum part, minimum partial quantity";
      case WHOLE,
          TICKET,
          INTERNAL,
          BY_NAME,
          TRADE_DATE,
          ALLEGEMENT,
          AMENDMENT,
          REALLOCATION,
          ACCRUED_INTEREST,
          BLOCK ->
          "";
    };
  }

  private static Set<String> keys(String titles) {
    Stream<String> each = COMMA.splitAsStream(titles);
    return each.map(Titles::key).collect(toUnmodifiableSet());
  }
}
