package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.tidewater.files.csv.CsvRow;

/** What the cells of each column look like, in the rows of a file that can be read only one way. */
final class RowShapes {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,30}(\\.\\d{1,30})?");

  /** Past this many, no more are kept, and so more rows are refused. */
  private static final int MAX_SHAPES = 10_000;

  private static final Pattern SERIAL = Pattern.compile("\\d{1,18}");
  private static final int FEWEST_SERIALS = 5;
  private static final int LONGEST_TAIL = 3;

  /** Both counts are -1 for what is no number. A quantity or an amount may have any length. */
  private record Shape(int position, int length, int decimals) {}

  private final Set<Shape> seen = new HashSet<>();
  private boolean leavesCellsOut;
  private long serials;
  private String lastSerial = "";
  private boolean countsUp = true;
  private boolean hasOneLength = true;

  /** How many digits follow the last point or comma. */
  static int decimals(String number) {
    int mark = Math.max(number.lastIndexOf('.'), number.lastIndexOf(','));
    return mark < 0 ? 0 : number.length() - mark - 1;
  }

  static boolean isNumber(String cell) {
    return NUMBER.matcher(cell).matches();
  }

  void noteWidth(ColumnLayout layout, CsvRecord row) {
    leavesCellsOut |= row.getFieldCount() < layout.header().width();
  }

  /** Whether some row is narrower than the header. Only then can a split cell go unseen. */
  boolean leavesCellsOut() {
    return leavesCellsOut;
  }

  /** For each row, the cell of a column that tells the rows apart. */
  void noteSerial(String cell) {
    boolean first = serials++ == 0;
    boolean whole = SERIAL.matcher(cell).matches();
    countsUp =
        countsUp && whole && (first || Long.parseLong(cell) == Long.parseLong(lastSerial) + 1);
    hasOneLength &=
        whole && cell.length() > LONGEST_TAIL && (first || cell.length() == lastSerial.length());
    lastSerial = cell;
  }

  /** Whether that column is too regular for a part of some number to have been pushed into it. */
  boolean hasSerialsInPlace() {
    return serials >= FEWEST_SERIALS && (countsUp || hasOneLength);
  }

  void add(ColumnLayout layout, CsvRecord row, int from) {
    for (int position = from;
        position < row.getFieldCount() && seen.size() < MAX_SHAPES;
        position++) {
      seen.add(shape(layout, row, position));
    }
  }

  boolean hasTheLikeOf(ColumnLayout layout, CsvRecord row, int from) {
    return IntStream.range(from, row.getFieldCount())
        .allMatch(position -> seen.contains(shape(layout, row, position)));
  }

  private static Shape shape(ColumnLayout layout, CsvRecord row, int position) {
    String cell = CsvRow.text(row, position);
    if (!isNumber(cell)) {
      return new Shape(position, -1, -1);
    }
    Column column = layout.read(position);
    boolean anyLength = column == Column.QUANTITY || column == Column.AMOUNT;
    return new Shape(position, anyLength ? 0 : cell.length(), decimals(cell));
  }
}
