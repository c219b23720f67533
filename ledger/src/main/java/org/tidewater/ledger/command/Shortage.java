package org.tidewater.ledger.command;

/** What a ledger whose process is short of memory refuses. Each also refuses those before it. */
public enum Shortage {
  /** Accounts are never closed, so they must leave room to trade in. */
  ACCOUNTS,
  INSTRUCTIONS,
  /** Children's EXPECTs come last, since they are for trades that were already accepted below. */
  EXPECTS
}
