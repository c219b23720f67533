package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An instruction by name that was still open at one business day's cut-off.
 *
 * @param date that day
 * @param own whether this side was not ready. The other may not have been either
 * @param amount as it was matched. Like the quantity, it leaves out what had settled in parts
 * @param settledQuantity only if some had
 */
public record SettlementFail(
    String date,
    String client,
    String reference,
    String settlementDate,
    boolean own,
    SettlementFail.Cause cause,
    InstructionRequest.Side side,
    @Nullable String isin,
    @Nullable String quantity,
    @Nullable String currency,
    @Nullable String amount,
    String counterparty,
    @Nullable String settledQuantity) {
  /** Only this side's reasons have names. */
  public enum Cause {
    OTHER_SIDE,
    UNMATCHED,
    OWN_SECURITIES,
    OWN_CASH,
    HOLD,
    LATE_INSTRUCTION,
    LOST_WORK
  }

  /** In the order in which they were recorded. */
  public record Listing(List<SettlementFail> fails) {}
}
