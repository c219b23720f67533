package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;
import org.tidewater.files.csv.CsvHeader;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvScanner;
import org.tidewater.files.csv.CsvScanner.RowAction;
import org.tidewater.files.csv.Titles;

/**
 * Reads a CSV file whose rows no counterparty checks, with the guards of a file of instructions:
 * unknown columns, numbers that run on, totals and a cut. A file with any fault gives nothing.
 */
final class SetupTable<T> {
  /** What a file holds. {@link #read} may be tried on any cells, so it must keep nothing. */
  interface Rows<T> {
    /** Refuses a row with {@link CsvRow#problem}. */
    T read(CsvRow row, NumberSpelling.Reader numbers);

    /** For each row, before any is read. */
    default void observe(CsvRow row) {}

    /** What it adds to the control total. */
    default @Nullable String amount(T item) {
      return null;
    }

    /** What it adds to the total of quantities. */
    default @Nullable String quantity(T item) {
      return null;
    }
  }

  /** {@code number} is the title of the column of figures, or empty. */
  record Columns(List<String> required, List<String> optional, String number) {
    /** Empty for any other column. */
    String titled(String title) {
      return Stream.concat(required.stream(), optional.stream())
          .filter(column -> Titles.key(column).equals(Titles.key(title)))
          .findAny()
          .orElse("");
    }
  }

  /** Says nothing of the decimal mark, as a comma between cells would. */
  static final char ANY_SEPARATOR = ';';

  private final Columns columns;
  private final Rows<T> rows;
  private final NumberSpelling numbers;
  private final List<String> ignored;
  private final RowWitnesses witnesses = new RowWitnesses();
  private final StatedTotals stated = new StatedTotals();
  private int mostDecimals;
  private int count;

  SetupTable(Columns columns, Rows<T> rows, @Nullable DecimalMark mark, List<String> ignored) {
    this.columns = columns;
    this.rows = rows;
    this.ignored = ignored;
    numbers = new NumberSpelling(mark);
  }

  /** Twice, since a number is read by how the whole file spells its numbers. */
  void read(Path file, BiConsumer<CsvRow, T> keep) throws IOException {
    byte[] bytes = InstructionFile.load(file);
    try {
      pass(bytes, new Problems(file.toString()), Layout::observing);
    } catch (FileException _) {
      // The second pass meets the same problems, and reports them with all the others.
    }
    Problems problems = new Problems(file.toString());
    Tally tally = new Tally(problems);
    pass(bytes, problems, layout -> layout.reading(keep, tally));
    stated.claim(numbers, _ -> mostDecimals, problems, tally::check);
    if (!Ending.endsInLineBreak(bytes)) {
      // A figure that is cut short is still a figure.
      problems.add(new Problem(0, "", "the last row has no line break" + Ending.ADVICE));
    } else if (count == 0 && problems.count() == 0) {
      problems.add(new Problem(0, "", "it has no row below its header"));
    }
    problems.throwIfAny();
  }

  private void pass(byte[] bytes, Problems problems, Function<Layout, RowAction> action)
      throws IOException {
    stated.clear();
    new CsvScanner(columns.required, columns::titled)
        .read(
            new ByteArrayInputStream(bytes),
            problems,
            header -> action.apply(new Layout(header, problems)));
  }

  private final class Layout {
    private final CsvHeader header;
    private final Problems problems;
    private final OtherColumns others;
    private final Map<String, Integer> positions = new HashMap<>();
    private final BitSet unknown = new BitSet();
    private final int figure;

    Layout(CsvHeader header, Problems problems) {
      this.header = header;
      this.problems = problems;
      others = new OtherColumns(header, ignored, problems);
      for (int at = 0; at < header.width(); at++) {
        String column = others.isIgnored(at) ? "" : columns.titled(others.name(at));
        if (column.isEmpty()) {
          unknown.set(at, !others.isIgnored(at) && !ColumnSynonyms.isDescriptive(others.name(at)));
        } else if (positions.put(column, at) != null) {
          throw problems.stop(header.line(), "the header repeats " + column);
        }
      }
      figure = positions.getOrDefault(columns.number, -1);
    }

    RowAction observing() {
      int serial =
          IntStream.range(figure + 1, header.width())
              .filter(at -> ColumnSynonyms.isSerial(header.titles().get(at)))
              .findFirst()
              .orElse(-1);
      return sorting((record, _) -> {
        CsvRow row = rowOf(record, record.getFields());
        witnesses.note(header, record, serial);
        numbers.observe(row.text(columns.number));
        rows.observe(row);
      });
    }

    RowAction reading(BiConsumer<CsvRow, T> keep, Tally tally) {
      return sorting((record, quoted) -> {
        unknown.stream()
            .filter(at -> !CsvRow.text(record, at).isEmpty())
            .forEach(at ->
                others.report(record, at, others.faultOfUnknown(CsvRow.text(record, at), at)));
        try {
          CsvRow row = rowOf(record, record.getFields());
          T item = rows.read(row, numbers::plainTotal);
          refuseRunOn(record, quoted, item);
          keep.accept(row, item);
          String amount = rows.amount(item);
          tally.add(amount, rows.quantity(item));
          mostDecimals =
              Math.max(mostDecimals, amount == null ? 0 : NumberSpelling.decimals(amount));
          count++;
        } catch (FileException e) {
          e.problems().forEach(problems::add);
        }
      });
    }

    /** Keeps the rows that state totals, and hands on the others. */
    private RowAction sorting(RowAction action) {
      return new RowAction() {
        @Override
        public void acceptTitle(CsvRecord record) {
          if (figure >= 0 && attempt(record, record.getFields()) != null) {
            String message = "stands above the header, and would be lost; move it below";
            problems.add(new Problem(record.getStartingLineNumber(), "", message));
          } else {
            var _ = keepTotals(record);
          }
        }

        @Override
        public void accept(CsvRecord record, BitSet quoted) {
          if (!mayStateTotals(record) || !keepTotals(record)) {
            action.accept(record, quoted);
          }
        }
      };
    }

    /** An account may be called {@code count-1}. */
    private boolean mayStateTotals(CsvRecord record) {
      CsvRow row = rowOf(record, record.getFields());
      return figure < 0
          ? attempt(record, record.getFields()) == null
          : columns.required.stream().anyMatch(column -> row.text(column).isEmpty());
    }

    private boolean keepTotals(CsvRecord record) {
      Map<Total, String> totals = TotalRows.in(record, header.separator(), this::asColumn);
      stated.keep(record.getStartingLineNumber(), totals, header.separator(), problems);
      return !totals.isEmpty();
    }

    /** A row of sums has only its label and its figure. */
    private @Nullable Column asColumn(int at) {
      return at == figure ? Column.AMOUNT : positions.containsValue(at) ? Column.REFERENCE : null;
    }

    /**
     * An unquoted comma shifts every later cell. A row is refused if it says something else with
     * some cells joined, unless serial numbers bear it out. A total may be split in the same way.
     */
    private void refuseRunOn(CsvRecord record, BitSet quoted, T asWritten) {
      boolean isWide = record.getFieldCount() > header.width();
      boolean isBorneOut = witnesses.hasSerialsInPlace() && !witnesses.leavesCellsOut();
      if (header.separator() != ',' || isBorneOut) {
        return;
      }
      for (int start = 0; start < header.width(); start++) {
        if (quoted.get(start) || (start != figure && positions.containsValue(start))) {
          continue;
        }
        String text = CsvRow.text(record, start);
        int limit = Math.min(record.getFieldCount(), start + RunOns.MAX_GROUPS);
        for (int end = start + 1; end < limit && !quoted.get(end); end++) {
          text += "," + record.getField(end).stripTrailing();
          if (!isWide && NumberSpelling.fitting(text).isEmpty()) {
            continue;
          }
          List<String> cells = new ArrayList<>(record.getFields());
          cells.subList(start + 1, end + 1).clear();
          cells.set(start, text);
          T joined = attempt(record, cells);
          if (joined != null && !joined.equals(asWritten)) {
            throw rowOf(record, cells)
                .problem(
                    others.name(start),
                    Problems.quote(text)
                        + " may be one value that runs on into the next cell; quote it, or if"
                        + " they are several, quote each");
          }
        }
      }
    }

    private @Nullable T attempt(CsvRecord record, List<String> cells) {
      try {
        return rows.read(rowOf(record, cells), numbers::anyReading);
      } catch (FileException _) {
        return null;
      }
    }

    private CsvRow rowOf(CsvRecord record, List<String> cells) {
      return new CsvRow(problems.source(), positions, record.getStartingLineNumber(), cells);
    }
  }
}
