package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.Claim;
import org.tidewater.files.FileException;
import org.tidewater.files.Problems;
import org.tidewater.files.Total;
import org.tidewater.files.csv.Cells;
import org.tidewater.files.csv.CsvScanner.RowAction;

/**
 * Reads a CSV file twice: to learn how it spells numbers and dates and what totals it states, and
 * then for its rows.
 */
final class CsvInstructions {
  /**
   * What a spreadsheet leaves of a long number, of a failed formula in any language, or of text
   * that it guards.
   */
  private static final Pattern MANGLED =
      Pattern.compile(
          "\\d([.,]\\d+)?[Ee]\\+\\d+|#\\D+(0!)?|(Err|Error|Errore|Fehler)\\h?:\\h?\\d{3}|=?\".*\"");

  private final ApiRules rules;
  private final List<String> ignored;
  private final NumberSpelling numbers;
  private final TimeSpelling times;
  private final RowWitnesses witnesses = new RowWitnesses();
  private final Set<Total> totalled = EnumSet.noneOf(Total.class);
  private final StatedTotals stated = new StatedTotals();

  /** By reference, whom each block's first row names. */
  private final Map<String, InstructionDraft.Names> partiesOfBlocks = new HashMap<>();

  private int largestScale;
  private int mostDecimals;
  private @Nullable Ending ending;

  // Most rows have the deadline of the row before, and reading a time is the costliest step.
  private String lastObserved = "";
  private String lastDeadline = "";
  private String lastPlainDeadline = "";

  CsvInstructions(Conventions conventions, Declared declared, ApiRules rules) {
    totalled.addAll(declared.totals().keySet());
    this.rules = rules;
    ignored = conventions.ignoredColumns();
    numbers = new NumberSpelling(conventions.decimalMark());
    times = new TimeSpelling(conventions.dateOrder(), conventions.zone());
  }

  /** {@code claims} is given the totals that the file states, after its last row. */
  void read(
      byte[] bytes, Problems problems, Consumer<InstructionDraft> action, Consumer<Claim> claims) {
    try {
      pass(bytes, new Problems(problems.source()), this::observing);
    } catch (FileException _) {
      // The second pass meets the same problems, and reports them with all the others.
    }
    pass(bytes, problems, layout -> drafting(layout, action));
    requireNonNull(ending).check(bytes, problems);
    stated.claim(
        numbers,
        total -> total == Total.CONTROL_TOTAL ? largestScale : mostDecimals,
        problems,
        claims);
  }

  private void pass(byte[] bytes, Problems problems, Function<ColumnLayout, RowAction> reader) {
    stated.clear();
    try {
      ColumnLayout.scanner(ignored)
          .read(
              new ByteArrayInputStream(bytes),
              problems,
              header -> {
                ColumnLayout layout = new ColumnLayout(header, ignored, problems);
                return sorting(layout, reader.apply(layout), problems);
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the rows that state totals, and hands on the others. */
  private RowAction sorting(ColumnLayout layout, RowAction action, Problems problems) {
    Ending end = new Ending(layout, rules, totalled);
    ending = end;
    char separator = layout.header().separator();
    return new RowAction() {
      @Override
      public void acceptTitle(CsvRecord row) {
        keep(row, TotalRows.above(layout, row));
      }

      @Override
      public void accept(CsvRecord row, BitSet quoted) {
        Map<Total, String> totals = TotalRows.of(layout, row);
        if (!totals.isEmpty()) {
          end.noteTotals();
          keep(row, totals);
          return;
        }
        end.note(row, quoted);
        if (layout.check(row)) {
          action.accept(row, quoted);
        }
      }

      private void keep(CsvRecord row, Map<Total, String> totals) {
        stated.keep(row.getStartingLineNumber(), totals, separator, problems);
        totalled.addAll(totals.keySet());
      }
    };
  }

  private RowAction observing(ColumnLayout layout) {
    RunOns runOns = new RunOns(layout, witnesses, totalled, rules);
    return (row, _) -> {
      runOns.observe(row);
      numbers.observe(layout.text(row, Column.QUANTITY));
      numbers.observe(layout.text(row, Column.LEAST_PART));
      numbers.observe(layout.text(row, Column.AMOUNT));
      numbers.observe(layout.text(row, Column.ACCRUED_INTEREST));
      observeTime(layout.text(row, Column.DEADLINE));
      observeTime(layout.text(row, Column.SETTLEMENT_DATE));
    };
  }

  private RowAction drafting(ColumnLayout layout, Consumer<InstructionDraft> action) {
    RunOns runOns = new RunOns(layout, witnesses, totalled, rules);
    return (row, quoted) -> {
      long number = row.getStartingLineNumber();
      InstructionDraft draft = draft(layout, number, row.getFields(), numbers::plain);
      largestScale = Math.max(largestScale, scale(layout.text(row, Column.CURRENCY)));
      mostDecimals =
          Math.max(
              mostDecimals,
              decimalsOf(layout.text(row, Column.ISIN), layout.text(row, Column.QUANTITY)));
      runOns.check(
          row,
          quoted,
          cells -> draft(layout, number, cells, numbers::anyReading).finish(rules),
          draft);
      if (draft.isInBlock()) {
        partiesOfBlocks.putIfAbsent(layout.text(row, Column.REFERENCE), draft.names());
      }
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
      lastPlainDeadline = times.parse(text);
      lastDeadline = text;
    }
    return lastPlainDeadline;
  }

  private InstructionDraft draft(
      ColumnLayout layout, long number, List<String> row, NumberSpelling.Reader reader) {
    InstructionDraft draft = new InstructionDraft(number, _ -> "");
    boolean isOfWorksheet =
        !layout.text(row, Column.AMENDMENT).isEmpty()
            || !layout.text(row, Column.ALLEGEMENT).isEmpty();
    for (Column column : Column.values()) {
      draft.set(
          column,
          meant(column, layout.text(row, column), isOfWorksheet),
          spelling(layout, row, column, draft, reader));
    }
    draft.counts(layout.statesUnits(row), layout.statesFaceAmount(row));
    draft.alsoCallsCounterparty(layout.otherNames(row), layout.firmNames(row));
    InstructionDraft.Names first = partiesOfBlocks.get(layout.text(row, Column.REFERENCE));
    if (draft.isInBlock() && first != null) {
      draft.inherit(first);
    }
    // Or the sales that happen to lack an id would get tickets, among others that match.
    if (layout.has(Column.COMMON_ID) && draft.get(Column.COUNTERPARTY) != null) {
      draft.goByName();
    }
    draft.readIfByName(_ ->
        draft.set(
            Column.TRADE_DATE,
            layout.tradeDate(row),
            spelling(layout, row, Column.TRADE_DATE, draft, reader)));
    return draft;
  }

  private static String meant(Column column, String cell, boolean isOfWorksheet) {
    if (column == Column.COMMON_ID) {
      return CommonIds.fromCell(cell);
    } else if ((column == Column.AMENDMENT || column == Column.REALLOCATION) && cell.equals("0")) {
      return ""; // The first version, which is all that one by ticket has.
    }
    return isOfWorksheet ? Cells.unguarded(cell) : cell;
  }

  private UnaryOperator<String> spelling(
      ColumnLayout layout,
      List<String> row,
      Column column,
      InstructionDraft draft,
      NumberSpelling.Reader reader) {
    char separator = layout.header().separator();
    return switch (column) {
      case REFERENCE, COMMON_ID -> CsvInstructions::intact;
      case SIDE -> word -> Words.side(word).name();
      case ISIN, CURRENCY, SECURITIES_ACCOUNT, CASH_ACCOUNT, TICKET, ALLEGEMENT ->
          UnaryOperator.identity();
      case QUANTITY, LEAST_PART ->
          text -> reader.plain(text, decimalsOf(layout.text(row, Column.ISIN), text), separator);
      case AMOUNT, ACCRUED_INTEREST ->
          text -> reader.plain(text, scale(layout.text(row, Column.CURRENCY)), separator);
      case DEADLINE -> this::deadline;
      case SETTLEMENT_DATE -> text -> times.parseDayOrMoment(text, draft.get(Column.DEADLINE));
      case TRADE_DATE ->
          text ->
              Words.tradeDay(
                  times.parseDayOrMoment(text, draft.get(Column.DEADLINE)),
                  times.hasZone(text),
                  rules);
      case PARTY, COUNTERPARTY -> Words::name;
      case PRIORITY, INTERNAL -> Words::digit;
      case AMENDMENT, REALLOCATION -> Words::count;
      case HOLD, WHOLE, BY_NAME, BLOCK -> Words::flag;
    };
  }

  /**
   * A reference may be any text, so only there could damage pass unseen, and open a trade twice.
   */
  static String intact(String reference) {
    if (reference.indexOf('\ufffd') >= 0) {
      throw new IllegalArgumentException("this is not UTF-8; save the file as \"CSV UTF-8\"");
    }
    if (MANGLED.matcher(reference).matches()) {
      throw new IllegalArgumentException(
          "a spreadsheet or an export has changed this; write the reference itself, as text");
    }
    return reference;
  }

  /** It matters only to a quantity with a point or a comma, and most have none. */
  private int decimalsOf(String isin, String quantity) {
    return NumberSpelling.decimals(quantity) == 0 ? 0 : rules.decimalsOf(isin);
  }

  static int scale(String currency) {
    try {
      return AssetCodes.scale(AssetCodes.currency(currency.toUpperCase(Locale.ROOT)));
    } catch (IllegalArgumentException _) {
      return 0; // The currency gets an error of its own.
    }
  }
}
