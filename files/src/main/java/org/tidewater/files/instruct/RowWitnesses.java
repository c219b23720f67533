package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.regex.Pattern;
import org.tidewater.files.csv.CsvHeader;
import org.tidewater.files.csv.CsvRow;

/** What all of a file's rows together show about whether their cells are in place. */
final class RowWitnesses {
  private static final Pattern SERIAL = Pattern.compile("\\d{1,18}");

  private boolean leavesCellsOut;
  private long rows;
  private long lastSerial;
  private boolean countsUp = true;

  /** {@code serialPosition} is that of a column that tells the rows apart, or -1. */
  void note(CsvHeader header, CsvRecord row, int serialPosition) {
    leavesCellsOut |= row.getFieldCount() < header.width();
    String cell = serialPosition < 0 ? "" : CsvRow.text(row, serialPosition);
    countsUp = countsUp && SERIAL.matcher(cell).matches();
    if (countsUp) {
      long serial = Long.parseLong(cell);
      countsUp = rows == 0 || serial == lastSerial + 1;
      lastSerial = serial;
    }
    rows++;
  }

  /** Whether some row is narrower than the header. */
  boolean leavesCellsOut() {
    return leavesCellsOut;
  }

  /** Whether a column counts up by one, as it would not with part of a number pushed into it. */
  boolean hasSerialsInPlace() {
    return rows > 1 && countsUp;
  }
}
