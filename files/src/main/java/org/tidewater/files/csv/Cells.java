package org.tidewater.files.csv;

/** Keeps a user's text from being run by the spreadsheet that opens a file. */
public final class Cells {
  private static final String FORMULA_STARTS = "=+-@";

  private Cells() {}

  /** Undoes {@link #text}, for a file that was written here. */
  public static String unguarded(String cell) {
    return cell.startsWith("'") && text(cell.substring(1)).equals(cell) ? cell.substring(1) : cell;
  }

  /**
   * Puts an apostrophe before what would be taken for a formula, or for a formula that has been
   * guarded so. No two texts give the same cell. Not for our own numbers.
   */
  public static String text(String text) {
    int guards = 0;
    while (text.startsWith("'", guards)) {
      guards++;
    }
    String start = text.substring(guards).stripLeading();
    return !start.isEmpty() && FORMULA_STARTS.indexOf(start.charAt(0)) >= 0 ? "'" + text : text;
  }
}
