package org.tidewater.files.instruct;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.api.text.Decimals;
import org.tidewater.files.Encoding;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.instruct.SetupTable.Columns;
import org.tidewater.files.instruct.SetupTable.Rows;
import org.tidewater.files.iso.Aliases;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;

/** Reads accounts, opening positions and moves from CSV. A file with any fault gives nothing. */
public final class SetupFiles {
  private static final String ACCOUNT = "account";
  private static final String ASSET = "asset";
  private static final String AMOUNT = "amount";
  private static final String REFERENCE = "reference";

  private final ApiRules rules;
  private final @Nullable DecimalMark mark;
  private final List<String> ignored;
  private final UnaryOperator<String> aliases;

  /**
   * @param mark null if each file is to show which it uses
   * @param aliases gives the account of an alias, or refuses with an IllegalArgumentException
   */
  public SetupFiles(
      ApiRules rules,
      @Nullable DecimalMark mark,
      List<String> ignored,
      UnaryOperator<String> aliases) {
    this.rules = rules;
    this.mark = mark;
    this.ignored = ignored;
    this.aliases = aliases;
  }

  public List<String> accounts(Path file) throws IOException {
    Set<String> all = new LinkedHashSet<>();
    Columns columns = new Columns(List.of(ACCOUNT), List.of(), "");
    new SetupTable<String>(columns, (row, _) -> accountToOpen(row), mark, ignored)
        .read(file, (_, account) -> all.add(account));
    return List.copyOf(all);
  }

  /** A position with no reference gets {@link #referenceOf its own}, which a rerun repeats. */
  public List<SupplyRequest> positions(Path file, String prefix) throws IOException {
    Rows<SupplyRequest> rows =
        new Rows<>() {
          @Override
          public SupplyRequest read(CsvRow row, NumberSpelling.Reader numbers) {
            String account = accountToOpen(row);
            Asset asset = asset(row);
            String reference =
                row.text(REFERENCE).isEmpty()
                    ? referenceOf(prefix, account, asset.code())
                    : reference(row);
            return SupplyRequest.of(reference, account, asset, units(row, asset, numbers))
                .asOpening(true);
          }

          @Override
          public String amount(SupplyRequest position) {
            return position.amount();
          }

          @Override
          public @Nullable String quantity(SupplyRequest position) {
            return ifSecurity(position.asset(), position.amount());
          }
        };
    Map<String, Long> positions = new HashMap<>();
    Map<String, Long> references = new HashMap<>();
    List<SupplyRequest> all = new ArrayList<>();
    Columns columns = new Columns(List.of(ACCOUNT, ASSET, AMOUNT), List.of(REFERENCE), AMOUNT);
    new SetupTable<>(columns, rows, mark, ignored)
        .read(
            file,
            (row, one) -> {
              refuseRepeat(positions, one.asset() + " " + one.account(), row, ASSET);
              refuseRepeat(references, one.reference(), row, REFERENCE);
              all.add(one);
            });
    return all;
  }

  public static String referenceOf(String prefix, String account, String asset) {
    return prefix + " " + asset + " " + Aliases.of(account);
  }

  public List<MoveRequest> moves(Path file) throws IOException {
    Rows<MoveRequest> rows =
        new Rows<>() {
          @Override
          public MoveRequest read(CsvRow row, NumberSpelling.Reader numbers) {
            Asset asset = asset(row);
            String from = account(row, "from");
            String to = account(row, "to");
            long units = units(row, asset, numbers);
            if (from.equals(to)) {
              throw row.problem("to", "is the account that it comes from");
            } else if (units == 0) {
              throw row.problem(AMOUNT, "must be more than zero");
            }
            return MoveRequest.of(reference(row), from, to, asset, units);
          }

          @Override
          public String amount(MoveRequest move) {
            return move.amount();
          }

          @Override
          public @Nullable String quantity(MoveRequest move) {
            return ifSecurity(move.asset(), move.amount());
          }
        };
    Map<String, Long> references = new HashMap<>();
    List<MoveRequest> all = new ArrayList<>();
    Columns columns =
        new Columns(List.of(REFERENCE, "from", "to", ASSET, AMOUNT), List.of(), AMOUNT);
    new SetupTable<>(columns, rows, mark, ignored)
        .read(
            file,
            (row, move) -> {
              refuseRepeat(references, move.reference(), row, REFERENCE);
              all.add(move);
            });
    return all;
  }

  private static @Nullable String ifSecurity(String asset, String amount) {
    return AssetCodes.parse(asset).tree() == Tree.CASH ? null : amount;
  }

  private String accountToOpen(CsvRow row) {
    String account = row.text(ACCOUNT);
    if (!account.contains("/") && TotalRows.isAnySumLabel(account)) {
      throw row.problem(ACCOUNT, "this looks like a row of sums; remove it");
    }
    return account(row, ACCOUNT);
  }

  private String account(CsvRow row, String column) {
    return row.parse(
        column,
        text -> Aliases.isAlias(text) ? aliases.apply(text) : checked(text, rules::checkAccount));
  }

  private String reference(CsvRow row) {
    return row.parse(
        REFERENCE,
        text ->
            checked(
                checked(CsvInstructions.intact(text), Encoding::refuseGarbled),
                rules::checkReference));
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

  private static long units(CsvRow row, Asset asset, NumberSpelling.Reader numbers) {
    return row.parse(
        AMOUNT,
        text ->
            Decimals.parse(
                    asset, numbers.plain(text, AssetCodes.scale(asset), SetupTable.ANY_SEPARATOR))
                .units());
  }
}
