package org.tidewater.network.topology;

import java.util.Locale;
import org.tidewater.protocol.value.Tree;

/** A ledger's place in the network. The constants have the names of the ledger's roles. */
public enum LedgerKind {
  DEPOSITORY,
  CENTRAL_BANK,
  CUSTODIAN,
  BANK,
  INSTITUTION;

  public static LedgerKind parse(String text) {
    try {
      return valueOf(text.toUpperCase(Locale.ROOT).replaceAll("[- ]", "_"));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "expected depository, central-bank, custodian, bank or institution", e);
    }
  }

  public static LedgerKind rootOf(Tree tree) {
    return tree == Tree.SECURITIES ? DEPOSITORY : CENTRAL_BANK;
  }

  public static LedgerKind agentOf(Tree tree) {
    return tree == Tree.SECURITIES ? CUSTODIAN : BANK;
  }

  public boolean isIn(Tree tree) {
    return this == INSTITUTION || this == rootOf(tree) || this == agentOf(tree);
  }

  public boolean isRoot() {
    return this == DEPOSITORY || this == CENTRAL_BANK;
  }

  /** As ledgers.csv spells it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
