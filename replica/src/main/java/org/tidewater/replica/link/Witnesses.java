package org.tidewater.replica.link;

/** What a leader knows of those outside its machines who could show that an entry was lost. */
public interface Witnesses {
  /** Whether a parent or the other root could. */
  boolean isWitnessed(long index);

  /** Whether the ledger is covered, and its keeper has that entry. */
  boolean isKept(long index);
}
