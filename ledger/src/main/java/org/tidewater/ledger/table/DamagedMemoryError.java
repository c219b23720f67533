package org.tidewater.ledger.table;

/**
 * Something in memory has failed its check. It is an error so that the process ends even if only a
 * read met it: a read may have been counting dues, and a start from the disk mends the damage.
 */
public final class DamagedMemoryError extends Error {
  private static final long serialVersionUID = 1;

  DamagedMemoryError(String what) {
    super(what + " is damaged in memory");
  }
}
