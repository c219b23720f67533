package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Total;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.Titles;

/** The rows in which a CSV file states its totals. */
final class TotalRows {
  private static final Set<String> SUM_LABELS = Set.of("total", "totals", "grandtotal", "sum");

  /** The text before a number, and that number. */
  private static final Pattern FIGURE =
      Pattern.compile("\\G(\\D*+)(\\d(?:[\\d.,'’\\h]*\\d)?(?:[eE][-+]?\\d+)?)");

  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");
  private static final int LONGEST_LABEL = 3;

  /** Two labels and their figures. A fuller row below the header is an instruction. */
  private static final int MOST_CELLS = 4;

  private TotalRows() {}

  static boolean isSumLabel(String cell) {
    return SUM_LABELS.contains(Titles.key(cell));
  }

  /** Also of a row of sums over some of the rows, which states no total of the file. */
  static boolean isAnySumLabel(String cell) {
    return isSumLabel(cell) || isSumLabel(Titles.key(cell).replaceFirst("^sub", ""));
  }

  /** What a row above the header states, as it is written. */
  static Map<Total, String> above(ColumnLayout layout, CsvRecord row) {
    return in(row, layout.header().separator(), layout::read);
  }

  /** The same in any file. {@code read} gives the column that is read at a position, if any. */
  static Map<Total, String> in(CsvRecord row, char separator, IntFunction<@Nullable Column> read) {
    Map<Total, String> sums = sums(read, row, separator);
    return sums.isEmpty() ? labelled(separator, row) : sums;
  }

  /** The same, for a row below the header. */
  static Map<Total, String> of(ColumnLayout layout, CsvRecord row) {
    if (!layout.text(row, Column.SIDE).isEmpty()
        && !layout.text(row, Column.REFERENCE).isEmpty()
        && !(layout.text(row, Column.DEADLINE).isEmpty()
            && layout.text(row, Column.SETTLEMENT_DATE).isEmpty())) {
      return Map.of();
    }
    return row.getFields().stream().filter(cell -> !cell.isBlank()).count() > MOST_CELLS
        ? sums(layout::read, row, layout.header().separator())
        : above(layout, row);
  }

  /** Each number that follows a label, as in {@code Total amount: USD 5,000.00}. */
  private static Map<Total, String> labelled(char separator, CsvRecord row) {
    Map<Total, String> stated = new EnumMap<>(Total.class);
    String line = String.join(String.valueOf(separator), row.getFields());
    for (Matcher figure = FIGURE.matcher(line); figure.find(); ) {
      Total total = labelIn(figure.group(1));
      if (total != null) {
        stated.putIfAbsent(total, figure.group(2));
      }
    }
    return stated;
  }

  /** A label of one word must stand alone, or "Records for 8 January" would be a count. */
  private static @Nullable Total labelIn(String text) {
    List<String> words = WORD.matcher(text).results().map(MatchResult::group).toList();
    for (int end = words.size(); end > 1; end--) {
      for (int start = Math.max(0, end - LONGEST_LABEL); start < end - 1; start++) {
        Total total = Total.labelled(String.join("", words.subList(start, end)));
        if (total != null) {
          return total;
        }
      }
    }
    List<String> others = words.stream().filter(CURRENCY.asMatchPredicate().negate()).toList();
    return others.size() == 1 ? Total.labelled(others.getFirst()) : null;
  }

  /** A spreadsheet's row of sums. */
  private static Map<Total, String> sums(
      IntFunction<@Nullable Column> read, CsvRecord row, char separator) {
    Map<Total, String> sums = new EnumMap<>(Total.class);
    boolean hasLabel = false;
    for (int position = 0; position < row.getFieldCount(); position++) {
      String cell = CsvRow.text(row, position);
      Column column = read.apply(position);
      if (cell.isEmpty()) {
        continue;
      }
      if (isSumLabel(cell)) {
        hasLabel = true;
      } else if (column == Column.AMOUNT) {
        sums.put(Total.CONTROL_TOTAL, runningOn(read, row, position, separator));
      } else if (column == Column.QUANTITY) {
        sums.put(Total.QUANTITY_TOTAL, runningOn(read, row, position, separator));
      } else if (column != null && column != Column.CURRENCY && column != Column.ACCRUED_INTEREST) {
        return Map.of();
      }
    }
    return hasLabel ? sums : Map.of();
  }

  /**
   * A sum that an unquoted comma has split would agree with rows that are split in the same way.
   */
  private static String runningOn(
      IntFunction<@Nullable Column> read, CsvRecord row, int position, char separator) {
    String figure = CsvRow.text(row, position);
    for (int next = position + 1; separator == ',' && read.apply(next) == null; next++) {
      String longer = figure + "," + CsvRow.text(row, next);
      if (NumberSpelling.fitting(longer).isEmpty()) {
        break;
      }
      figure = longer;
    }
    return figure;
  }
}
