package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.text.SettlementDay;

/** An instruction's terms as both a status advice and a confirmation spell them. */
record Details(InstructionRequest instruction, Instant instructedAt) {
  /** Only for a trade or a transfer. */
  Details(InstructionState state) {
    this(requireNonNull(state.instruction()), requireNonNull(state.timeline()).instructedAt());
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
    String date = settlementDate();
    out.put(path + (date.contains(":") ? "/Dt/DtTm" : "/Dt/Dt"), date);
  }

  /** A settlement time is stored without its zone, so its day is taken to start with it. */
  boolean isPastItsDate(Instant now) {
    return !now.isBefore(SettlementDay.parse(settlementDate()).plus(Duration.ofDays(1)));
  }

  /** With none stated, it was due from the day on which it was instructed. */
  private String settlementDate() {
    String stated = instruction.settlementDate();
    return stated == null ? SettlementDay.of(instructedAt).toString() : stated;
  }

  void writeCash(Writer out, String path) {
    if (instruction.currency() != null && instruction.amount() != null) {
      out.amount(path + "/Amt", instruction.currency(), instruction.amount());
      out.put(path + "/CdtDbtInd", instruction.side() == Side.DELIVER ? "CRDT" : "DBIT");
    }
  }
}
