package org.tidewater.network.topology;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** One ledger of a network, as one row of ledgers.csv gives it. */
public record Member(
    LedgerName name,
    LedgerKind kind,
    @Nullable LedgerName securitiesParent,
    @Nullable LedgerName cashParent) {

  /** Null at a root, and in a tree that this ledger is not in. */
  public @Nullable LedgerName parent(Tree tree) {
    return tree == Tree.SECURITIES ? securitiesParent : cashParent;
  }

  /** Whether one ledger, of the same institution, is its parent in both trees. */
  public boolean isFund() {
    return securitiesParent != null && securitiesParent.equals(cashParent);
  }
}
