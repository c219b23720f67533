package org.tidewater.replica.rebuild;

import org.tidewater.ledger.command.Testimony;
import org.tidewater.protocol.value.Dialect;

/**
 * The number of an edition of testimony also says which level its asker reads. Level 1 asks first
 * for 0 and gives only odd ones. Level 2 asks first for 2, gives only multiples of 4, and takes
 * every other even one for its own. So level 3 has those that leave 6 when divided by 8. SPEAKS
 * would not do, since books that went back have forgotten it, and their links carry nothing.
 */
final class Editions {
  static final long NONE_YET = 6;

  private Editions() {}

  static int levelOf(long edition) {
    if (edition == 0 || edition % 2 != 0) {
      return Dialect.FIRST_LEVEL;
    }
    return (edition & 7) == NONE_YET ? Dialect.THIRD_LEVEL : Dialect.PRIVATE_LEVEL;
  }

  /** A new one for the asker that has named that one. */
  static long following(long asked, long nonce) {
    return switch (levelOf(asked)) {
      case Dialect.FIRST_LEVEL -> nonce | 1;
      case Dialect.PRIVATE_LEVEL -> (nonce | 1) << 2;
      default -> (nonce | 1) << 3 | NONE_YET;
    };
  }

  static Testimony worded(Testimony page, long edition) {
    return page.atLevel(levelOf(edition));
  }
}
