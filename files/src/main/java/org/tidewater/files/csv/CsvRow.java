package org.tidewater.files.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/** One row of a {@link CsvTable}. A bad field ends the row with a {@link FileException}. */
public final class CsvRow {
  public static final String TOO_WIDE =
      "has more fields than the header; quote any field that holds a separator";

  private final String source;
  private final Map<String, Integer> positions;
  private final long number;
  private final List<String> fields;

  public CsvRow(String source, Map<String, Integer> positions, long number, List<String> fields) {
    this.number = number;
    this.source = source;
    this.positions = positions;
    this.fields = fields;
  }

  /** The line on which this row starts, from 1. */
  public long number() {
    return number;
  }

  /** The field without surrounding space; empty if the row or the table leaves it out. */
  public String text(String column) {
    return text(fields, positions.getOrDefault(column, Integer.MAX_VALUE));
  }

  /** As {@link #text(String)}, by position. */
  public static String text(CsvRecord fields, int position) {
    return position < fields.getFieldCount() ? trim(fields.getField(position)) : "";
  }

  /** As {@link #text(String)}, by position. */
  public static String text(List<String> cells, int position) {
    return position < cells.size() ? trim(cells.get(position)) : "";
  }

  /** Whether any field outside the table's columns is filled in. */
  public boolean hasOtherText() {
    return IntStream.range(0, fields.size())
        .anyMatch(at -> !positions.containsValue(at) && !text(fields, at).isEmpty());
  }

  /** A field that must be filled in. The parser refuses with an IllegalArgumentException. */
  public <T> T parse(String column, Function<String, T> parser) {
    String text = text(column);
    if (text.isEmpty()) {
      throw problem(column, "is empty");
    }
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw problem(column, Problems.quote(text) + ": " + e.getMessage());
    }
  }

  /** A whole number of up to 63 bits, in plain digits. */
  public long wholeNumber(String column) {
    return parse(column, CsvRow::parseWholeNumber);
  }

  /** For the caller to throw. */
  public FileException problem(String column, String message) {
    return new FileException(source, List.of(new Problem(number(), column, message)));
  }

  /** Text pasted from a web page often has no-break spaces around it. Those inside it stay. */
  private static String trim(String field) {
    String spaced = field.replace('\u00a0', ' ');
    int start = spaced.length() - spaced.stripLeading().length();
    return field.substring(start, start + spaced.strip().length());
  }

  private static long parseWholeNumber(String text) {
    String rule = "expected plain digits, from 0 to " + Long.MAX_VALUE;
    try {
      long number = Long.parseLong(text);
      if (number < 0) {
        throw new IllegalArgumentException(rule);
      }
      return number;
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }
}
