package org.tidewater.ledger.instruction;

/**
 * How a part moves an instruction on, once it has changed something that the instruction waits for.
 */
public interface Driver {
  /** Does whatever comes next. It is safe to call at any time. */
  void advance(InstructionRow row);

  /** Whatever it waited for has come, or it may have lost its funds. */
  void resume(InstructionRow row);

  /** Its client may want to hear of a change that moves it nowhere. */
  void changed(InstructionRow row);

  /** Withdraws its EXPECT, if it has one out. */
  void withdraw(InstructionRow row);
}
