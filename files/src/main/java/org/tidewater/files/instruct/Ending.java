package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.BitSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Aliases;

/**
 * Refuses a CSV file that may have been cut off in its last row. A line break shows that a row is
 * whole, but many programs write none after the last. Such a row is believed, unless it could be
 * the start of another, with a difference that nothing else would catch.
 */
final class Ending {
  /** What an empty row is made of. UTF-16 adds the zeros. */
  private static final String BLANKS = " \t,;|\0";

  private static final String SHORT = "the row has fewer fields than the header";
  private static final String OPEN =
      "the file stops in this cell, which could be the start of another value";
  private static final String ADVICE =
      ", so the file may have been cut off; if it is whole, end it with a line break";

  private static final Pattern ENDS_IN_ZONE =
      Pattern.compile("(?i)(Z|UTC|GMT|[+-]\\d\\d:?\\d\\d)$");
  private static final Pattern ENDS_IN_ONE_DIGIT = Pattern.compile("\\D\\d$");

  private final ColumnLayout layout;
  private final ApiRules rules;
  private final boolean amountsAreTotalled;
  private @Nullable CsvRecord last;
  private boolean lastIsQuoted;

  // What the rows before the last have shown.
  private boolean hasRows;
  private int longestTime;
  private boolean datesHaveTimes;

  Ending(ColumnLayout layout, ApiRules rules, boolean amountsAreTotalled) {
    this.layout = layout;
    this.rules = rules;
    this.amountsAreTotalled = amountsAreTotalled;
  }

  void note(CsvRecord row, BitSet quoted) {
    noteTotals();
    last = row;
    lastIsQuoted = quoted.get(row.getFieldCount() - 1);
  }

  /** For a row that is no instruction. If it is cut, its total is wrong. */
  void noteTotals() {
    hasRows = true;
    if (last != null) {
      longestTime = Math.max(longestTime, timeLength(layout.text(last, Column.DEADLINE)));
      datesHaveTimes |= layout.text(last, Column.SETTLEMENT_DATE).contains(":");
    }
    last = null;
  }

  void check(byte[] bytes, Problems problems) {
    if (!hasRows) {
      layout.checkLoneHeader();
    }
    if (last == null || endsInLineBreak(bytes)) {
      return;
    }
    CsvRecord row = last;
    int cells = row.getFieldCount();
    boolean isShort = cells < layout.header().width();
    // A cell that is missing says more than the one before it.
    IntStream.concat(
            IntStream.range(cells, layout.header().width()),
            lastIsQuoted ? IntStream.empty() : IntStream.of(cells - 1))
        .mapToObj(at -> at == layout.tradeDatePosition() ? Column.TRADE_DATE : layout.read(at))
        .filter(column -> column != null && mayGoOn(row, column, layout.text(row, column), isShort))
        .findFirst()
        .ifPresent(column ->
            problems.add(
                new Problem(
                    row.getStartingLineNumber(),
                    column.title(),
                    (isShort ? SHORT : OPEN) + ADVICE)));
  }

  /**
   * A number that has lost a whole digit matches nothing that the other side states. One that has
   * lost only decimals may be within the tolerance, and the other side may take a deadline as
   * given.
   */
  private boolean mayGoOn(CsvRecord row, Column column, String cell, boolean isShort) {
    boolean hasCash = !layout.text(row, Column.CURRENCY).isEmpty();
    return switch (column) {
      case SIDE, TICKET -> false; // No part of one passes, and a ledger refuses a lack of one.
      case ISIN, CURRENCY, QUANTITY -> isShort;
      case AMOUNT -> isShort || mayLackDecimals(row, cell);
      case ACCRUED_INTEREST ->
          hasCash
              && NumberSpelling.decimals(cell)
                  != CsvInstructions.scale(layout.text(row, Column.CURRENCY));
      case DEADLINE -> isShort || cell.isEmpty() || (!hasTicket(row) && deadlineMayGoOn(cell));
      case REFERENCE, COMMON_ID -> true;
      // By name a lack of one is refused, and by ticket a name only guards against other mistakes.
      case PARTY, COUNTERPARTY -> false;
      case SECURITIES_ACCOUNT ->
          cell.isEmpty() ? layout.text(row, Column.CASH_ACCOUNT).isEmpty() : accountMayGoOn(cell);
      case CASH_ACCOUNT -> cell.isEmpty() ? hasCash : accountMayGoOn(cell);
      case TRADE_DATE ->
          !layout.text(row, Column.COUNTERPARTY).isEmpty()
              && ENDS_IN_ONE_DIGIT.matcher(layout.tradeDate(row.getFields())).find();
      case SETTLEMENT_DATE -> cell.isEmpty() || dateMayGoOn(cell, isShort);
      case PRIORITY, INTERNAL, HOLD, BY_NAME, ALLEGEMENT, AMENDMENT, BLOCK -> cell.isEmpty();
    };
  }

  private boolean accountMayGoOn(String cell) {
    return !Aliases.isAlias(cell) && rules.startsAnotherAccount(cell);
  }

  private boolean dateMayGoOn(String cell, boolean isShort) {
    return cell.contains(":")
        ? !ENDS_IN_ZONE.matcher(cell).find()
        : isShort || datesHaveTimes || ENDS_IN_ONE_DIGIT.matcher(cell).find();
  }

  /** A time with no zone is whole if it says as much as any before it. */
  private boolean deadlineMayGoOn(String cell) {
    return !ENDS_IN_ZONE.matcher(cell).find() && timeLength(cell) != longestTime;
  }

  /** How many characters follow the hour. */
  private static int timeLength(String cell) {
    int colon = cell.indexOf(':');
    return colon < 0 ? 0 : cell.length() - colon;
  }

  private boolean mayLackDecimals(CsvRecord row, String cell) {
    int scale = CsvInstructions.scale(layout.text(row, Column.CURRENCY));
    return scale > 0
        && !cell.isEmpty()
        && NumberSpelling.decimals(cell) != scale
        && !amountsAreTotalled
        && !hasTicket(row);
  }

  /** A ledger holds such a row to its ticket's terms exactly. */
  private boolean hasTicket(CsvRecord row) {
    return !layout.text(row, Column.TICKET).isEmpty();
  }

  private static boolean endsInLineBreak(byte[] bytes) {
    int end = bytes.length - 1;
    while (end > 0 && BLANKS.indexOf(bytes[end]) >= 0) {
      end--;
    }
    return bytes[end] == '\n' || bytes[end] == '\r';
  }
}
