package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A counterparty's instruction that none of this ledger's has matched.
 *
 * @param side the one that this ledger would take
 * @param hasCommonId the id itself does not travel
 * @param resemblesOwn whether an unmatched instruction here may be meant as its other side
 */
public record Allegement(
    String id,
    String counterparty,
    InstructionRequest.Side side,
    @Nullable String isin,
    @Nullable String quantity,
    @Nullable String amount,
    @Nullable String currency,
    @Nullable String tradeDate,
    @Nullable String settlementDate,
    @Nullable String deadline,
    boolean hasCommonId,
    Instant receivedAt,
    boolean resemblesOwn) {

  /**
   * Some of a ledger's allegements.
   *
   * @param next the cursor of the next page, absent on the last
   */
  public record Page(List<Allegement> allegements, @Nullable String next) {}

  /** What to tell somebody who may accept it, or nothing. */
  public String warning() {
    return resemblesOwn
        ? "one of your unmatched instructions is like it; amend that instead if it is this trade"
        : "";
  }

  /** A reference under which accepting it twice is one instruction. */
  public static String usualReference(String id) {
    return "A-" + id;
  }

  /** The instruction that takes the other side on these terms. */
  public InstructionRequest acceptance(String reference, @Nullable String account) {
    return InstructionRequest.of(field ->
        switch (field) {
          case REFERENCE -> reference;
          case SECURITIES_ACCOUNT -> isin == null ? null : account;
          case CASH_ACCOUNT -> isin == null ? account : null;
          case SIDE -> side;
          case ISIN -> isin;
          case QUANTITY -> quantity;
          case AMOUNT -> amount;
          case CURRENCY -> currency;
          case SETTLEMENT_DATE -> settlementDate;
          case TRADE_DATE -> tradeDate;
          case DEADLINE -> deadline;
          case COUNTERPARTY -> counterparty;
          case BY_NAME -> true;
          case ALLEGEMENT -> id;
          default -> null;
        });
  }
}
