package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;

/** Reads a CSV file twice: to learn how it spells numbers and dates, and then for its rows. */
final class CsvInstructions {
  /** What a spreadsheet leaves of a long number, of a failed formula, or of text that it guards. */
  private static final Pattern MANGLED =
      Pattern.compile(
          "\\d([.,]\\d+)?E\\+\\d+|#(N/A|REF!|VALUE!|NAME\\?|DIV/0!|NUM!|NULL!|SPILL!|#+)|=?\".*\"");

  private final List<String> ignored;
  private final NumberSpelling numbers;
  private final TimeSpelling times;

  // Most rows have the deadline of the row before, and reading a time is the costliest step.
  private String lastObserved = "";
  private String lastDeadline = "";
  private String lastPlainDeadline = "";

  CsvInstructions(Conventions conventions) {
    ignored = conventions.ignoredColumns();
    numbers = new NumberSpelling(conventions.decimalMark());
    times = new TimeSpelling(conventions.dateOrder(), conventions.zone());
  }

  void read(byte[] bytes, Problems problems, Consumer<InstructionDraft> action) {
    try {
      pass(bytes, new Problems(problems.source()), this::observe);
    } catch (FileException _) {
      // The second pass meets the same problems, and reports them with all the others.
    }
    pass(bytes, problems, (layout, row) -> action.accept(draft(layout, row)));
  }

  private void pass(byte[] bytes, Problems problems, BiConsumer<ColumnLayout, CsvRecord> action) {
    Ending ending = new Ending();
    try {
      ColumnLayout.scanner(ignored)
          .read(
              new ByteArrayInputStream(bytes),
              problems,
              header -> {
                ColumnLayout layout = new ColumnLayout(header, ignored, problems);
                return row -> {
                  ending.note(layout, row);
                  if (layout.check(row)) {
                    action.accept(layout, row);
                  }
                };
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ending.check(bytes, problems);
  }

  private void observe(ColumnLayout layout, CsvRecord row) {
    numbers.observe(layout.text(row, Column.QUANTITY));
    numbers.observe(layout.text(row, Column.AMOUNT));
    observeTime(layout.text(row, Column.DEADLINE));
    observeTime(layout.text(row, Column.SETTLEMENT_DATE));
  }

  private void observeTime(String text) {
    if (!text.isEmpty() && !text.equals(lastObserved)) {
      times.observe(text);
      lastObserved = text;
    }
  }

  private String deadline(String text) {
    if (!text.equals(lastDeadline)) {
      lastPlainDeadline = times.parse(text).toString();
      lastDeadline = text;
    }
    return lastPlainDeadline;
  }

  private InstructionDraft draft(ColumnLayout layout, CsvRecord row) {
    InstructionDraft draft = new InstructionDraft(row.getStartingLineNumber(), _ -> "");
    for (Column column : Column.values()) {
      draft.set(column, layout.text(row, column), spelling(layout, row, column, draft));
    }
    return draft;
  }

  private UnaryOperator<String> spelling(
      ColumnLayout layout, CsvRecord row, Column column, InstructionDraft draft) {
    char separator = layout.header().separator();
    return switch (column) {
      case REFERENCE -> CsvInstructions::intact;
      case SIDE -> word -> Words.side(word).name();
      case ISIN, CURRENCY, SECURITIES_ACCOUNT, CASH_ACCOUNT, TICKET -> UnaryOperator.identity();
      case QUANTITY -> text -> numbers.plain(text, 0, separator);
      case AMOUNT ->
          text -> numbers.plain(text, scale(layout.text(row, Column.CURRENCY)), separator);
      case DEADLINE -> this::deadline;
      case SETTLEMENT_DATE -> text -> times.parseDayOrMoment(text, draft.get(Column.DEADLINE));
      case PRIORITY, INTERNAL -> Words::digit;
      case HOLD, BLOCK -> Words::flag;
    };
  }

  /**
   * A reference may be any text, so only there could damage pass unseen, and open a trade twice.
   */
  private static String intact(String reference) {
    if (reference.indexOf('\ufffd') >= 0) {
      throw new IllegalArgumentException("this is not UTF-8; save the file as \"CSV UTF-8\"");
    }
    if (MANGLED.matcher(reference).matches()) {
      throw new IllegalArgumentException(
          "a spreadsheet or an export has changed this; write the reference itself, as text");
    }
    return reference;
  }

  private static int scale(String currency) {
    try {
      return AssetCodes.scale(AssetCodes.currency(currency.toUpperCase(Locale.ROOT)));
    } catch (IllegalArgumentException _) {
      return 0; // The currency gets an error of its own.
    }
  }

  /** Tells a file that was cut off in its last row from one whose rows leave empty cells out. */
  private static final class Ending {
    private long shortRows;
    private long rows;
    private long lastIfShort;

    void note(ColumnLayout layout, CsvRecord row) {
      boolean isShort = layout.endsEarly(row);
      rows++;
      shortRows += isShort ? 1 : 0;
      lastIfShort = isShort ? row.getStartingLineNumber() : 0;
    }

    void check(byte[] bytes, Problems problems) {
      // UTF-16 may put a zero after the line break.
      int last = bytes[bytes.length - (bytes.length > 1 && bytes[bytes.length - 1] == 0 ? 2 : 1)];
      if (lastIfShort > 0 && shortRows == 1 && rows > 1 && last != '\n' && last != '\r') {
        problems.add(
            new Problem(
                lastIfShort,
                "",
                "has fewer fields than the rows before it, so the file may have been cut off;"
                    + " if it is whole, end it with a line break"));
      }
    }
  }
}
