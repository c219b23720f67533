package org.tidewater.replica.rebuild;

import org.tidewater.ledger.command.Testimony;

/**
 * The number of an edition of testimony also says which level its asker reads. Level 1 asks first
 * for 0 and gives only odd ones, so level 2 has the other even ones. SPEAKS would not do, since
 * books that went back have forgotten it, and their links carry nothing.
 */
final class Editions {
  static final long NONE_YET = 2;

  private Editions() {}

  static boolean readsLevelTwo(long edition) {
    return edition != 0 && edition % 2 == 0;
  }

  /** A new one for the asker that has named that one. */
  static long following(long asked, long nonce) {
    return readsLevelTwo(asked) ? (nonce | 1) << 2 : nonce | 1;
  }

  static Testimony worded(Testimony page, long edition) {
    return readsLevelTwo(edition) ? page : page.atFirstLevel();
  }
}
