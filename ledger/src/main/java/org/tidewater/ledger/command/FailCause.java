package org.tidewater.ledger.command;

/**
 * Why an instruction was still open at a cut-off, as far as its own ledger knows. Rows store its
 * place here.
 */
public enum FailCause {
  /** It was matched and ready. Whether the other side or the network was late is not known. */
  OTHER_SIDE,
  UNMATCHED,
  OWN_SECURITIES,
  OWN_CASH,
  HOLD,
  /** It was instructed after that cut-off. */
  LATE_INSTRUCTION,
  /**
   * Only 0.5.0 recorded it: the ledger had lost work, and with it how the instruction stood at that
   * cut-off.
   */
  LOST_WORK;

  public boolean isOwn() {
    return this != OTHER_SIDE && this != UNMATCHED && this != LOST_WORK;
  }
}
