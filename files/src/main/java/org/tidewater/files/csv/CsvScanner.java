package org.tidewater.files.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * Finds a file's separator and header, and sees to it that each row after that is either handed on
 * or refused.
 */
public final class CsvScanner {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int HEADER_WITHIN_BYTES = 64 * 1024;
  private static final int HEADER_WITHIN_ROWS = 50;

  /** A title, or a line of prose, has fewer cells than this. */
  private static final int CELLS_OF_A_ROW = 6;

  /** What is done with each row. */
  public interface RowAction {
    /** {@code quoted} has the positions of the cells in quotes, and holds only during the call. */
    void accept(CsvRecord row, BitSet quoted);

    /** For each row above the header. */
    default void acceptTitle(CsvRecord row) {}
  }

  private final List<String> required;
  private final UnaryOperator<String> naming;

  /** {@code naming} gives the required column that a title stands for, or any other text. */
  public CsvScanner(List<String> required, UnaryOperator<String> naming) {
    this.required = List.copyOf(required);
    this.naming = naming;
  }

  /** {@code reader} is given the header, and gives what is to be done with each row. */
  public void read(InputStream bytes, Problems problems, Function<CsvHeader, RowAction> reader)
      throws IOException {
    InputStream in = new BufferedInputStream(bytes);
    in.mark(HEADER_WITHIN_BYTES);
    CsvHeader header = findHeader(problems.source(), in.readNBytes(HEADER_WITHIN_BYTES));
    in.reset();
    RowAction action = reader.apply(header);
    BitSet quoted = new BitSet();
    long line = header.line();
    try (CsvReader<CsvRecord> rows = open(in, header.separator(), quoted)) {
      for (CsvRecord row : rows) {
        long number = row.getStartingLineNumber();
        line = number + lineBreaks(row);
        if (number < header.line()) {
          action.acceptTitle(row);
        }
        if (number <= header.line() || isBlankFrom(0, row)) {
          continue;
        }
        if (isHeader(row.getFields())) {
          throw problems.stop(number, "is a second header; give each of the joined files alone");
        } else if (line > number && hidesRows(row, header)) {
          problems.add(
              new Problem(number, "", "has a quote that is not closed, and takes in later rows"));
        } else if (isBlankFrom(header.width(), row)) {
          action.accept(row, quoted);
        } else {
          problems.add(new Problem(number, "", CsvRow.TOO_WIDE));
        }
      }
    } catch (CsvParseException _) {
      throw problems.stop(line + 1, "has a misplaced or unclosed quote, or is far too long");
    }
  }

  /** The first row that will do, even if a later one is fuller: rows may stand between them. */
  private CsvHeader findHeader(String source, byte[] start) throws IOException {
    List<CsvHeader> rows = new ArrayList<>();
    for (char separator : SEPARATORS) {
      addFirstRows(start, separator, rows);
    }
    CsvHeader best =
        rows.stream()
            .min(
                Comparator.comparingInt((CsvHeader row) -> missing(row.titles()).size())
                    .thenComparingLong(CsvHeader::line))
            .orElse(null);
    List<String> missing = best == null ? required : missing(best.titles());
    if (best == null || missing.size() == required.size()) {
      throw problem(source, 0, "no header row names the columns " + String.join(", ", required));
    }
    if (!missing.isEmpty()) {
      throw problem(source, best.line(), "the header lacks " + String.join(", ", missing));
    }
    for (CsvHeader row : rows) {
      if (row.line() < best.line() && isData(row.titles())) {
        throw problem(
            source,
            row.line(),
            "stands above the header in row %d, and would be lost; move it below, or remove it"
                .formatted(best.line()));
      }
    }
    return best;
  }

  private static void addFirstRows(byte[] start, char separator, List<CsvHeader> found)
      throws IOException {
    try (CsvReader<CsvRecord> reader =
        open(new ByteArrayInputStream(start), separator, new BitSet())) {
      reader.stream()
          .limit(HEADER_WITHIN_ROWS)
          .forEach(row ->
              found.add(new CsvHeader(separator, row.getStartingLineNumber(), row.getFields())));
    } catch (CsvParseException _) {
      // Quoted fields do not parse under the wrong separator.
    }
  }

  private List<String> missing(List<String> titles) {
    Set<String> named = titles.stream().map(naming).collect(Collectors.toSet());
    return required.stream().filter(column -> !named.contains(column)).toList();
  }

  /** Nearly every row of data is told at a glance, by a cell that starts with a digit. */
  private boolean isHeader(List<String> cells) {
    return cells.stream().noneMatch(cell -> !cell.isEmpty() && Character.isDigit(cell.charAt(0)))
        && missing(cells).isEmpty();
  }

  private boolean isData(List<String> cells) {
    return cells.stream().filter(cell -> !cell.isBlank()).count()
            >= Math.clamp(required.size(), CELLS_OF_A_ROW - 2, CELLS_OF_A_ROW)
        && cells.stream().anyMatch(cell -> cell.chars().anyMatch(Character::isDigit));
  }

  /**
   * A stray quote, with another that happens to close it, is well-formed CSV. What gives it away is
   * a cell of several lines with a row's worth of separators. In prose a space follows each.
   */
  private static boolean hidesRows(CsvRecord row, CsvHeader header) {
    String separator = String.valueOf(header.separator());
    return row.getFields().stream()
        .filter(cell -> lineBreaks(cell) > 0)
        .anyMatch(cell ->
            count(cell, separator) >= header.width() - 1
                || count(cell, separator) - count(cell, separator + " ") >= CELLS_OF_A_ROW - 1);
  }

  private static int lineBreaks(CsvRecord row) {
    int breaks = 0;
    for (int position = 0; position < row.getFieldCount(); position++) {
      breaks += lineBreaks(row.getField(position));
    }
    return breaks;
  }

  private static int lineBreaks(String cell) {
    return Math.max(count(cell, "\n"), count(cell, "\r"));
  }

  private static int count(String text, String part) {
    int count = 0;
    for (int at = text.indexOf(part); at >= 0; at = text.indexOf(part, at + 1)) {
      count++;
    }
    return count;
  }

  private static CsvReader<CsvRecord> open(InputStream in, char separator, BitSet quoted) {
    FieldModifier noting =
        new FieldModifier() {
          @Override
          public String modify(long line, int position, boolean inQuotes, String field) {
            quoted.set(position, inQuotes);
            return field;
          }
        };
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .build(CsvRecordHandler.of(handler -> handler.fieldModifier(noting)), in);
  }

  private static boolean isBlankFrom(int first, CsvRecord row) {
    for (int position = first; position < row.getFieldCount(); position++) {
      if (!row.getField(position).isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static FileException problem(String source, long row, String message) {
    return new FileException(source, List.of(new Problem(row, "", message)));
  }
}
