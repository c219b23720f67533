package org.tidewater.ledger.trade;

/**
 * What a loss of work imposes on an instruction, apart from its hold. No request that a client
 * sends again can lift it. Snapshots store one by its place here. See journal/quarantine.md.
 */
enum Quarantine {
  NONE,
  /** It neither matches nor settles until an operator says that all has been sent again. */
  IN_FORCE,
  /** It is one of several that fit one lost settlement, and an operator must cancel the others. */
  CONTESTED,
  /** It is cancelled, and is not the one that settled under its ticket or its guess. */
  RULED_OUT;

  boolean stops() {
    return this == IN_FORCE || this == CONTESTED;
  }
}
