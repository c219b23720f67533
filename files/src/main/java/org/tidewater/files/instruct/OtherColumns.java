package org.tidewater.files.instruct;

import static java.util.stream.Collectors.toSet;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.csv.CsvHeader;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.Titles;

/** The columns that a reader does not read: which the user has waived, and which refuse a file. */
final class OtherColumns {
  private static final Pattern WHOLE = Pattern.compile("\\d+");

  private final CsvHeader header;
  private final Set<String> skipped;
  private final Problems problems;
  private final Twins twins;
  private final Set<Integer> reported = new HashSet<>();

  OtherColumns(CsvHeader header, List<String> ignored, Problems problems) {
    this.header = header;
    this.problems = problems;
    skipped = keys(ignored);
    twins = new Twins(header.titles());
  }

  static Set<String> keys(List<String> titles) {
    return titles.stream().map(Titles::key).collect(toSet());
  }

  boolean isIgnored(int position) {
    boolean byTitle = skipped.contains(Titles.key(name(position)));
    List<Integer> alike = twins.of(name(position));
    if (byTitle && !alike.isEmpty()) {
      throw problems.stop(
          header.line(),
          ("%s names both '%s' and '%s', so ignoring it would also drop the one that is read;"
                  + " name the one to ignore in that way, by its place")
              .formatted(Problems.quote(name(position)), place(alike.get(0)), place(alike.get(1))));
    }
    return byTitle || (goesByPlace(position) && skipped.contains(Titles.key(place(position))));
  }

  /** A column with no title goes by its place, from 1. */
  String name(int position) {
    String title = header.titles().get(position);
    return Titles.key(title).isEmpty() ? place(position) : title.strip();
  }

  /** What is wrong with a filled cell under a title that is not known, if anything. */
  @Nullable String faultOfUnknown(String cell, int position) {
    return isRowNumber(cell, position)
        ? null
        : "and is not known; rename it, or if it has no bearing on settlement,";
  }

  /** Once for each column. */
  void report(CsvRecord row, int position, @Nullable String fault) {
    if (fault != null && reported.add(position)) {
      problems.add(
          new Problem(
              row.getStartingLineNumber(),
              "",
              "the column %s holds %s, %s give --ignore-columns %s (ignore_columns in the API)"
                  .formatted(
                      Problems.quote(name(position)),
                      Problems.quote(CsvRow.text(row, position)),
                      fault,
                      asOption(position))));
    }
  }

  /** A comma would part it in two. */
  private String asOption(int position) {
    return Problems.quote(
        goesByPlace(position) ? place(position) : name(position).replace(",", ""));
  }

  /** A long title would be quoted only in part, and a twin's names another column too. */
  private boolean goesByPlace(int position) {
    return name(position).replace(",", "").length() > Problems.MAX_QUOTED
        || !twins.of(name(position)).isEmpty();
  }

  private static String place(int position) {
    return "column " + (position + 1);
  }

  /** Data frames and reports number their rows in a first column with no title. */
  private boolean isRowNumber(String cell, int position) {
    return position == 0
        && Titles.key(header.titles().getFirst()).isEmpty()
        && WHOLE.matcher(cell).matches();
  }
}
