package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;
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
  static final String ADVICE =
      ", so the file may have been cut off; if it is whole, end it with a line break";

  private static final Pattern ENDS_IN_ZONE =
      Pattern.compile("(?i)(Z|UTC|GMT|[+-]\\d\\d:?\\d\\d)$");
  private static final Pattern ENDS_IN_ONE_DIGIT = Pattern.compile("\\D\\d$");

  /** As 1.25 may be the start of 1.250,00. */
  private static final Pattern START_OF_THOUSANDS = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{1,3}");

  private final ColumnLayout layout;
  private final ApiRules rules;
  private final Set<Total> totalled;
  private @Nullable CsvRecord last;
  private boolean lastIsQuoted;

  // What the rows before the last have shown.
  private boolean hasRows;
  private int longestTime;
  private boolean datesHaveTimes;
  private final Set<DecimalMark> decimalMarks = EnumSet.noneOf(DecimalMark.class);

  Ending(ColumnLayout layout, ApiRules rules, Set<Total> totalled) {
    this.layout = layout;
    this.rules = rules;
    this.totalled = totalled;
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
      if (decimalMarks.isEmpty() && layout.header().separator() != ',') {
        decimalMarkOf(layout.text(last, Column.AMOUNT)).ifPresent(decimalMarks::add);
      }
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

  /** The other side may accept a cut number or deadline as given, unless a ticket has the whole. */
  private boolean mayGoOn(CsvRecord row, Column column, String cell, boolean isShort) {
    boolean hasCash = !layout.text(row, Column.CURRENCY).isEmpty();
    return switch (column) {
      case SIDE, TICKET -> false; // No part of one passes, and a ledger refuses a lack of one.
      case ISIN, CURRENCY -> isShort;
      case QUANTITY ->
          isShort
              || (isUnchecked(row, cell, Total.QUANTITY_TOTAL)
                  && numberMayGoOn(cell, rules.decimalsOf(layout.text(row, Column.ISIN))));
      case AMOUNT ->
          isShort
              || (isUnchecked(row, cell, Total.CONTROL_TOTAL)
                  && numberMayGoOn(cell, CsvInstructions.scale(layout.text(row, Column.CURRENCY))));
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
      case LEAST_PART ->
          !cell.isEmpty() && numberMayGoOn(cell, rules.decimalsOf(layout.text(row, Column.ISIN)));
      case PRIORITY, INTERNAL, HOLD, WHOLE, BY_NAME, ALLEGEMENT, AMENDMENT, REALLOCATION, BLOCK ->
          cell.isEmpty();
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

  private boolean isUnchecked(CsvRecord row, String number, Total total) {
    return !number.isEmpty() && !totalled.contains(total) && !hasTicket(row);
  }

  /** Only all its decimals show that a number is whole, and only if its mark is surely decimal. */
  private boolean numberMayGoOn(String number, int scale) {
    return scale == 0
        || NumberSpelling.decimals(number) != scale
        || (layout.header().separator() != ','
            && START_OF_THOUSANDS.matcher(number).matches()
            && decimalMarks.stream().noneMatch(mark -> mark.isIn(number)));
  }

  private static Optional<DecimalMark> decimalMarkOf(String number) {
    List<DecimalMark> fitting = NumberSpelling.fitting(number);
    return fitting.size() == 1 ? Optional.of(fitting.getFirst()) : Optional.empty();
  }

  /** A ledger holds such a row to its ticket's terms exactly. */
  private boolean hasTicket(CsvRecord row) {
    return !layout.text(row, Column.TICKET).isEmpty();
  }

  static boolean endsInLineBreak(byte[] bytes) {
    int end = bytes.length - 1;
    while (end > 0 && BLANKS.indexOf(bytes[end]) >= 0) {
      end--;
    }
    return bytes[end] == '\n' || bytes[end] == '\r';
  }
}
