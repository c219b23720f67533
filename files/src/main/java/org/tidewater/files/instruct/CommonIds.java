package org.tidewater.files.instruct;

import java.util.regex.Pattern;
import org.tidewater.files.csv.Cells;

/** The words that a file has where it has no common id, and how a CSV file keeps such an id. */
final class CommonIds {
  private static final String NO_ID = "(?i:-+|N/?A|NONE|NULL|NONREF|NOTPROVIDED)";
  private static final Pattern PLACEHOLDER = Pattern.compile(NO_ID);
  private static final Pattern GUARDED = Pattern.compile("'+" + NO_ID);

  private CommonIds() {}

  /** Empty if the text only fills a cell. */
  static String read(String text) {
    return PLACEHOLDER.matcher(text).matches() ? "" : text;
  }

  /** The API takes any of these words as an id, which a file written here must not then drop. */
  static String toCell(String id) {
    return GUARDED.matcher("'" + id).matches() ? "'" + id : Cells.text(id);
  }

  static String fromCell(String cell) {
    return GUARDED.matcher(cell).matches() ? cell.substring(1) : read(Cells.unguarded(cell));
  }
}
