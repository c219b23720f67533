package org.tidewater.protocol.value;

/**
 * The levels of the links that a release speaks. A new level may add types of message and kinds of
 * instruction, and never changes an old one.
 *
 * @param tradeLevel the least that every ledger on a trade's routes must speak; likewise {@code
 *     transferLevel}
 */
public record Dialect(int lowest, int highest, int tradeLevel, int transferLevel) {
  /** What a neighbour speaks until it has said otherwise. */
  public static final int FIRST_LEVEL = 1;

  /** What it adds for notes stays inside an institution or a seal, and asks nothing of a route. */
  public static final int PRIVATE_LEVEL = 2;

  /** A lock of shares may bear a tag. A route without it still trades, after READY. */
  public static final int SELLERS_TAG_LEVEL = 2;

  /** What 0.6.0 adds. Each part asks it only of the ledgers that read that part. */
  public static final int THIRD_LEVEL = 3;

  /** What 0.7.0 adds. */
  public static final int FOURTH_LEVEL = 4;

  /** A level is one byte. */
  public static final int LAST_LEVEL = 127;

  /** In digits, which {@code .ci/next-release} reads. */
  public static final Dialect OF_THIS_RELEASE = new Dialect(1, 4, 1, 1);

  public Dialect {
    if (checkLevel(lowest) > checkLevel(highest)) {
      throw new IllegalArgumentException("a release speaks at least one level");
    }
  }

  public static int checkLevel(int level) {
    if (level < FIRST_LEVEL || level > LAST_LEVEL) {
      throw new IllegalArgumentException("no such level: " + level);
    }
    return level;
  }

  /** Whether some kind of instruction needs more than the first level. */
  public boolean refusesOldRoutes() {
    return Math.max(tradeLevel, transferLevel) > FIRST_LEVEL;
  }

  public int levelOf(Kind kind) {
    return switch (kind) {
      case TRADE -> tradeLevel;
      case TRANSFER -> transferLevel;
    };
  }

  public boolean sharesALevelWith(int otherLowest, int otherHighest) {
    return lowest <= otherHighest && otherLowest <= highest;
  }
}
