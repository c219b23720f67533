package org.tidewater.ledger.link;

import org.tidewater.protocol.value.Tree;

/** The links that an instruction needs. A queue or a stall on any other is not its concern. */
public enum Route {
  /** Both trees, and the link between the roots. */
  TRADE,
  SECURITIES_TRANSFER,
  CASH_TRANSFER;

  public static Route ofTransferIn(Tree tree) {
    return tree == Tree.CASH ? CASH_TRANSFER : SECURITIES_TRANSFER;
  }
}
