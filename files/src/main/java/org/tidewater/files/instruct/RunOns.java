package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;
import org.tidewater.files.csv.CsvRow;

/**
 * Finds numbers that an unquoted comma may have split. In a row that leaves its last cell out, such
 * a number makes the width look right. So the row is read again with those cells joined, and is
 * refused if that gives another instruction, unless some arithmetic shows which is meant.
 */
final class RunOns {
  /** A row that can be joined in more ways is refused untried. */
  private static final int MAX_READINGS = 64;

  static final int MAX_GROUPS = 8;
  private static final int MAX_DECIMALS = 3;
  private static final Pattern NUMBER = Pattern.compile("\\d{1,30}(\\.\\d{1,30})?");

  /** A row with some cells joined. {@code position} is that of the first {@code number} made. */
  private record Reading(List<String> cells, int position, String number) {}

  private final ColumnLayout layout;
  private final RowWitnesses witnesses;
  private final Set<Total> totalled;
  private final ApiRules rules;
  private final List<Integer> numberPositions;
  private final int pricePosition;
  private final int serialPosition;

  /** {@code totalled} has the totals that are stated for the file. */
  RunOns(ColumnLayout layout, RowWitnesses witnesses, Set<Total> totalled, ApiRules rules) {
    this.rules = rules;
    this.layout = layout;
    this.witnesses = witnesses;
    this.totalled = totalled;
    numberPositions = layout.header().separator() == ',' ? layout.numberPositions() : List.of();
    pricePosition = layout.pricePosition();
    serialPosition =
        numberPositions.isEmpty() ? -1 : layout.serialPositionAfter(numberPositions.getLast());
  }

  /** For each row, before any is checked. */
  void observe(CsvRecord row) {
    witnesses.note(layout.header(), row, serialPosition);
  }

  /** {@code reader} gives the instruction that some cells make, or null if they make none. */
  void check(
      CsvRecord row,
      BitSet quoted,
      Function<List<String>, @Nullable InstructionRequest> reader,
      InstructionDraft draft) {
    List<Reading> readings = mayRunOn(row) ? readings(row, quoted) : List.of();
    if (readings.isEmpty() || isBorneOut(row)) {
      return;
    }
    InstructionRequest asWritten = reader.apply(row.getFields());
    for (Reading reading : readings) {
      InstructionRequest joined = isLikely(reading, row) ? reader.apply(reading.cells) : null;
      if (readings.size() > MAX_READINGS || (joined != null && !isRuledOut(joined, asWritten))) {
        Column column = layout.read(reading.position);
        draft.refuse(
            column == null ? layout.header().titles().get(reading.position) : column.title(),
            Problems.quote(reading.number)
                + " may be one number that runs on into the next cell; quote that number, or if"
                + " they are several, quote each, or give "
                + (column == Column.QUANTITY
                    ? "--quantity-total (quantity_total"
                    : "--control-total (control_total")
                + " in the API)");
        return;
      }
    }
  }

  private boolean mayRunOn(CsvRecord row) {
    return !numberPositions.isEmpty() && numberPositions.getLast() > layout.lastAnchor(row);
  }

  /** In a file whose rows are all full, its serial numbers or a row's price can speak for it. */
  private boolean isBorneOut(CsvRecord row) {
    return !witnesses.leavesCellsOut() && (witnesses.hasSerialsInPlace() || addsUp(row));
  }

  private boolean addsUp(CsvRecord row) {
    String quantity = layout.text(row, Column.QUANTITY);
    String amount = layout.text(row, Column.AMOUNT);
    String price = pricePosition < 0 ? "" : CsvRow.text(row, pricePosition);
    if (!Stream.of(quantity, amount, price).allMatch(NUMBER.asMatchPredicate())) {
      return false;
    }
    BigDecimal cost = new BigDecimal(quantity).multiply(new BigDecimal(price));
    return cost.subtract(new BigDecimal(amount)).abs().compareTo(BigDecimal.ONE) < 0;
  }

  /** The row as written is held to the totals, so a reading that would change one is not meant. */
  private boolean isRuledOut(InstructionRequest joined, @Nullable InstructionRequest asWritten) {
    return asWritten != null
        && (joined.equals(asWritten)
            || (totalled.contains(Total.CONTROL_TOTAL)
                && !Objects.equals(joined.amount(), asWritten.amount()))
            || (totalled.contains(Total.QUANTITY_TOTAL)
                && !Objects.equals(joined.quantity(), asWritten.quantity())));
  }

  /**
   * Nobody gives decimals to whole shares and none to their price, as 100,250.00,7 would if joined.
   */
  private boolean isLikely(Reading reading, CsvRecord row) {

    String amount = layout.text(reading.cells, Column.AMOUNT);
    return !layout.text(reading.cells, Column.QUANTITY).contains(".")
        || amount.isEmpty()
        || amount.contains(".")
        || layout.read(reading.position) != Column.QUANTITY
        || rules.decimalsOf(layout.text(row, Column.ISIN)) > 0;
  }

  /** By the position of their first join. */
  private List<Reading> readings(CsvRecord row, BitSet quoted) {
    List<Reading> found = new ArrayList<>();
    join(row.getFields(), layout.lastAnchor(row) + 1, null, row, quoted, found);
    return found;
  }

  /** Adds each way of joining cells from a position on. {@code before} has the joins before it. */
  private void join(
      List<String> cells,
      int from,
      @Nullable Reading before,
      CsvRecord row,
      BitSet quoted,
      List<Reading> found) {
    int shift = row.getFieldCount() - cells.size();
    for (int start : numberPositions) {
      if (start >= cells.size() || found.size() > MAX_READINGS) {
        return;
      }
      if (start < from || quoted.get(start + shift)) {
        continue;
      }
      String number = CsvRow.text(cells, start);
      int limit = Math.min(cells.size(), start + MAX_GROUPS);
      for (int end = start + 1; end < limit && !quoted.get(end + shift); end++) {
        number += "," + cells.get(end).stripTrailing();
        if (isOneNumber(number, start, end, row)) {
          List<String> joined = new ArrayList<>(cells);
          joined.subList(start + 1, end + 1).clear();
          joined.set(start, number);
          Reading reading =
              before == null
                  ? new Reading(joined, start, number)
                  : new Reading(joined, before.position, before.number);
          found.add(reading);
          join(joined, start + 1, reading, row, quoted, found);
        }
      }
    }
  }

  /** Whether the cells from {@code start} to {@code end}, which make this text, may be one. */
  private boolean isOneNumber(String text, int start, int end, CsvRecord row) {
    if (NumberSpelling.fits(text, DecimalMark.POINT)) {
      return true;
    }
    int decimals = NumberSpelling.decimals(text);
    // A lone digit is at home under a title such as priority.
    return NumberSpelling.fits(text, DecimalMark.COMMA)
        && (layout.read(start) == Column.QUANTITY
            ? text.endsWith(",00") || decimals <= rules.decimalsOf(layout.text(row, Column.ISIN))
            : decimals <= MAX_DECIMALS)
        && (decimals > 1
            || layout.read(end) == null
            || (layout.read(start) == Column.QUANTITY && layout.read(end) == Column.AMOUNT));
  }
}
