package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.files.Total;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.Titles;

/** The rows in which a CSV file states its totals. */
final class TotalRows {
  private static final Set<String> SUM_LABELS = Set.of("total", "totals", "grandtotal", "sum");

  /** A label and a number, in one cell or in two, with nothing else in their row. */
  private static final Pattern LABELLED =
      Pattern.compile(
          "[#\\h,;|]*+(\\p{Alpha}[\\p{Alpha} _-]{0,30}?)[:=\\h,;|]++(\\d[\\d.,'’\\h]{0,60}?)[\\h,;|]*+");

  private TotalRows() {}

  /** What a row such as {@code Record count: 3} states, as it is written. Empty for any other. */
  static Map<Total, String> labelled(CsvRecord row, char separator) {
    Matcher line = LABELLED.matcher(String.join(String.valueOf(separator), row.getFields()));
    Total total = line.matches() ? Total.labelled(line.group(1)) : null;
    return total == null ? Map.of() : Map.of(total, line.group(2));
  }

  /** The same, for a row below the header, which may also be a spreadsheet's row of sums. */
  static Map<Total, String> of(ColumnLayout layout, CsvRecord row) {
    if (!layout.text(row, Column.SIDE).isEmpty()
        && !layout.text(row, Column.REFERENCE).isEmpty()
        && !(layout.text(row, Column.DEADLINE).isEmpty()
            && layout.text(row, Column.SETTLEMENT_DATE).isEmpty())) {
      return Map.of();
    }
    Map<Total, String> labelled = labelled(row, layout.header().separator());
    return labelled.isEmpty() ? sums(layout, row) : labelled;
  }

  private static Map<Total, String> sums(ColumnLayout layout, CsvRecord row) {
    Map<Total, String> sums = new EnumMap<>(Total.class);
    boolean hasLabel = false;
    for (int position = 0; position < row.getFieldCount(); position++) {
      String cell = CsvRow.text(row, position);
      Column column = layout.read(position);
      if (cell.isEmpty()) {
        continue;
      }
      if (SUM_LABELS.contains(Titles.key(cell))) {
        hasLabel = true;
      } else if (column == Column.AMOUNT) {
        sums.put(Total.CONTROL_TOTAL, cell);
      } else if (column == Column.QUANTITY) {
        sums.put(Total.QUANTITY_TOTAL, cell);
      } else if (column != null && column != Column.CURRENCY) {
        return Map.of();
      }
    }
    return hasLabel ? sums : Map.of();
  }
}
