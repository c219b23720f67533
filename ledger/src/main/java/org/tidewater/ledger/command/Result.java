package org.tidewater.ledger.command;

/** A ledger's answer to a command. */
public sealed interface Result {
  Result DONE = new Done();

  /** Carried out, with nothing to report. */
  record Done() implements Result {}

  /** The instruction's state now. {@code created} is false for a repeat and for a cancel. */
  record Accepted(Instruction instruction, boolean created) implements Result {}

  /** Nothing changed. */
  record Refused(Refusal reason, Field field) implements Result {}
}
