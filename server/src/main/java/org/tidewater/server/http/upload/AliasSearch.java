package org.tidewater.server.http.upload;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.Problem;
import org.tidewater.files.Problems;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.NamedAccounts;
import org.tidewater.files.iso.Aliases;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.server.http.side.SideJob;
import org.tidewater.server.translate.Orders;

/**
 * Finds the accounts that a file's aliases stand for. It looks only where the caller may, so
 * another desk's alias is as unknown as one that was made up.
 */
final class AliasSearch {
  private static final int PATHS_AT_A_TIME = 20_000;

  private AliasSearch() {}

  /** An alias that fits no account stays, for the ledger to refuse. */
  static List<InstructionRow> resolve(
      List<InstructionRow> rows,
      @Nullable AccountPath top,
      InstrumentList listed,
      SideJob sideJob) {
    Set<String> wanted =
        rows.stream()
            .flatMap(row -> NamedAccounts.of(row.instruction()))
            .filter(Aliases::isAlias)
            .collect(toSet());
    Map<String, String> paths = new HashMap<>();
    AccountPath last = null;
    while (paths.size() < wanted.size()) {
      AccountPath after = last;
      List<AccountPath> page = sideJob.read(ledger -> ledger.accounts(top, after, PATHS_AT_A_TIME));
      if (page.isEmpty()) {
        break;
      }
      for (AccountPath path : page) {
        String alias = Aliases.of(path.value());
        if (wanted.contains(alias)) {
          paths.put(alias, path.value());
        }
      }
      last = page.getLast();
    }
    if (paths.isEmpty()) {
      return rows;
    }
    Problems problems = new Problems("file");
    List<InstructionRow> resolved =
        rows.stream().map(row -> renamed(row, paths, listed, problems)).toList();
    problems.throwIfAny();
    return resolved;
  }

  /** Checked again, as a block may name one account both by its path and by its alias. */
  private static InstructionRow renamed(
      InstructionRow row, Map<String, String> paths, InstrumentList listed, Problems problems) {
    InstructionRequest terms =
        NamedAccounts.renamed(row.instruction(), id -> paths.getOrDefault(id, id));
    try {
      var _ = Orders.settle(terms, listed);
    } catch (ApiException e) {
      problems.add(
          new Problem(
              row.number(),
              Objects.requireNonNullElse(e.error().field(), ""),
              e.error().message()));
    }
    return row.with(terms);
  }
}
