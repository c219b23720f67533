package org.tidewater.files.instruct;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.csv.CsvHeader;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvScanner;
import org.tidewater.files.csv.Titles;

/** What each of a CSV file's columns means. No cell that might matter is passed over. */
final class ColumnLayout {
  /** A file without one leg's columns is more likely mistitled than a file of transfers. */
  private static final List<String> REQUIRED =
      EnumSet.range(Column.REFERENCE, Column.SECURITIES_ACCOUNT).stream()
          .filter(column -> column != Column.DEADLINE)
          .map(Column::title)
          .toList();

  /** So strict in form that a neighbour's cell, shifted into one of these, is refused. */
  private static final Set<Column> ANCHORS =
      EnumSet.of(
          Column.SIDE,
          Column.ISIN,
          Column.CURRENCY,
          Column.DEADLINE,
          Column.SETTLEMENT_DATE,
          Column.TICKET);

  private static final Set<Column> TIMES = EnumSet.of(Column.DEADLINE, Column.SETTLEMENT_DATE);
  private static final Set<Column> NUMBERS =
      EnumSet.of(Column.QUANTITY, Column.AMOUNT, Column.ACCRUED_INTEREST, Column.LEAST_PART);
  private static final Pattern DIGIT = Pattern.compile("\\d");

  private enum Use {
    READ,
    /** Means the same as a column that is read, and must agree with it. */
    ECHO,
    PASSED_OVER,
    /** At the user's word. */
    IGNORED,
    UNKNOWN
  }

  private final CsvHeader header;
  private final Problems problems;
  private final Map<Column, Integer> positions = new EnumMap<>(Column.class);
  private final List<@Nullable Column> columns = new ArrayList<>();
  private final List<Use> uses = new ArrayList<>();
  private final OtherColumns others;
  private final int lastRead;
  private final int[] faceAmountPositions;
  private final int[] unitsPositions;
  private final int[] otherNamePositions;
  private final int[] firmNamePositions;
  private final int[] codePositions;
  private final int tradeDatePosition;

  ColumnLayout(CsvHeader header, List<String> ignored, Problems problems) {
    this.header = header;
    this.problems = problems;
    others = new OtherColumns(header, ignored, problems);
    for (int position = 0; position < header.width(); position++) {
      boolean skip = others.isIgnored(position);
      columns.add(skip ? null : ColumnSynonyms.column(name(position)));
      uses.add(skip ? Use.IGNORED : Use.UNKNOWN);
    }
    for (Column column : Column.values()) {
      place(column);
    }
    for (int position = 0; position < header.width(); position++) {
      if (uses.get(position) == Use.UNKNOWN) {
        uses.set(position, otherUse(position));
      }
    }
    if (!positions.containsKey(Column.DEADLINE) && !positions.containsKey(Column.SETTLEMENT_DATE)) {
      throw problems.stop(header.line(), "the header lacks deadline, or settlement_date");
    }
    faceAmountPositions = positionsOf(Column.QUANTITY, at -> ColumnSynonyms.isFaceAmount(name(at)));
    unitsPositions = positionsOf(Column.QUANTITY, at -> ColumnSynonyms.isUnits(name(at)));
    otherNamePositions = positionsOf(Column.COUNTERPARTY, at -> uses.get(at) == Use.ECHO);
    codePositions = positionsOf(Column.COUNTERPARTY, at -> !ColumnSynonyms.isFirmName(name(at)));
    firmNamePositions = positionsOf(Column.COUNTERPARTY, at -> ColumnSynonyms.isFirmName(name(at)));

    lastRead = Collections.max(positions.values());
    tradeDatePosition =
        IntStream.range(0, header.width())
            .filter(at -> uses.get(at) == Use.PASSED_OVER && ColumnSynonyms.isTradeDate(name(at)))
            .findFirst()
            .orElse(Integer.MAX_VALUE);
  }

  static CsvScanner scanner(List<String> ignored) {
    Set<String> skipped = OtherColumns.keys(ignored);
    return new CsvScanner(
        REQUIRED,
        title -> {
          Column column = skipped.contains(Titles.key(title)) ? null : ColumnSynonyms.column(title);
          return column == null ? "" : column.title();
        });
  }

  CsvHeader header() {
    return header;
  }

  /** The cell without surrounding space; empty if the row or the file leaves it out. */
  String text(CsvRecord row, Column column) {
    return CsvRow.text(row, positions.getOrDefault(column, Integer.MAX_VALUE));
  }

  String text(List<String> cells, Column column) {
    return CsvRow.text(cells, positions.getOrDefault(column, Integer.MAX_VALUE));
  }

  boolean has(Column column) {
    return positions.containsKey(column);
  }

  boolean statesFaceAmount(List<String> cells) {
    return !filled(cells, faceAmountPositions).isEmpty();
  }

  boolean statesUnits(List<String> cells) {
    return !filled(cells, unitsPositions).isEmpty();
  }

  /** What the row calls its counterparty, besides the name that is read. */
  List<String> otherNames(List<String> cells) {
    return filled(cells, otherNamePositions);
  }

  /** Those of its names that a title says are no codes. BARCLAYS has the shape of a BIC. */
  List<String> firmNames(List<String> cells) {
    List<String> codes = filled(cells, codePositions);
    return filled(cells, firmNamePositions).stream().filter(name -> !codes.contains(name)).toList();
  }

  private static List<String> filled(List<String> cells, int[] positions) {
    return positions.length == 0
        ? List.of()
        : IntStream.of(positions)
            .mapToObj(at -> CsvRow.text(cells, at))
            .filter(cell -> !cell.isEmpty())
            .toList();
  }

  private int[] positionsOf(Column column, IntPredicate wanted) {
    return IntStream.range(0, header.width())
        .filter(at -> columns.get(at) == column)
        .filter(wanted)
        .toArray();
  }

  int tradeDatePosition() {
    return tradeDatePosition;
  }

  String tradeDate(List<String> cells) {
    return CsvRow.text(cells, tradeDatePosition);
  }

  /** Where a number may stand that would change what is read, if it were split in two. */
  List<Integer> numberPositions() {
    return IntStream.rangeClosed(0, lastRead)
        .filter(position ->
            NUMBERS.contains(columns.get(position))
                || uses.get(position) == Use.IGNORED
                || ColumnSynonyms.isPrice(name(position)))
        .boxed()
        .toList();
  }

  /** The first column after this position that tells one row from another, or -1. */
  int serialPositionAfter(int after) {
    return IntStream.range(after + 1, header.width())
        .filter(position -> ColumnSynonyms.isSerial(header.titles().get(position)))
        .findFirst()
        .orElse(-1);
  }

  /** Where the price of one share is, or -1. */
  int pricePosition() {
    return IntStream.range(0, header.width())
        .filter(position -> ColumnSynonyms.isPrice(name(position)))
        .findFirst()
        .orElse(-1);
  }

  /** Whether the row's cells are under their own titles. Notes any that would be lost. */
  boolean check(CsvRecord row) {
    if (isShifted(row)) {
      problems.add(new Problem(row.getStartingLineNumber(), "", CsvRow.TOO_WIDE));
      return false;
    }
    for (int position = 0; position < width(row); position++) {
      others.report(row, position, fault(row, position));
    }
    return true;
  }

  /** For a file with no rows. If it has lost its line breaks, they have all become titles. */
  void checkLoneHeader() {
    if (IntStream.range(0, header.width())
        .anyMatch(
            at -> uses.get(at) == Use.UNKNOWN && DIGIT.matcher(header.titles().get(at)).find())) {
      throw problems.stop(
          header.line(),
          "the header holds values, and no row follows it, so the file may have lost its line breaks;"
              + " with curl, use --data-binary");
    }
  }

  /** A column's own name goes before a synonym. */
  private void place(Column column) {
    List<Integer> named = new ArrayList<>();
    for (int position = 0; position < header.width(); position++) {
      if (columns.get(position) == column) {
        named.add(isOwnName(position, column) ? 0 : named.size(), position);
      }
    }
    if (named.isEmpty()) {
      return;
    }
    if (named.size() > 1 && isOwnName(named.get(1), column)) {
      throw problems.stop(header.line(), "the header repeats " + column.title());
    }
    int first = named.getFirst();
    positions.put(column, first);
    for (int position : named) {
      boolean descriptive =
          isOwnName(first, column) && ColumnSynonyms.isDescriptive(name(position));
      uses.set(position, position == first ? Use.READ : descriptive ? Use.PASSED_OVER : Use.ECHO);
    }
  }

  private boolean isOwnName(int position, Column column) {
    return Titles.key(name(position)).equals(Titles.key(column.title()));
  }

  private Use otherUse(int position) {
    return ColumnSynonyms.isDescriptive(name(position)) ? Use.PASSED_OVER : Use.UNKNOWN;
  }

  private String name(int position) {
    return others.name(position);
  }

  private @Nullable String fault(CsvRecord row, int position) {
    Use use = uses.get(position);
    String cell = use == Use.IGNORED ? "" : CsvRow.text(row, position);
    if (cell.isEmpty()) {
      return null;
    }
    Column meant = columns.get(position);
    if (use == Use.ECHO
        && meant != null
        && !cell.equals(text(row, meant))
        && !namesOtherwise(row, position, meant)) {
      return "but another column also gives the %s, and differs; make them agree, or"
          .formatted(meant.title());
    }
    return use == Use.UNKNOWN ? others.faultOfUnknown(cell, position) : null;
  }

  /** One party has a code, a name, a BIC and an LEI, and only its card can compare those. */
  private boolean namesOtherwise(CsvRecord row, int position, Column meant) {
    return (meant == Column.PARTY || meant == Column.COUNTERPARTY)
        && !text(row, meant).isEmpty()
        && !kindOfName(position).equals(kindOfName(positions.getOrDefault(meant, position)));
  }

  private String kindOfName(int position) {
    return Stream.of("name", "bic", "lei")
        .filter(Titles.key(name(position))::endsWith)
        .findAny()
        .orElse("");
  }

  /**
   * Empty cells beyond the header's may be the exporter's habit, or the effect of an unquoted
   * separator. They pass only if no cell can have been split without an anchor showing it.
   */
  private boolean isShifted(CsvRecord row) {
    if (row.getFieldCount() <= header.width()) {
      return false;
    }
    for (int position = lastAnchor(row) + 1; position + 1 < header.width(); position++) {
      Column column = read(position);
      boolean maySplit =
          column == null
              ? position < lastRead
              : column == Column.REFERENCE || NUMBERS.contains(column);
      if (maySplit && !CsvRow.text(row, position + 1).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** No cell up to this position can have been split unseen. */
  int lastAnchor(CsvRecord row) {
    int position = width(row) - 1;
    while (position >= 0 && (!isAnchor(position) || CsvRow.text(row, position).isEmpty())) {
      position--;
    }
    return position;
  }

  /** Not if the cell before it could pass there, as a trade date would for a value date. */
  private boolean isAnchor(int position) {
    Column before = position == 0 ? null : read(position - 1);
    return ANCHORS.contains(read(position))
        && before != null
        && !(TIMES.contains(before) && TIMES.contains(read(position)));
  }

  private int width(CsvRecord row) {
    return Math.min(header.width(), row.getFieldCount());
  }

  /** Null if the cells at this position give no term. */
  @Nullable Column read(int position) {
    return position < uses.size() && uses.get(position) == Use.READ ? columns.get(position) : null;
  }
}
