package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.text.SettlementDay;

/** An instruction's terms as both a status advice and a confirmation spell them. */
record Details(InstructionRequest instruction, String settlementDate) {
  /** Only for a trade or a transfer. */
  Details(InstructionState state) {
    this(requireNonNull(state.instruction()), settlementDate(state));
  }

  String reference() {
    return Aliases.id(instruction.reference(), Aliases.MAX_ID_LENGTH);
  }

  String movement() {
    return instruction.side() == Side.DELIVER ? "DELI" : "RECE";
  }

  String payment() {
    return instruction.currency() == null ? "FREE" : "APMT";
  }

  /** The element is required, but a ledger keeps only terms: a repo's leg looks like any sale. */
  static void writeTransactionType(Writer out) {
    out.proprietary("SttlmParams/SctiesTxTp/Prtry", "UNKN");
  }

  void writeSettlementDate(Writer out, String path) {
    out.put(path + (settlementDate.contains(":") ? "/Dt/DtTm" : "/Dt/Dt"), settlementDate);
  }

  /** A settlement time is stored without its zone, so its day is taken to start with it. */
  boolean isPastItsDate(Instant now) {
    return !now.isBefore(SettlementDay.parse(settlementDate).plus(Duration.ofDays(1)));
  }

  boolean isBeforeItsDate(Instant now) {
    return now.isBefore(SettlementDay.parse(settlementDate));
  }

  /**
   * With no date known here, it is due from the day on which it was instructed. But a ticket's
   * issuer never learns the other side's date, so once it has settled it gives that day.
   */
  private static String settlementDate(InstructionState state) {
    if (state.settlesFrom() != null) {
      return state.settlesFrom();
    }
    boolean settled = state.status() == InstructionStatus.SETTLED;
    Instant due = settled ? state.finishedAt() : requireNonNull(state.timeline()).instructedAt();
    return SettlementDay.of(requireNonNull(due)).toString();
  }

  void writeCash(Writer out, String path) {
    if (instruction.currency() != null && instruction.amount() != null) {
      out.amount(path + "/Amt", instruction.currency(), instruction.amount());
      out.put(path + "/CdtDbtInd", instruction.side() == Side.DELIVER ? "CRDT" : "DBIT");
    }
  }
}
