package org.tidewater.ledger.liquidity;

/** The instructions that the allocator serves. */
public interface Claimants {
  Claimant at(int slot);

  /** How many plain instructions' work it is to start this one. */
  int workOf(int slot);

  /** Tells it, later in this command, that it is funded or that its pause has a new end. */
  void wake(int slot);

  /** The same for one that is to look at its funds again, whatever it waits for. */
  void interrupt(int slot);
}
