package org.tidewater.files.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * The columns that a file should have. It is read with its columns in any order and letter case,
 * separated by commas, semicolons, tabs or bars, with or without a byte-order mark, title rows,
 * empty rows and columns of the user's own.
 */
public record CsvTable(List<String> required, List<String> optional) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int HEADER_WITHIN_BYTES = 64 * 1024;
  private static final int HEADER_WITHIN_ROWS = 50;

  public CsvTable {
    required = List.copyOf(required);
    optional = List.copyOf(optional);
  }

  public static CsvTable of(String... required) {
    return new CsvTable(List.of(required), List.of());
  }

  /** Every column, in the order in which it is written. */
  public List<String> columns() {
    return Stream.concat(required.stream(), optional.stream()).toList();
  }

  /** As {@link #read(String, InputStream, Consumer)}, for a file. */
  public void read(Path file, Consumer<CsvRow> action) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw problem(file.toString(), 0, "there is no such file");
    }
    try (InputStream in = Files.newInputStream(file)) {
      read(file.toString(), in, action);
    }
  }

  /**
   * Streams the rows to an action, which may refuse one by throwing {@link CsvRow#problem}.
   *
   * @param source what error messages call this table
   * @throws FileException after the last row, with the problems of each bad row
   */
  public void read(String source, InputStream bytes, Consumer<CsvRow> action) throws IOException {
    Problems problems = new Problems(source);
    read(
        bytes,
        problems,
        row -> {
          try {
            action.accept(row);
          } catch (FileException e) {
            e.problems().forEach(problems::add);
          }
        });
    problems.throwIfAny();
  }

  /** For a caller that gathers problems of its own, and throws them when it has them all. */
  public void read(InputStream bytes, Problems problems, Consumer<CsvRow> action)
      throws IOException {
    InputStream in = new BufferedInputStream(bytes);
    in.mark(HEADER_WITHIN_BYTES);
    CsvHeader header = findHeader(problems.source(), in.readNBytes(HEADER_WITHIN_BYTES));
    in.reset();
    long line = header.line();
    try (CsvReader<CsvRecord> rows = open(in, header.separator())) {
      for (CsvRecord fields : rows) {
        line = fields.getStartingLineNumber();
        if (line <= header.line() || isBlankFrom(0, fields)) {
          continue;
        }
        if (isBlankFrom(header.width(), fields)) {
          action.accept(
              new CsvRow(problems.source(), header.separator(), header.positions(), fields));
        } else {
          String message =
              "has more fields than the header; quote any field that holds a separator";
          problems.add(new Problem(line, "", message));
        }
      }
    } catch (CsvParseException _) {
      throw problems.stop(line + 1, "has a misplaced quote, or is far too long");
    }
  }

  private CsvHeader findHeader(String source, byte[] start) throws IOException {
    CsvHeader best = null;
    for (char separator : SEPARATORS) {
      best = bestHeader(start, separator, best);
    }
    if (best == null || best.positions().isEmpty()) {
      throw problem(source, 0, "no header row names the columns " + String.join(", ", required));
    }
    List<String> missing = new ArrayList<>(required);
    missing.removeAll(best.positions().keySet());
    if (!missing.isEmpty()) {
      throw problem(source, best.line(), "the header lacks " + String.join(", ", missing));
    }
    if (!best.repeated().isEmpty()) {
      throw problem(
          source, best.line(), "the header repeats " + String.join(", ", best.repeated()));
    }
    refuseLookAlikes(source, best);
    return best;
  }

  /** Skipping such a column would silently drop a hold, or pay from another account. */
  private void refuseLookAlikes(String source, CsvHeader header) {
    for (String column : optional) {
      Optional<String> title = header.lookAlikeOf(column);
      if (title.isPresent()) {
        throw problem(
            source,
            header.line(),
            "the column %s may mean %s; call it that, or if it is your own, add an empty column %2$s"
                .formatted(Problems.quote(title.get()), column));
      }
    }
  }

  /** The earliest row that names the most columns. */
  private @Nullable CsvHeader bestHeader(byte[] start, char separator, @Nullable CsvHeader rival)
      throws IOException {
    CsvHeader best = rival;
    try (CsvReader<CsvRecord> reader = open(new ByteArrayInputStream(start), separator)) {
      var rows = reader.iterator();
      for (int count = 0; count < HEADER_WITHIN_ROWS && rows.hasNext(); count++) {
        CsvHeader header = CsvHeader.of(rows.next(), separator, columns());
        if (best == null || header.positions().size() > best.positions().size()) {
          best = header;
        }
      }
      return best;
    } catch (CsvParseException _) {
      return best; // Quoted fields do not parse under the wrong separator.
    }
  }

  private static CsvReader<CsvRecord> open(InputStream in, char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .ofCsvRecord(in);
  }

  private static boolean isBlankFrom(int first, CsvRecord fields) {
    for (int position = first; position < fields.getFieldCount(); position++) {
      if (!fields.getField(position).isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static FileException problem(String source, long row, String message) {
    return new FileException(source, List.of(new Problem(row, "", message)));
  }
}
