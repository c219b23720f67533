package org.tidewater.files.instruct;

import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.Json;

/**
 * What a file can say of an instruction. Each but BLOCK is the {@link InstructionField} of its
 * name, and a block's rows give the allocations. A sese.023's errors use these names too.
 */
enum Column {
  REFERENCE,
  SIDE,
  ISIN,
  QUANTITY,
  AMOUNT,
  CURRENCY,
  DEADLINE,
  SECURITIES_ACCOUNT,
  CASH_ACCOUNT,
  TICKET,
  PRIORITY,
  INTERNAL,
  SETTLEMENT_DATE,
  HOLD,
  PARTY,
  COUNTERPARTY,
  BY_NAME,
  COMMON_ID,
  TRADE_DATE,
  ALLEGEMENT,
  AMENDMENT,
  REALLOCATION,
  ACCRUED_INTEREST,
  LEAST_PART,
  WHOLE,
  BLOCK;

  private final String title = Json.name(this);

  static Column of(InstructionField field) {
    return valueOf(field.name());
  }

  String title() {
    return title;
  }
}
