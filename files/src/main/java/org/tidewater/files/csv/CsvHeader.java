package org.tidewater.files.csv;

import java.util.List;

/** The row of a file that names its columns. */
public record CsvHeader(char separator, long line, List<String> titles) {
  public int width() {
    return titles.size();
  }
}
