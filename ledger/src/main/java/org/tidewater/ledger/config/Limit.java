package org.tidewater.ledger.config;

/** Those of the {@link Limits} that an operator can raise on a running ledger. */
public enum Limit {
  ACCOUNTS,
  OPEN_INSTRUCTIONS,
  KEPT_INSTRUCTIONS,
  EXPECTS_PER_CHILD,
  LOCKS_PER_CHILD,
  UNACKNOWLEDGED,
  MEMORY_MIB,
  POSTINGS_DAYS
}
