package org.tidewater.ledger.view;

/** Something that an operator should look at. Alarms never leave the ledger. */
public enum Alarm {
  /** The parent's figure for the omnibus differs from this ledger's sum. It freezes the ledger. */
  OMNIBUS_MISMATCH,
  /** One leg settled and the other was refunded, which takes a party that broke the protocol. */
  LEGS_DIFFER,
  /** A neighbour sent what no honest ledger sends. */
  NEIGHBOUR_MISBEHAVED,
  /**
   * Read from a backup, and waiting for its neighbours to confirm their links. It serves nothing.
   */
  UNCONFIRMED,
  /**
   * Every replica has lost messages that a neighbour has. The ledger serves nothing until it is
   * rebuilt.
   */
  BEHIND_NEIGHBOURS,
  /** Only a child says so. Its link is shut, and the rest of the ledger carries on. */
  CHILD_AHEAD,
  /** Restored and confirmed. Changes after the backup that no neighbour saw are lost. */
  RESTORED,
  /** The whole group has restarted, and cannot tell yet whether its disks are old. */
  PARENT_UNHEARD,
  /** The ledger goes on without its keeper, so losing its machines now would lose work. */
  UNCOVERED,
  /** Rebuilt from its neighbours. Until this is cleared, a new trade or transfer starts on hold. */
  REBUILT,
  /** A rebuild has left legs with no account, records with no outcome, or a child unheard. */
  SUSPENSE,
  /** These books may lack acknowledged work. They serve nothing until an operator gives it up. */
  HALTED,
  /** A note came that no trusted card's key opens, or that makes no sense. It was dropped. */
  NOTE_UNREADABLE,
  /** A child sent more than its share of boxes or notes, and the excess was turned away. */
  MAIL_FLOOD,
  /** There was no room, here or above, for some of this ledger's own boxes. It tries again. */
  BOXES_REFUSED,
  /**
   * A counterparty offered more trades at once than any honest ledger does. The rest were dropped.
   */
  ALLEGEMENT_FLOOD,
  /** After a rebuild, a child's balances differ from its omnibus. That child is suspended. */
  CHILD_DIFFERS,
  /** It has restarted with no whole run at its keeper, and no parent had word of its last work. */
  UNPROVED_START,
  /** A corporate action is due, and waits for an operator here or at a child. */
  PAYOUT_HELD,
  /**
   * After a loss, a corporate action's terms or positions differ from those that it was paid by.
   */
  PROCEEDS_DIFFER,
  /** Vouchers were presented here, and the account {@code paying-agent} could not pay for them. */
  PAYING_AGENT_SHORT;

  public boolean freezes() {
    return this == OMNIBUS_MISMATCH
        || this == UNCONFIRMED
        || this == BEHIND_NEIGHBOURS
        || this == HALTED
        || this == PARENT_UNHEARD;
  }
}
