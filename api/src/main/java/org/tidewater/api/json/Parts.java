package org.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a trade that goes in parts has come. Amounts are as matched.
 *
 * @param partQuantity that of each part but the last
 * @param remainingAmount absent for a buyer whose ledger has lost the match, and so the amount
 * @param remainingAccruedInterest only if the instruction states some
 * @param rest only once it is partly settled: expired, cancelled or lost
 * @param settled in order
 */
public record Parts(
    String partQuantity,
    String settledQuantity,
    String settledAmount,
    String remainingQuantity,
    @Nullable String remainingAmount,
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

  /** The same trade, for only what has yet to settle. It has no amount if that is not known. */
  public InstructionRequest remainderOf(InstructionRequest whole) {
    return remainderOf(whole, remainingAmount);
  }

  private InstructionRequest remainderOf(InstructionRequest whole, @Nullable String amount) {
    // Rounding can leave a small rest nothing but interest, which no instruction may state.
    boolean isAllInterest =
        remainingAccruedInterest != null
            && amount != null
            && new BigDecimal(remainingAccruedInterest).compareTo(new BigDecimal(amount)) >= 0;
    return whole
        .with(InstructionField.QUANTITY, remainingQuantity)
        .with(InstructionField.AMOUNT, amount)
        .with(InstructionField.ACCRUED_INTEREST, isAllInterest ? null : remainingAccruedInterest);
  }

  /**
   * The rest as a new instruction. A buyer that has lost the matched amount bids the one nearest to
   * its own that would have given these parts. That is within 16 cents of its seller's.
   */
  public InstructionRequest anew(InstructionRequest whole) {
    if (remainingAmount != null) {
      return remainderOf(whole);
    }
    BigDecimal paid = new BigDecimal(settledAmount);
    BigDecimal cent = paid.ulp();
    BigDecimal nearest =
        new BigDecimal(requireNonNull(whole.amount()))
            .min(leastAmountPaying(paid.add(cent)).subtract(cent))
            .max(leastAmountPaying(paid));
    return remainderOf(whole, nearest.subtract(paid).toPlainString());
  }

  /** That of the whole trade, if the settled quantity is to cost so much once rounded down. */
  private BigDecimal leastAmountPaying(BigDecimal cash) {
    BigDecimal delivered = new BigDecimal(settledQuantity);
    return cash.multiply(delivered.add(new BigDecimal(remainingQuantity)))
        .divide(delivered, cash.scale(), RoundingMode.CEILING);
  }

  /** Such as "900 settled, 700 remaining", for an instruction with this status. */
  public String text(InstructionStatus status) {
    // One that ends before its first part has no rest, since all of it has that outcome.
    boolean hasEndedWhole = status.isFinal() && settled.isEmpty();
    InstructionStatus end = rest == null && hasEndedWhole ? status : rest;
    return settledQuantity
        + " settled, "
        + remainingQuantity
        + " "
        + (end == null ? "remaining" : Json.name(end));
  }
}
