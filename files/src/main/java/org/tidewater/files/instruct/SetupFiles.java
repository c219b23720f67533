package org.tidewater.files.instruct;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.files.Encoding;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.files.iso.Aliases;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/** Reads accounts, opening positions and moves from CSV. A file with any fault gives nothing. */
public final class SetupFiles {
  private static final String ACCOUNT = "account";
  private static final String ASSET = "asset";
  private static final String AMOUNT = "amount";
  private static final String REFERENCE = "reference";

  /** Says nothing of the decimal mark, as a comma between cells would. */
  private static final char ANY_SEPARATOR = ';';

  private final ApiRules rules;
  private final NumberSpelling numbers;

  /** {@code mark} is null if each file is to show which it uses. */
  public SetupFiles(ApiRules rules, @Nullable DecimalMark mark) {
    this.rules = rules;
    this.numbers = new NumberSpelling(mark);
  }

  public List<String> accounts(Path file) throws IOException {
    return read(file, CsvTable.of(ACCOUNT), this::accountToOpen).stream().distinct().toList();
  }

  /**
   * A position with no reference gets one that follows from the prefix, its account and its asset,
   * so that no second run or other file can book it again.
   */
  public List<SupplyRequest> positions(Path file, String prefix) throws IOException {
    Map<String, Long> seen = new HashMap<>();
    return read(
        file,
        new CsvTable(List.of(ACCOUNT, ASSET, AMOUNT), List.of(REFERENCE)),
        row -> {
          String account = accountToOpen(row);
          Asset asset = asset(row);
          String own = prefix + " " + asset.code() + " " + Aliases.of(account);
          refuseRepeat(seen, own, row, ASSET);
          String reference = row.text(REFERENCE).isEmpty() ? own : reference(row, seen);
          return SupplyRequest.of(reference, account, asset, units(row, asset));
        });
  }

  public List<MoveRequest> moves(Path file) throws IOException {
    Map<String, Long> seen = new HashMap<>();
    return read(
        file,
        CsvTable.of(REFERENCE, "from", "to", ASSET, AMOUNT),
        row -> {
          Asset asset = asset(row);
          String from = account(row, "from");
          String to = account(row, "to");
          long units = units(row, asset);
          if (from.equals(to)) {
            throw row.problem("to", "is the account that it comes from");
          } else if (units == 0) {
            throw row.problem(AMOUNT, "must be more than zero");
          }
          return MoveRequest.of(reference(row, seen), from, to, asset, units);
        });
  }

  /** Twice, since a number is read by how the whole file spells its numbers. */
  private <T> List<T> read(Path file, CsvTable table, Function<CsvRow, T> reader)
      throws IOException {
    byte[] bytes = InstructionFile.load(file);
    List<T> all = new ArrayList<>();
    String source = file.toString();
    table.read(source, new ByteArrayInputStream(bytes), row -> numbers.observe(row.text(AMOUNT)));
    table.read(source, new ByteArrayInputStream(bytes), row -> all.add(reader.apply(row)));
    if (!Ending.endsInLineBreak(bytes)) {
      // What is opened or booked cannot be loaded again, and no counterparty checks it.
      throw new FileException(
          source, List.of(new Problem(0, "", "the last row has no line break" + Ending.ADVICE)));
    }
    return all;
  }

  private String accountToOpen(CsvRow row) {
    String account = row.text(ACCOUNT);
    if (!account.contains("/") && TotalRows.isSumLabel(account)) {
      throw row.problem(ACCOUNT, "this looks like a row of sums; remove it");
    }
    return account(row, ACCOUNT);
  }

  private String account(CsvRow row, String column) {
    return row.parse(column, text -> checked(text, rules::checkAccount));
  }

  private String reference(CsvRow row, Map<String, Long> seen) {
    String reference =
        row.parse(
            REFERENCE,
            text ->
                checked(
                    checked(CsvInstructions.intact(text), Encoding::refuseGarbled),
                    rules::checkReference));
    refuseRepeat(seen, reference, row, REFERENCE);
    return reference;
  }

  private static String checked(String text, Consumer<String> rule) {
    rule.accept(text);
    return text;
  }

  private static void refuseRepeat(Map<String, Long> seen, String key, CsvRow row, String column) {
    Long earlier = seen.putIfAbsent(key, row.number());
    if (earlier != null) {
      throw row.problem(column, "repeats row " + earlier);
    }
  }

  private Asset asset(CsvRow row) {
    return row.parse(
        ASSET,
        text -> {
          Asset code = AssetCodes.parse(Words.code(text));
          return code.tree() == Tree.CASH ? code : rules.security(code.code());
        });
  }

  private long units(CsvRow row, Asset asset) {
    return row.parse(
        AMOUNT,
        text ->
            Decimals.parse(asset, numbers.plainTotal(text, AssetCodes.scale(asset), ANY_SEPARATOR))
                .units());
  }
}
