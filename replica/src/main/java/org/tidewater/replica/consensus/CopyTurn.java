package org.tidewater.replica.consensus;

/**
 * When a follower that was cut off may be told that it needs a copy. When a site comes back, all
 * its replicas' copies at once would stall every leader's machine. Yet its ledgers commit slowly
 * until they have them. So each takes the first of its random chances at which its leader's machine
 * has room, and only a crowded one puts them off for long. See journal/return-of-a-site.md.
 */
final class CopyTurn {
  /** Connections are made first. */
  private static final int FIRST_CHANCE_MILLIS = 1_500;

  private static final int SPREAD_MILLIS = 15_000;

  private long chanceMillis;
  private long lastMillis;

  /** The follower has just been heard again. */
  void draw(RaftContext context, long nowMillis) {
    int busyPercent = context.clock().busyPercent();
    int longestMillis = SPREAD_MILLIS + busyPercent * SPREAD_MILLIS / (context.relays() ? 100 : 20);
    lastMillis = nowMillis + context.random().nextInt(longestMillis);
    chanceMillis = nextChance(context, nowMillis + FIRST_CHANCE_MILLIS);
  }

  /** Ledgers with children go first, since every trade waits for them many times. */
  private static long nextChance(RaftContext context, long nowMillis) {
    return nowMillis + context.random().nextInt(SPREAD_MILLIS / (context.relays() ? 2 : 1));
  }

  void skip() {
    lastMillis = 0;
  }

  boolean hasCome(RaftContext context, long nowMillis) {
    if (nowMillis >= chanceMillis && nowMillis < lastMillis) {
      chanceMillis = nextChance(context, nowMillis);
      lastMillis = context.isCrowded() ? lastMillis : nowMillis;
    }
    return nowMillis >= lastMillis;
  }
}
