package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BusinessDay;
import org.tidewater.api.json.Description;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Parts;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.protocol.value.SettlementDate;

/**
 * An instruction's terms as both a status advice and a confirmation spell them.
 *
 * @param settlementDate null while only the other side can know it
 */
record Details(
    InstructionRequest instruction,
    @Nullable String settlementDate,
    @Nullable BusinessDay day,
    Description description,
    @Nullable String poolId,
    Market market) {
  /** Only for a trade or a transfer. */
  Details(InstructionState state, Market market) {
    this(
        asMatched(state),
        settlementDate(state, market),
        state.businessDay(),
        requireNonNullElse(state.description(), Description.NONE),
        state.pool() == null ? null : Aliases.reference(state.pool().id()),
        market);
  }

  /** Within the tolerance, a buyer pays the seller's figure and not its own. */
  private static InstructionRequest asMatched(InstructionState state) {
    InstructionRequest own = requireNonNull(state.instruction());
    return state.matchedAmount() == null
        ? own
        : own.with(InstructionField.AMOUNT, state.matchedAmount());
  }

  String reference() {
    return Aliases.id(instruction.reference(), Aliases.MAX_ID_LENGTH);
  }

  String movement() {
    return movement(instruction.side());
  }

  static String movement(Side side) {
    return side == Side.DELIVER ? "DELI" : "RECE";
  }

  /** The same terms for a part of it. */
  Details of(InstructionRequest part) {
    return new Details(part, settlementDate, day, description, poolId, market);
  }

  /** The same terms, less what has settled in parts. */
  Details remainderAfter(@Nullable Parts parts) {
    return parts == null ? this : of(parts.remainderOf(instruction));
  }

  /** As a statement gives them. */
  void writeIds(Writer out) {
    out.put("AcctOwnrTxId", reference());
    out.put("TradId", description.tradeId());
    out.put("PoolId", poolId);
    out.put("CmonId", commonId());
  }

  /** {@code within} is empty, or a path that ends in a slash. */
  void writeParties(Writer out, String within) {
    boolean delivers = instruction.side() == Side.DELIVER;
    writeChain(out, within + "DlvrgSttlmPties/", delivers);
    writeChain(out, within + "RcvgSttlmPties/", !delivers);
  }

  /** The standard demands the other side's depository and party. A ledger knows neither's code. */
  private void writeChain(Writer out, String chain, boolean isOwn) {
    if (isOwn) {
      out.party(chain + "Pty1", instruction.party());
    } else {
      out.party(chain + "Dpstry", "Tidewater depository");
      out.party(chain + "Pty1", requireNonNullElse(instruction.counterparty(), "NOTPROVIDED"));
    }
  }

  String payment() {
    return instruction.currency() == null ? "FREE" : "APMT";
  }

  /** The element is required, and only a sese.023 states it. */
  void writeTransactionType(Writer out, String path) {
    if (description.transactionType() == null) {
      out.proprietary(path + "/Prtry", "UNKN");
    } else {
      out.put(path + "/Cd", description.transactionType());
    }
  }

  @Nullable String commonId() {
    String id = instruction.commonId() != null ? instruction.commonId() : description.commonId();
    return id == null ? null : Aliases.reference(id);
  }

  @Nullable String tradeDate() {
    return instruction.tradeDate() != null ? instruction.tradeDate() : description.tradeDate();
  }

  void writeSettlementDate(Writer out, String path) {
    if (settlementDate == null) {
      out.put(path + "/DtCd/Cd", "UKWN");
    } else {
      out.put(path + (settlementDate.contains(":") ? "/Dt/DtTm" : "/Dt/Dt"), settlementDate);
    }
  }

  /** A settlement time's day is taken to start with it. */
  boolean isPastItsDate(Instant now) {
    if (day != null) {
      return day.failedOn() != null || !now.isBefore(day.cutOffAt());
    }
    if (settlementDate == null) {
      return false;
    }
    SettlementDate date = SettlementDay.stated(settlementDate);
    return date.isDay()
        ? market.dayAt(now).toEpochDay() > date.epochDay()
        : !now.isBefore(market.opens(date).plus(Duration.ofDays(1)));
  }

  boolean isBeforeItsDate(Instant now) {
    if (day != null) {
      return day.failedOn() == null && now.isBefore(day.opensAt());
    }
    return settlementDate != null
        && now.isBefore(market.opens(SettlementDay.stated(settlementDate)));
  }

  /**
   * With no date on either side, it is due from the day on which it was instructed. But a ticket's
   * issuer may not have heard the other side's date, which may be any day up to the deadline's.
   */
  private static @Nullable String settlementDate(InstructionState state, Market market) {
    if (state.settlesFrom() != null) {
      return state.settlesFrom();
    } else if (state.status() == InstructionStatus.SETTLED) {
      return market.dayAt(requireNonNull(state.finishedAt())).toString();
    }
    LocalDate first = market.dayAt(requireNonNull(state.timeline()).instructedAt());
    LocalDate last =
        market.dayAt(Instant.parse(requireNonNull(requireNonNull(state.instruction()).deadline())));
    return state.ticket() != null && last.isAfter(first) ? null : first.toString();
  }

  void writeQuantity(Writer out, String path) {
    out.quantity(
        path, market.isFaceAmount(requireNonNull(instruction.isin())), instruction.quantity());
  }

  void writeCash(Writer out, String path) {
    writeCash(out, path, instruction.amount());
  }

  void writeCash(Writer out, String path, @Nullable String amount) {
    writeCash(out, path, "CdtDbtInd", amount);
  }

  /** {@code direction} is what this message calls the element that says credit or debit. */
  void writeCash(Writer out, String path, String direction, @Nullable String amount) {
    if (instruction.currency() != null && amount != null) {
      out.amount(path + "/Amt", instruction.currency(), amount);
      out.put(path + "/" + direction, instruction.side() == Side.DELIVER ? "CRDT" : "DBIT");
    }
  }
}
