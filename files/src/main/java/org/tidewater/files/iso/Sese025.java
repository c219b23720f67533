package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.files.Shares;

/** Writes the confirmation that securities have settled. A block has one for each account. */
public final class Sese025 {
  private static final String VERSION = "sese.025.001.12";

  /** In place of a cash account, where a message's cash was booked to several. */
  private static final String SEVERAL = "";

  private Sese025() {}

  public static boolean confirms(InstructionState state) {
    return state.status() == InstructionStatus.SETTLED
        && state.instruction() != null
        && state.instruction().isin() != null;
  }

  public static boolean hasSeveral(InstructionState state) {
    return requireNonNull(state.instruction()).securitiesAllocations() != null;
  }

  /** Only for what it {@link #confirms}. */
  public static void write(Writer out, InstructionState state, Market market) {
    Details whole = new Details(state, market);
    List<Share> securities = whole.instruction().securitiesAllocations();
    if (securities == null) {
      confirm(out, state, whole, null);
      return;
    }
    List<Share> cash = cashOf(securities, state, market);
    String accrued = whole.instruction().accruedInterest();
    List<Share> interest =
        accrued == null ? List.of() : Shares.spread(new Share(SEVERAL, accrued), securities);
    for (int place = 0; place < securities.size(); place++) {
      Share own = securities.get(place);
      Share paid = cash.isEmpty() ? null : cash.get(place);
      InstructionRequest part =
          whole
              .instruction()
              .with(InstructionField.SECURITIES_ACCOUNT, own.account())
              .with(InstructionField.QUANTITY, own.amount())
              .with(InstructionField.AMOUNT, paid == null ? null : paid.amount())
              .with(
                  InstructionField.CASH_ACCOUNT,
                  paid == null || paid.account().equals(SEVERAL) ? null : paid.account())
              .with(
                  InstructionField.ACCRUED_INTEREST,
                  interest.isEmpty() ? null : interest.get(place).amount());
      confirm(out, state, whole.of(part), Aliases.of(part.reference() + "\n" + own.account()));
    }
  }

  /** The cash that goes with each securities allocation, or none for a free delivery. */
  private static List<Share> cashOf(List<Share> securities, InstructionState state, Market market) {
    InstructionRequest block = requireNonNull(state.instruction());
    String total = state.matchedAmount() == null ? block.amount() : state.matchedAmount();
    List<Share> stated = block.cashAllocations();
    if (total == null) {
      return List.of();
    } else if (stated == null) {
      return Shares.spread(new Share(requireNonNull(block.cashAccount()), total), securities);
    } else if (stated.size() != securities.size()) {
      return Shares.spread(new Share(SEVERAL, total), securities);
    }
    Map<String, String> booked = new HashMap<>();
    stated.forEach(share -> booked.put(share.account(), "0"));
    market.cashAt(block, total).forEach(share -> booked.put(share.account(), share.amount()));
    boolean areSameAccounts =
        securities.stream().allMatch(one -> booked.containsKey(one.account()));
    return (areSameAccounts ? securities : stated)
        .stream()
            .map(one -> new Share(one.account(), requireNonNull(booked.get(one.account()))))
            .toList();
  }

  /** {@code allocation} names a part of a block, among all of this client's. */
  private static void confirm(
      Writer out, InstructionState state, Details details, @Nullable String allocation) {
    InstructionRequest terms = details.instruction();
    out.document(
        VERSION,
        "SctiesSttlmTxConf",
        () -> {
          out.put("TxIdDtls/AcctOwnrTxId", details.reference());
          out.put("TxIdDtls/AcctSvcrTxId", allocation);
          out.put("TxIdDtls/SctiesMvmntTp", details.movement());
          out.put("TxIdDtls/Pmt", details.payment());
          out.put("TxIdDtls/CmonId", shortened(terms.commonId(), Aliases.MAX_ID_LENGTH));
          out.put("TxIdDtls/PoolId", allocation == null ? null : details.reference());
          out.put("TradDtls/TradDt/Dt/Dt", terms.tradeDate());
          details.writeSettlementDate(out, "TradDtls/SttlmDt");
          out.put("TradDtls/FctvSttlmDt/Dt/DtTm", state.finishedAt());
          out.put("FinInstrmId/ISIN", terms.isin());
          details.writeQuantity(out, "QtyAndAcctDtls/SttldQty/Qty");
          out.account("QtyAndAcctDtls/SfkpgAcct", terms.securitiesAccount());
          out.put(
              "QtyAndAcctDtls/CshAcct/Prtry",
              shortened(terms.cashAccount(), Aliases.MAX_CASH_ID_LENGTH));
          Details.writeTransactionType(out);
          out.put("SttlmParams/BlckTrad/Cd", allocation == null ? null : "BLCH");
          details.writeParties(out);
          details.writeCash(out, "SttldAmt");
          details.writeCash(out, "OthrAmts/AcrdIntrstAmt", terms.accruedInterest());
        });
  }

  private static @Nullable String shortened(@Nullable String name, int maxLength) {
    return name == null ? null : Aliases.id(name, maxLength);
  }
}
