package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * Refuses a CSV file that may have been cut off in its last row. A line break shows that a row is
 * whole, but many programs write none after the last, so a row with all its cells is believed.
 */
final class Ending {
  /** What an empty row is made of. UTF-16 adds the zeros. */
  private static final String BLANKS = " \t,;|\0";

  private static final String ADVICE =
      ", so the file may have been cut off; if it is whole, end it with a line break";

  /** The file's layout, until it has a row. */
  private @Nullable ColumnLayout rowless;

  private long rows;
  private int fewestDecimals = Integer.MAX_VALUE;
  private @Nullable Problem doubt;

  void start(ColumnLayout layout) {
    rowless = layout;
  }

  void note(ColumnLayout layout, CsvRecord row, BitSet quoted) {
    rowless = null;
    long number = row.getStartingLineNumber();
    int last = row.getFieldCount() - 1;
    doubt = null;
    if (layout.endsEarly(row)) {
      Column column = layout.read(last + 1) == null ? layout.read(last) : layout.read(last + 1);
      doubt =
          new Problem(
              number,
              column == null ? "" : column.title(),
              "the row has fewer fields than the header" + ADVICE);
    } else if (layout.read(last) == Column.AMOUNT) {
      int decimals = RowShapes.decimals(layout.text(row, Column.AMOUNT));
      if (rows > 0 && fewestDecimals > 1 && decimals < 2 && !quoted.get(last)) {
        doubt =
            new Problem(
                number, Column.AMOUNT.title(), "has fewer decimals than all before it" + ADVICE);
      }
      fewestDecimals = Math.min(fewestDecimals, decimals);
      rows++;
    }
  }

  void check(byte[] bytes, Problems problems) {
    if (rowless != null) {
      rowless.checkLoneHeader();
    }
    int last = bytes.length - 1;
    while (last > 0 && BLANKS.indexOf(bytes[last]) >= 0) {
      last--;
    }
    if (doubt != null && bytes[last] != '\n' && bytes[last] != '\r') {
      problems.add(doubt);
    }
  }
}
