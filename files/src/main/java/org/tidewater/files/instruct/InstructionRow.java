package org.tidewater.files.instruct;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.Json;

/**
 * An instruction in its plainest spelling.
 *
 * @param number its first line in a CSV file, or its place among a file's messages, from 1
 */
public record InstructionRow(long number, InstructionRequest instruction) {
  /** The same terms under another reference. */
  public InstructionRow under(String reference) {
    return new InstructionRow(
        number,
        new InstructionRequest(
            reference,
            instruction.side(),
            instruction.isin(),
            instruction.quantity(),
            instruction.amount(),
            instruction.currency(),
            instruction.deadline(),
            instruction.securitiesAccount(),
            instruction.cashAccount(),
            instruction.securitiesAllocations(),
            instruction.cashAllocations(),
            instruction.priority(),
            instruction.internal(),
            instruction.ticket(),
            instruction.settlementDate(),
            instruction.hold()));
  }

  /** The ten usual columns, and any other term that is set. */
  public Map<String, String> columns() {
    Map<String, String> columns = new LinkedHashMap<>();
    always(columns, Column.REFERENCE, instruction.reference());
    always(columns, Column.SIDE, Json.name(instruction.side()));
    always(columns, Column.ISIN, instruction.isin());
    always(columns, Column.QUANTITY, instruction.quantity());
    always(columns, Column.AMOUNT, instruction.amount());
    always(columns, Column.CURRENCY, instruction.currency());
    always(columns, Column.DEADLINE, instruction.deadline());
    always(columns, Column.SECURITIES_ACCOUNT, instruction.securitiesAccount());
    always(columns, Column.CASH_ACCOUNT, instruction.cashAccount());
    always(columns, Column.TICKET, instruction.ticket());
    ifSet(columns, Column.PRIORITY.title(), instruction.priority());
    ifSet(columns, Column.INTERNAL.title(), instruction.internal());
    ifSet(columns, Column.SETTLEMENT_DATE.title(), instruction.settlementDate());
    ifSet(columns, Column.HOLD.title(), instruction.hold());
    ifSet(columns, "securities_allocations", text(instruction.securitiesAllocations()));
    ifSet(columns, "cash_allocations", text(instruction.cashAllocations()));
    return columns;
  }

  private static void always(Map<String, String> columns, Column column, @Nullable String value) {
    columns.put(column.title(), Objects.requireNonNullElse(value, ""));
  }

  private static void ifSet(Map<String, String> columns, String name, @Nullable Object value) {
    if (value != null) {
      columns.put(name, value.toString());
    }
  }

  private static @Nullable String text(@Nullable List<Share> shares) {
    return shares == null
        ? null
        : shares.stream()
            .map(share -> share.account() + "=" + share.amount())
            .collect(joining(" "));
  }
}
