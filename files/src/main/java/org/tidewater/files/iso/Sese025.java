package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;

/**
 * Writes the confirmation that securities have settled. A block has one for each account, and a
 * trade in parts one for each part.
 */
public final class Sese025 {
  private static final String VERSION = "sese.025.001.12";

  private Sese025() {}

  public static boolean confirms(InstructionState state) {
    boolean hasSettled =
        state.status() == InstructionStatus.SETTLED
            || (state.parts() != null && !state.parts().settled().isEmpty());
    return hasSettled && state.instruction() != null && state.instruction().isin() != null;
  }

  public static boolean hasSeveral(InstructionState state) {
    return requireNonNull(state.instruction()).securitiesAllocations() != null
        || state.parts() != null;
  }

  /** Only for what it {@link #confirms}. */
  public static void write(Writer out, InstructionState state, Market market) {
    if (state.parts() != null) {
      Instalment.allOf(state, market).forEach(part -> confirm(out, state, part));
    } else {
      sharesOf(state, market)
          .forEach(one -> confirm(out, state, one.details(), one.allocation(), null));
    }
  }

  static void confirm(Writer out, InstructionState state, Instalment part) {
    confirm(out, state, part.details(), null, part);
  }

  /** For one of the messages that a block was gathered from, unless its share was changed. */
  public static void writePart(Writer out, InstructionState block, String part, Market market) {
    sharesOf(block, market).stream()
        .filter(one -> one.details().instruction().reference().equals(part))
        .forEach(one -> confirm(out, block, one.details(), one.allocation(), null));
  }

  /**
   * What one message confirms.
   *
   * @param allocation names a part of a block, among all of this client's
   */
  record Confirmed(Details details, @Nullable String allocation) {}

  /** For a trade in parts, that is what has yet to settle. */
  static List<Confirmed> sharesOf(InstructionState state, Market market) {
    if (state.pooledParts().isEmpty()
        && requireNonNull(state.instruction()).securitiesAllocations() == null) {
      return List.of(new Confirmed(new Details(state, market).remainderAfter(state.parts()), null));
    }
    return BlockShares.of(state, market).stream()
        .map(part ->
            new Confirmed(
                part,
                Aliases.of(state.reference() + "\n" + part.instruction().securitiesAccount())))
        .toList();
  }

  private static void confirm(
      Writer out,
      InstructionState state,
      Details details,
      @Nullable String allocation,
      @Nullable Instalment part) {
    InstructionRequest terms = details.instruction();
    out.document(
        VERSION,
        "SctiesSttlmTxConf",
        () -> {
          out.put("TxIdDtls/AcctOwnrTxId", details.reference());
          out.put("TxIdDtls/AcctSvcrTxId", part == null ? allocation : part.id());
          out.put("TxIdDtls/SctiesMvmntTp", details.movement());
          out.put("TxIdDtls/Pmt", details.payment());
          out.put("TxIdDtls/CmonId", details.commonId());
          out.put(
              "TxIdDtls/PoolId", allocation == null ? null : Aliases.reference(state.reference()));
          out.put("AddtlParams/PrtlSttlm", part == null ? null : part.isLast() ? "PARC" : "PAIN");
          out.put("TradDtls/TradId", details.description().tradeId());
          out.put("TradDtls/UnqTxIdr", details.description().uniqueTransactionId());
          out.put("TradDtls/TradDt/Dt/Dt", details.tradeDate());
          details.writeSettlementDate(out, "TradDtls/SttlmDt");
          out.put(
              "TradDtls/FctvSttlmDt/Dt/DtTm", part == null ? state.finishedAt() : part.settledAt());
          out.codes("TradDtls/TradTxCond", details.description().tradeConditions());
          out.put("FinInstrmId/ISIN", terms.isin());
          details.writeQuantity(out, "QtyAndAcctDtls/SttldQty/Qty");
          if (part != null) {
            part.writeProgress(out, "QtyAndAcctDtls/");
          }
          out.account("QtyAndAcctDtls/SfkpgAcct", terms.securitiesAccount());
          out.put(
              "QtyAndAcctDtls/CshAcct/Prtry",
              shortened(terms.cashAccount(), Aliases.MAX_CASH_ID_LENGTH));
          details.writeTransactionType(out, "SttlmParams/SctiesTxTp");
          out.codes("SttlmParams/SttlmTxCond", details.description().settlementConditions());
          out.put("SttlmParams/BlckTrad/Cd", allocation == null ? null : "BLCH");
          details.writeParties(out, "");
          details.writeCash(out, "SttldAmt");
          details.writeCash(out, "OthrAmts/AcrdIntrstAmt", terms.accruedInterest());
        });
  }

  private static @Nullable String shortened(@Nullable String name, int maxLength) {
    return name == null ? null : Aliases.id(name, maxLength);
  }
}
