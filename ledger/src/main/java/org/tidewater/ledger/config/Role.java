package org.tidewater.ledger.config;

import org.tidewater.protocol.value.Tree;

/** A ledger's place in the network. */
public enum Role {
  /** The securities root, M. */
  DEPOSITORY,
  /** The cash root, C. */
  CENTRAL_BANK,
  CUSTODIAN,
  BANK,
  /** An institution or one of its funds: the only role that is in both trees. */
  INSTITUTION;

  public boolean isIn(Tree tree) {
    return switch (this) {
      case DEPOSITORY, CUSTODIAN -> tree == Tree.SECURITIES;
      case CENTRAL_BANK, BANK -> tree == Tree.CASH;
      case INSTITUTION -> true;
    };
  }

  public boolean isRoot() {
    return this == DEPOSITORY || this == CENTRAL_BANK;
  }
}
