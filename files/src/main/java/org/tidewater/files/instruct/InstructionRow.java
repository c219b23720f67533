package org.tidewater.files.instruct;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Pool;
import org.tidewater.api.text.SettlementDay;

/**
 * An instruction in its plainest spelling.
 *
 * @param number its first line in a CSV file, or its place among a file's messages, from 1
 * @param statesDeadline false if its deadline follows from its settlement date
 * @param description as {@link Description#toLine} spells it
 * @param pool if it is one account's part of a block
 */
public record InstructionRow(
    long number,
    InstructionRequest instruction,
    boolean statesDeadline,
    String description,
    @Nullable Pool pool) {
  private static final Set<InstructionField> USUAL = usual();

  public InstructionRow with(InstructionRequest terms) {
    return new InstructionRow(number, terms, statesDeadline, description, pool);
  }

  /** A ledger's refusal of it, under the name of the field that the file has. */
  public ApiError explain(ApiError error) {
    if (statesDeadline || !InstructionField.DEADLINE.title().equals(error.field())) {
      return error;
    }
    return ApiError.of(
        error.code(),
        InstructionField.SETTLEMENT_DATE.title(),
        error.code() == ErrorCode.TICKET_MISMATCH
            ? "the ticket's deadline does not fall on this day"
            : error.message());
  }

  /** The ten usual columns, and any other term that is set. Times are in UTC. */
  public Map<String, String> columns() {
    Map<String, String> columns = new LinkedHashMap<>();
    for (InstructionField field : InstructionField.values()) {
      String text = field.textOf(instruction);
      if (text != null || USUAL.contains(field)) {
        columns.put(field.title(), Objects.requireNonNullElse(text, ""));
      }
    }
    if (pool != null) {
      columns.put("pool", pool.id());
      columns.put("pool_size", String.valueOf(pool.size()));
    }
    columns.computeIfPresent(
        InstructionField.SETTLEMENT_DATE.title(),
        (_, date) -> date.contains(":") ? SettlementDay.parse(date).toString() : date);
    return columns;
  }

  private static Set<InstructionField> usual() {
    Set<InstructionField> fields =
        EnumSet.range(InstructionField.REFERENCE, InstructionField.CASH_ACCOUNT);
    fields.add(InstructionField.TICKET);
    return fields;
  }
}
