package org.tidewater.api.json;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a sese.023 says of its trade that has no bearing on settlement. A ledger keeps it, and gives
 * it back in its own client's answers.
 *
 * @param transactionType an ISO 20022 code, such as TRAD, as the conditions are
 * @param commonId only by ticket, as is {@code tradeDate}. By name they are terms
 */
public record Description(
    @Nullable String transactionType,
    @Nullable String tradeId,
    @Nullable String uniqueTransactionId,
    @Nullable String commonId,
    @Nullable String tradeDate,
    @Nullable List<String> tradeConditions,
    @Nullable List<String> settlementConditions) {
  public static final Description NONE = new Description(null, null, null, null, null, null, null);

  private static final String BETWEEN = "\u001f";

  /** As ledgers store it, so a new field goes at the end. No field has a control character. */
  public String toLine() {
    List<String> cells =
        Stream.of(
                transactionType,
                tradeId,
                uniqueTransactionId,
                commonId,
                tradeDate,
                tradeConditions == null ? null : String.join(" ", tradeConditions),
                settlementConditions == null ? null : String.join(" ", settlementConditions))
            .map(cell -> requireNonNullElse(cell, ""))
            .toList();
    int used = cells.size();
    while (used > 0 && cells.get(used - 1).isEmpty()) {
      used--;
    }
    return String.join(BETWEEN, cells.subList(0, used));
  }

  /** Null for an empty line. */
  public static @Nullable Description ofLine(String line) {
    if (line.isEmpty()) {
      return null;
    }
    String[] cells = line.split(BETWEEN, -1);
    return new Description(
        cell(cells, 0),
        cell(cells, 1),
        cell(cells, 2),
        cell(cells, 3),
        cell(cells, 4),
        codes(cell(cells, 5)),
        codes(cell(cells, 6)));
  }

  private static @Nullable String cell(String[] cells, int place) {
    return place < cells.length && !cells[place].isEmpty() ? cells[place] : null;
  }

  private static @Nullable List<String> codes(@Nullable String cell) {
    return cell == null ? null : List.of(cell.split(" "));
  }
}
