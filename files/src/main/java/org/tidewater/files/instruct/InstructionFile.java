package org.tidewater.files.instruct;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.Claim;
import org.tidewater.files.Encoding;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Messages;

/** Reads a CSV or sese.023 file, and checks each instruction just as a ledger's API would. */
public final class InstructionFile {
  public static final int MAX_BYTES = 128 << 20;
  public static final int MAX_ROWS = 200_000;

  private static final int COLUMNS = Column.values().length;
  private static final int TELLING_BYTES = 1_024;

  /** A tag comes first, after any byte-order mark, white space and UTF-16's zeros. */
  private static final Pattern XML = Pattern.compile("[\\s\\x00\\x80-\\xff]*<");

  /** How .xlsx, .ods and .xls files begin. */
  private static final Pattern WORKBOOK = Pattern.compile("PK\\x03\\x04|\\xd0\\xcf\\x11\\xe0");

  /** Where a reference was first used. */
  private record Use(long row, String spelling, boolean inBlock) {}

  /** {@code instruction} is null if the draft has problems. */
  private record Checked(InstructionDraft draft, @Nullable InstructionRequest instruction) {}

  private final Checkers<Checked> checkers = new Checkers<>(this::add);
  private final ApiRules rules;
  private final Problems problems;
  private final Tally tally;
  private final int maxRows;
  private final boolean byName;
  private final List<InstructionRow> rows = new ArrayList<>();
  private final Map<String, Use> uses = new HashMap<>();
  private final Map<Long, String> ofFaultyRows = new HashMap<>();
  private final Map<String, Block> blocks = new LinkedHashMap<>();
  private List<Messages.Kind> others = List.of();
  private int count;

  // The last rows that name a counterparty, have no ticket, and do not say which way they go.
  private long impliedByName;
  private long impliedByTicket;

  private InstructionFile(String source, ApiRules rules, int maxRows, boolean byName) {
    this.byName = byName;
    this.rules = rules;
    this.problems = new Problems(source, checkers::catchUp);
    this.tally = new Tally(problems);
    this.maxRows = maxRows;
  }

  /** A file's bytes, unless there are too many. */
  public static byte[] load(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new IOException(file + " is over " + (MAX_BYTES >> 20) + " MiB; split it");
      }
      return bytes;
    }
  }

  /**
   * Gives every instruction in the file's order, or throws a {@link FileException}.
   *
   * @param source what error messages call the file
   */
  public static List<InstructionRow> read(
      String source,
      byte[] bytes,
      Conventions conventions,
      Declared declared,
      ApiRules rules,
      int maxRows) {
    return new InstructionFile(source, rules, maxRows, conventions.byName())
        .readOrRefuse(bytes, conventions, declared);
  }

  /** The same for the instructions of a {@link ServiceFile}, numbered among all its messages. */
  public static List<InstructionRow> readAmongRequests(
      byte[] bytes, Conventions conventions, Declared declared, ApiRules rules) {
    InstructionFile file = new InstructionFile("file", rules, MAX_ROWS, conventions.byName());
    file.others = ServiceFile.KINDS;
    return file.readOrRefuse(bytes, conventions, declared);
  }

  private List<InstructionRow> readOrRefuse(
      byte[] bytes, Conventions conventions, Declared declared) {
    try {
      return read(bytes, conventions, declared);
    } catch (FileException e) {
      throw e.about(references());
    }
  }

  private List<InstructionRow> read(byte[] bytes, Conventions conventions, Declared declared) {
    if (bytes.length == 0) {
      throw problems.stop(0, "the file is empty");
    } else if (WORKBOOK.matcher(start(bytes)).lookingAt()) {
      throw problems.stop(0, "this is a workbook or an archive; save the sheet as \"CSV UTF-8\"");
    }
    Encoding.checkMark(bytes, problems);
    if (declared.encoding() != null) {
      Encoding.check(bytes, declared.encoding(), "Content-Type", problems);
    }
    if (isXml(bytes)) {
      conventions.refuseForXml(problems);
      Sese023.read(
          bytes,
          others,
          conventions.ignoredElements(),
          problems,
          this::check,
          this::pass,
          this::claim);
    } else {
      conventions.refuseForCsv(problems);
      new CsvInstructions(conventions, declared, rules)
          .read(bytes, problems, draft -> check(COLUMNS, () -> draft), this::claim);
    }
    return finish(declared);
  }

  private SortedMap<Long, String> references() {
    SortedMap<Long, String> byRow = new TreeMap<>(ofFaultyRows);
    uses.values().forEach(use -> byRow.put(use.row(), use.spelling()));
    return byRow;
  }

  /** Whether it would be read as a sese.023. */
  public static boolean isXml(byte[] bytes) {
    return XML.matcher(start(bytes)).lookingAt();
  }

  private static String start(byte[] bytes) {
    return new String(bytes, 0, Math.min(bytes.length, TELLING_BYTES), ISO_8859_1);
  }

  private void check(int fields, Supplier<InstructionDraft> drafting) {
    checkers.add(
        fields,
        () -> {
          InstructionDraft draft = drafting.get();
          if (byName) {
            draft.goByName();
          }
          return new Checked(draft, draft.finish(rules));
        });
  }

  private void pass() {
    checkers.catchUp();
    tally.addOther();
  }

  private void claim(Claim claim) {
    checkers.catchUp();
    tally.check(claim);
  }

  private void add(Checked checked) {
    InstructionDraft draft = checked.draft();
    InstructionRequest instruction = checked.instruction();
    if (++count > maxRows) {
      throw problems.stop(draft.number(), "a file has at most " + maxRows + " rows; split it");
    }
    boolean inBlock = draft.isInBlock();
    String reference = draft.get(Column.REFERENCE);
    Use earlier =
        reference == null
            ? null
            : uses.putIfAbsent(
                Normalizer.normalize(reference, Normalizer.Form.NFC),
                new Use(draft.number(), reference, inBlock));
    // Among requests, each message is answered alone.
    if (earlier != null
        && others.isEmpty()
        && !(inBlock && earlier.inBlock && earlier.spelling.equals(reference))) {
      String how =
          earlier.spelling.equals(reference) ? "" : ", with its accents composed otherwise";
      draft.refuse(Column.REFERENCE, "is the same as in row " + earlier.row + how);
      instruction = null;
    }
    if (instruction == null || draft.refuseSecondCounterparty(rules)) {
      if (reference != null) {
        ofFaultyRows.put(draft.number(), reference);
      }
      for (Problem problem : draft.problems()) {
        problems.add(problem);
      }
      return;
    }
    tally.add(instruction);
    noteWay(draft, instruction);
    InstructionRow row =
        new InstructionRow(
            draft.number(),
            instruction,
            draft.get(Column.DEADLINE) != null,
            draft.description(instruction),
            draft.pool());
    Block block = blocks.get(instruction.reference());
    if (!inBlock) {
      rows.add(row);
    } else if (block == null) {
      blocks.put(instruction.reference(), new Block(row));
    } else {
      block.add(row, problems);
    }
  }

  private void noteWay(InstructionDraft draft, InstructionRequest instruction) {
    if (draft.get(Column.BY_NAME) != null
        || instruction.counterparty() == null
        || instruction.ticket() != null
        || instruction.internal() != null) {
      return;
    }
    if (instruction.goesByName()) {
      impliedByName = draft.number();
    } else {
      impliedByTicket = draft.number();
    }
  }

  /** Its sender has most likely forgotten the option, and its sales would never match. */
  private void refuseMixedWays() {
    if (impliedByName > 0 && impliedByTicket > 0) {
      problems.add(
          new Problem(
              impliedByTicket,
              Column.BY_NAME.title(),
              "this row would be given a ticket, while row %d would be matched by name; give --by-name (by_name in the API) to match them all, or send the two kinds apart"
                  .formatted(impliedByName)));
    }
  }

  private List<InstructionRow> finish(Declared declared) {
    checkers.catchUp();
    refuseMixedWays();
    new TreeMap<>(declared.totals())
        .forEach(
            (total, figure) -> tally.check(new Claim(total, List.of(figure), "the sender", 0)));
    if (declared.totalsRequired()) {
      tally.requireTotals();
    }
    for (Block block : blocks.values()) {
      InstructionRow whole = block.finish(rules, problems);
      if (whole != null) {
        rows.add(whole);
      }
    }
    problems.throwIfAny();
    rows.sort(Comparator.comparingLong(InstructionRow::number));
    return rows;
  }
}
