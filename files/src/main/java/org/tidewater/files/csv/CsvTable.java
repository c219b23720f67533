package org.tidewater.files.csv;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/**
 * The columns that a file should have. It is read with its columns in any order and letter case,
 * separated by commas, semicolons, tabs or bars, with or without a byte-order mark, title rows,
 * empty rows and columns of the user's own.
 *
 * @param otherNames for an optional column, finds titles that may be other words for it
 */
public record CsvTable(
    List<String> required, List<String> optional, Map<String, Pattern> otherNames) {
  public CsvTable {
    otherNames = Map.copyOf(otherNames);
    required = List.copyOf(required);
    optional = List.copyOf(optional);
  }

  public CsvTable(List<String> required, List<String> optional) {
    this(required, optional, Map.of());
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
    try (InputStream in = open(file)) {
      read(file.toString(), in, action);
    }
  }

  /** For a long file: rows are parsed on several threads, and kept in order on this one. */
  public <T> void read(Path file, Function<CsvRow, T> parse, BiConsumer<CsvRow, T> keep)
      throws IOException {
    ParsedAhead<T> ahead = new ParsedAhead<>(file.toString(), parse, keep);
    try (InputStream in = open(file)) {
      scan(in, ahead.problems, ahead::add);
    }
    ahead.catchUp();
    ahead.problems.throwIfAny();
  }

  /**
   * Streams the rows to an action, which may refuse one by throwing {@link CsvRow#problem}.
   *
   * @param source what error messages call this table
   * @throws FileException after the last row, with the problems of each bad row
   */
  public void read(String source, InputStream bytes, Consumer<CsvRow> action) throws IOException {
    Problems problems = new Problems(source);
    scan(bytes, problems, row -> noting(problems, () -> action.accept(row)));
    problems.throwIfAny();
  }

  private static InputStream open(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw problem(file.toString(), 0, "there is no such file");
    }
    return Files.newInputStream(file);
  }

  private void scan(InputStream bytes, Problems problems, Consumer<CsvRow> action)
      throws IOException {
    String source = problems.source();
    new CsvScanner(required, this::columnOf)
        .read(
            bytes,
            problems,
            header -> {
              Map<String, Integer> positions = positions(source, header);
              return (fields, _) -> {
                if (splitsNumber(header, positions, fields)) {
                  problems.add(new Problem(fields.getStartingLineNumber(), "", CsvRow.TOO_WIDE));
                } else {
                  action.accept(
                      new CsvRow(
                          source, positions, fields.getStartingLineNumber(), fields.getFields()));
                }
              };
            });
  }

  static void noting(Problems problems, Runnable step) {
    try {
      step.run();
    } catch (FileException e) {
      e.problems().forEach(problems::add);
    }
  }

  /** Empty for a column of the user's own. */
  private String columnOf(String title) {
    String key = Titles.key(title);
    return columns().stream().filter(column -> Titles.key(column).equals(key)).findAny().orElse("");
  }

  private Map<String, Integer> positions(String source, CsvHeader header) {
    Map<String, Integer> positions = new HashMap<>();
    List<String> own = new ArrayList<>();
    for (int position = 0; position < header.width(); position++) {
      String title = header.titles().get(position);
      String column = columnOf(title);
      if (column.isEmpty()) {
        own.add(title);
      } else if (positions.put(column, position) != null) {
        throw problem(source, header.line(), "the header repeats " + column);
      }
    }
    for (String column : optional) {
      for (String title : own) {
        // To skip it would silently drop what the user meant to say.
        if (!positions.containsKey(column) && mayMean(title, column)) {
          throw problem(
              source,
              header.line(),
              "the column %s may mean %s; call it that, or if it is your own, add an empty column %2$s"
                  .formatted(Problems.quote(title), column));
        }
      }
    }
    return positions;
  }

  private boolean mayMean(String title, String column) {
    Pattern other = otherNames.get(column);
    return Titles.resembles(title, column)
        || (other != null && other.matcher(Titles.key(title)).find());
  }

  /** An unquoted 1,000 before an empty last column makes a row longer by only an empty cell. */
  private static boolean splitsNumber(
      CsvHeader header, Map<String, Integer> positions, CsvRecord fields) {
    return fields.getFieldCount() > header.width()
        && positions.values().stream()
            .anyMatch(at ->
                CsvRow.text(fields, at).matches("\\d+")
                    && CsvRow.text(fields, at + 1).matches("\\d{3}"));
  }

  private static FileException problem(String source, long row, String message) {
    return new FileException(source, List.of(new Problem(row, "", message)));
  }
}
