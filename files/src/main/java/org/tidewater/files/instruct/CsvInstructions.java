package org.tidewater.files.instruct;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.FileException;
import org.tidewater.files.Problems;
import org.tidewater.files.csv.CsvScanner.RowAction;

/** Reads a CSV file twice: to learn how it spells numbers and dates, and then for its rows. */
final class CsvInstructions {
  /**
   * What a spreadsheet leaves of a long number, of a failed formula in any language, or of text
   * that it guards.
   */
  private static final Pattern MANGLED =
      Pattern.compile(
          "\\d([.,]\\d+)?[Ee]\\+\\d+|#\\D+(0!)?|(Err|Error|Errore|Fehler)\\h?:\\h?\\d{3}|=?\".*\"");

  private interface NumberReader {
    String plain(String text, int scale, char separator);
  }

  private final ApiRules rules;
  private final List<String> ignored;
  private final NumberSpelling numbers;
  private final TimeSpelling times;
  private final RowShapes shapes = new RowShapes();

  // Most rows have the deadline of the row before, and reading a time is the costliest step.
  private String lastObserved = "";
  private String lastDeadline = "";
  private String lastPlainDeadline = "";

  CsvInstructions(Conventions conventions, ApiRules rules) {
    this.rules = rules;
    ignored = conventions.ignoredColumns();
    numbers = new NumberSpelling(conventions.decimalMark());
    times = new TimeSpelling(conventions.dateOrder(), conventions.zone());
  }

  void read(byte[] bytes, Problems problems, Consumer<InstructionDraft> action) {
    try {
      pass(bytes, new Problems(problems.source()), this::observing);
    } catch (FileException _) {
      // The second pass meets the same problems, and reports them with all the others.
    }
    pass(bytes, problems, layout -> drafting(layout, action));
  }

  private void pass(byte[] bytes, Problems problems, Function<ColumnLayout, RowAction> reader) {
    Ending ending = new Ending();
    try {
      ColumnLayout.scanner(ignored)
          .read(
              new ByteArrayInputStream(bytes),
              problems,
              header -> {
                ColumnLayout layout = new ColumnLayout(header, ignored, problems);
                ending.start(layout);
                RowAction action = reader.apply(layout);
                return (row, quoted) -> {
                  ending.note(layout, row, quoted);
                  if (layout.check(row)) {
                    action.accept(row, quoted);
                  }
                };
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ending.check(bytes, problems);
  }

  private RowAction observing(ColumnLayout layout) {
    RunOns runOns = new RunOns(layout, shapes);
    return (row, quoted) -> {
      runOns.observe(row, quoted);
      numbers.observe(layout.text(row, Column.QUANTITY));
      numbers.observe(layout.text(row, Column.AMOUNT));
      observeTime(layout.text(row, Column.DEADLINE));
      observeTime(layout.text(row, Column.SETTLEMENT_DATE));
    };
  }

  private RowAction drafting(ColumnLayout layout, Consumer<InstructionDraft> action) {
    RunOns runOns = new RunOns(layout, shapes);
    return (row, quoted) -> {
      long number = row.getStartingLineNumber();
      InstructionDraft draft = draft(layout, number, row.getFields(), numbers::plain);
      runOns.check(
          row,
          quoted,
          cells -> draft(layout, number, cells, numbers::anyReading).finish(rules),
          draft);
      action.accept(draft);
    };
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

  private InstructionDraft draft(
      ColumnLayout layout, long number, List<String> row, NumberReader reader) {
    InstructionDraft draft = new InstructionDraft(number, _ -> "");
    for (Column column : Column.values()) {
      draft.set(column, layout.text(row, column), spelling(layout, row, column, draft, reader));
    }
    return draft;
  }

  private UnaryOperator<String> spelling(
      ColumnLayout layout,
      List<String> row,
      Column column,
      InstructionDraft draft,
      NumberReader reader) {
    char separator = layout.header().separator();
    return switch (column) {
      case REFERENCE -> CsvInstructions::intact;
      case SIDE -> word -> Words.side(word).name();
      case ISIN, CURRENCY, SECURITIES_ACCOUNT, CASH_ACCOUNT, TICKET -> UnaryOperator.identity();
      case QUANTITY -> text -> reader.plain(text, 0, separator);
      case AMOUNT ->
          text -> reader.plain(text, scale(layout.text(row, Column.CURRENCY)), separator);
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

  static int scale(String currency) {
    try {
      return AssetCodes.scale(AssetCodes.currency(currency.toUpperCase(Locale.ROOT)));
    } catch (IllegalArgumentException _) {
      return 0; // The currency gets an error of its own.
    }
  }
}
