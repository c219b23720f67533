package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Pool;
import org.tidewater.files.Shares;

/**
 * Writes the confirmation that securities have settled. A block has one for each account, and a
 * trade in parts one for each part.
 */
public final class Sese025 {
  private static final String VERSION = "sese.025.001.12";

  /** In place of a cash account, where a message's cash was booked to several. */
  private static final String SEVERAL = "";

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

  /** For one of the messages that a block was gathered from. */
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
    Details whole = new Details(state, market);
    List<Share> securities = whole.instruction().securitiesAllocations();
    if (state.pool() != null && state.pool().parts() != null) {
      return sharesOfPool(state, market);
    } else if (securities == null) {
      return List.of(new Confirmed(whole.remainderAfter(state.parts()), null));
    }
    List<Share> cash = cashOf(securities, state, market);
    String accrued = whole.instruction().accruedInterest();
    List<Share> interest =
        accrued == null ? List.of() : Shares.spread(new Share(SEVERAL, accrued), securities);
    List<Confirmed> shares = new ArrayList<>();
    for (int place = 0; place < securities.size(); place++) {
      Share own = securities.get(place);
      Share paid = cash.isEmpty() ? null : cash.get(place);
      Pool.Part part =
          new Pool.Part(
              state.reference(),
              own.account(),
              own.amount(),
              paid == null || paid.account().equals(SEVERAL) ? null : paid.account(),
              paid == null ? null : paid.amount(),
              interest.isEmpty() ? null : interest.get(place).amount(),
              null);
      shares.add(inBlock(state, whole.of(part.of(whole.instruction()))));
    }
    return shares;
  }

  private static Confirmed inBlock(InstructionState block, Details part) {
    return new Confirmed(
        part, Aliases.of(block.reference() + "\n" + part.instruction().securitiesAccount()));
  }

  /** Parts that share a cash account share what was booked to it, by the amounts that they gave. */
  private static List<Confirmed> sharesOfPool(InstructionState block, Market market) {
    List<Details> parts = block.ofEachPart().stream().map(one -> new Details(one, market)).toList();
    if (block.matchedAmount() == null) {
      return parts.stream().map(part -> inBlock(block, part)).toList();
    }
    Map<String, List<Share>> stated = new HashMap<>();
    for (Details part : parts) {
      InstructionRequest terms = part.instruction();
      stated
          .computeIfAbsent(requireNonNull(terms.cashAccount()), _ -> new ArrayList<>())
          .add(new Share(terms.reference(), requireNonNull(terms.amount())));
    }
    Map<String, String> paid = new HashMap<>();
    for (Share booked : market.cashAt(requireNonNull(block.instruction()), block.matchedAmount())) {
      List<Share> payers = requireNonNull(stated.get(booked.account()));
      List<Share> amounts = Shares.spread(booked, payers);
      for (int place = 0; place < payers.size(); place++) {
        paid.put(payers.get(place).account(), amounts.get(place).amount());
      }
    }
    return parts.stream()
        .map(part -> {
          InstructionRequest terms = part.instruction();
          String amount = paid.getOrDefault(terms.reference(), "0");
          return inBlock(block, part.of(terms.with(InstructionField.AMOUNT, amount)));
        })
        .toList();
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
