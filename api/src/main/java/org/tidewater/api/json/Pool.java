package org.tidewater.api.json;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that are gathered into one block, whose reference is the pool's id.
 *
 * @param size only if the block was not made: how many parts it needs
 * @param parts of a block, or of all that came of one, less those whose shares were changed since.
 *     Absent for a part that stands alone
 */
public record Pool(String id, @Nullable Integer size, @Nullable List<Part> parts) {
  /** One account's message, as it was sent. */
  public record Part(
      String reference,
      String securitiesAccount,
      String quantity,
      @Nullable String cashAccount,
      @Nullable String amount,
      @Nullable String accruedInterest,
      @Nullable Description description) {
    /** The block's terms, with this part's in place of the shares. */
    public InstructionRequest of(InstructionRequest block) {
      return InstructionRequest.of(field ->
          switch (field) {
            case REFERENCE -> reference;
            case SECURITIES_ACCOUNT -> securitiesAccount;
            case QUANTITY -> quantity;
            case CASH_ACCOUNT -> cashAccount;
            case AMOUNT -> amount;
            case ACCRUED_INTEREST -> accruedInterest;
            case SECURITIES_ALLOCATIONS, CASH_ALLOCATIONS -> null;
            default -> field.of(block);
          });
    }
  }
}
