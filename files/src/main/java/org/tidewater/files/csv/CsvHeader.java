package org.tidewater.files.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A row read as the names of columns.
 *
 * @param positions where each wanted column is
 * @param repeated wanted columns that are there more than once
 * @param titles all the row's fields
 */
record CsvHeader(
    char separator,
    long line,
    Map<String, Integer> positions,
    Set<String> repeated,
    List<String> titles) {
  static CsvHeader of(CsvRecord row, char separator, List<String> wanted) {
    Map<String, Integer> positions = new HashMap<>();
    Set<String> repeated = new LinkedHashSet<>();
    for (int position = 0; position < row.getFieldCount(); position++) {
      for (String column : wanted) {
        if (Titles.names(row.getField(position), column)
            && positions.put(column, position) != null) {
          repeated.add(column);
        }
      }
    }
    return new CsvHeader(
        separator, row.getStartingLineNumber(), positions, repeated, row.getFields());
  }

  int width() {
    return titles.size();
  }

  /** The first title that names none of the wanted columns, and resembles this missing one. */
  Optional<String> lookAlikeOf(String column) {
    return IntStream.range(0, width())
        .filter(position -> !positions.containsKey(column) && !positions.containsValue(position))
        .mapToObj(titles::get)
        .filter(title -> Titles.resembles(title, column))
        .findFirst();
  }
}
