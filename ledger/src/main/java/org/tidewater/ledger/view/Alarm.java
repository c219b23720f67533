package org.tidewater.ledger.view;

/** Something that an operator should look at. Alarms never leave the ledger. */
public enum Alarm {
  /** The parent's figure for the omnibus differs from this ledger's sum. It freezes the ledger. */
  OMNIBUS_MISMATCH,
  /** One leg settled and the other was refunded, which takes a party that broke the protocol. */
  LEGS_DIFFER,
  /** A neighbour sent what no honest ledger sends. */
  NEIGHBOUR_MISBEHAVED
}
