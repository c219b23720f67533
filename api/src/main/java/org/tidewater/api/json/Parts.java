package org.tidewater.api.json;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a trade that goes in parts has come. Amounts are as matched.
 *
 * @param partQuantity that of each part but the last
 * @param remainingAccruedInterest only if the instruction states some
 * @param rest only once it is partly settled: expired, cancelled or lost
 * @param settled in order
 */
public record Parts(
    String partQuantity,
    String settledQuantity,
    String settledAmount,
    String remainingQuantity,
    String remainingAmount,
    @Nullable String remainingAccruedInterest,
    @Nullable InstructionStatus rest,
    List<Part> settled) {
  /**
   * One part that has settled.
   *
   * @param hash as its postings in a statement have it
   */
  public record Part(
      String quantity,
      String amount,
      @Nullable String accruedInterest,
      String hash,
      Instant settledAt) {}

  /** The same trade, for only what has yet to settle. */
  public InstructionRequest remainderOf(InstructionRequest whole) {
    // Rounding can leave a small rest nothing but interest, which no instruction may state.
    boolean isAllInterest =
        remainingAccruedInterest != null
            && new BigDecimal(remainingAccruedInterest).compareTo(new BigDecimal(remainingAmount))
                >= 0;
    return whole
        .with(InstructionField.QUANTITY, remainingQuantity)
        .with(InstructionField.AMOUNT, remainingAmount)
        .with(InstructionField.ACCRUED_INTEREST, isAllInterest ? null : remainingAccruedInterest);
  }

  /** Such as "900 settled, 700 remaining". */
  public String text() {
    return settledQuantity
        + " settled, "
        + remainingQuantity
        + " "
        + (rest == null ? "remaining" : Json.name(rest));
  }
}
