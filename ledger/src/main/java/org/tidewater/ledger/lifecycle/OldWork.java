package org.tidewater.ledger.lifecycle;

import org.tidewater.ledger.instruction.InstructionRow;

/** Recovery, as the instructions that it may concern see it. */
public interface OldWork {
  /** One that predates a loss has been opened or restored. */
  void add(InstructionRow row);

  void remove(InstructionRow row);

  /** For one with no lock. Books what it is proved to have settled, and says if that is all. */
  boolean mayEnd(InstructionRow row);
}
