package org.tidewater.files.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Writes a table as plain UTF-8 CSV. */
public final class CsvOutput {
  private static final int ROWS_A_TASK = 8_192;
  private static final int TASKS_AT_ONCE = 8;

  private CsvOutput() {}

  /**
   * One row for each item, its fields in the order of {@link CsvTable#columns}. Several threads
   * call {@code fields}.
   */
  public static <T> void write(
      Path file, CsvTable table, List<T> items, Function<T, List<Object>> fields)
      throws IOException {
    write(file, table, items.size(), index -> fields.apply(items.get(index)));
  }

  /** The same, for rows that are known by number. */
  public static void write(Path file, CsvTable table, int rows, IntFunction<List<?>> fields)
      throws IOException {
    Iterator<byte[]> parts =
        IntStream.iterate(0, from -> from < rows, from -> from + ROWS_A_TASK)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    TASKS_AT_ONCE, from -> spell(from, Math.min(rows, from + ROWS_A_TASK), fields)))
            .iterator();
    try (OutputStream out = Files.newOutputStream(file)) {
      out.write(spell(0, 1, _ -> table.columns()));
      while (parts.hasNext()) {
        out.write(parts.next());
      }
    }
  }

  private static byte[] spell(int from, int to, IntFunction<List<?>> fields) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(bytes)) {
      for (int index = from; index < to; index++) {
        CsvWriter.CsvWriterRecord row = out.writeRecord();
        fields.apply(index).forEach(field -> row.writeField(field.toString()));
        row.endRecord();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
