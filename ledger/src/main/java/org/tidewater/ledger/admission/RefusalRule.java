package org.tidewater.ledger.admission;

import org.tidewater.protocol.ladder.Ladder;

/**
 * The one rule for a 429: a new side is put off if it has less time left than it needs. It needs
 * the longest of three times: a reserve, its way through the network, and its wait in line with
 * some to spare. See journal/one-rule-for-a-429.md.
 */
public record RefusalRule(Ladder ladder) {
  /** How a side finds its counterparty. */
  enum Meeting {
    /** It has a ticket, or pays. Its counterparty is waiting, so it is the last to be put off. */
    TAKES,
    ISSUES,
    GUESSES,
    NOTES;

    boolean isByName() {
      return this == GUESSES || this == NOTES;
    }
  }

  /** What has lately happened on its route. Each includes those before it. */
  enum Past {
    CALM,
    QUEUE,
    /** Others were put off. They come back together, and bring the queue back. */
    REFUSALS
  }

  /**
   * @param lagsMillis what the route's lag will add to its notes
   * @param channelMillis how long its first note would wait for its pair's channel
   * @param isQuiet whether there has been no queue for as long as an attempt
   */
  record Notes(long lagsMillis, long channelMillis, boolean isQuiet) {
    static final Notes NONE = new Notes(0, 0, true);
  }

  /**
   * @param millis until it would be done, at the rate at which others have settled
   * @param hostMillis as in {@link Pacer.Ahead}
   * @param rank as {@link Ranks#of}, or {@link Ranks#LIMIT} if its counterparty is refusing such
   * @param hasLasted whether the overload has outlasted any burst
   */
  record Line(long millis, long hostMillis, long rank, boolean hasLasted) {
    static final Line NONE = new Line(0, 0, 0, false);
  }

  /** {@code attemptMillis} is how long an attempt is expected to take, if longer than usual. */
  record Evidence(Meeting meeting, Past past, long attemptMillis, Notes notes, Line line) {}

  // The thousandths of its time that a side may spend in line. The rest is in hand for a network
  // that slows down. By name it is between the first two, according to its rank.
  private static final long LEAST_SHARE = 250;
  private static final long MOST_SHARE = 500;
  private static final long TAKERS_SHARE = 600;

  /** A long line lets a burst through. In a lasting overload, the waits of two sides add up. */
  private static final long PERCENT_IF_IT_LASTS = 40;

  /** A wait counts so many times over, since a slower network slows notes and attempts alike. */
  private static final long CAUTION_WITH_NOTES = 4;

  // A host gives up a whole batch that has waited 2 s for it, whatever its ranks. So a side by name
  // is put off sooner, after a wait between these.
  static final long LEAST_HOST_MILLIS = 800;
  private static final long MOST_HOST_MILLIS = 1_800;

  long neededMillis(Evidence side) {
    return Math.max(
        reserveMillis(side.meeting(), side.past()),
        Math.max(wayMillis(side), lineMillis(side.meeting(), side.line())));
  }

  /** The least time that a side needs once others have been put off. */
  public long reserveAfterRefusalsMillis(boolean isByName) {
    return (isByName ? 3 : 2) * ladder.longestAttemptMillis() / 4;
  }

  /** By name it may be a late retry, whose counterparty has turned to notes. */
  private long reserveMillis(Meeting meeting, Past past) {
    return switch (past) {
      case CALM -> 0;
      case QUEUE -> meeting.isByName() ? ladder.shortestAttemptMillis() : 0;
      case REFUSALS -> reserveAfterRefusalsMillis(meeting.isByName());
    };
  }

  private long wayMillis(Evidence side) {
    return Math.max(
        side.attemptMillis(), side.meeting() == Meeting.NOTES ? notesMillis(side.notes()) : 0);
  }

  private long notesMillis(Notes notes) {
    if (notes.channelMillis() == 0 && notes.isQuiet()) {
      return ladder.shortestAttemptMillis() / 2;
    }
    long leastMillis =
        notes.channelMillis() > ladder.hopMillis()
            ? ladder.longestAttemptMillis() / 3
            : ladder.shortestAttemptMillis();
    return leastMillis
        + CAUTION_WITH_NOTES * notes.channelMillis()
        + Math.min(notes.lagsMillis(), 2 * ladder.longestAttemptMillis());
  }

  private static long lineMillis(Meeting meeting, Line line) {
    long mostHostMillis =
        MOST_HOST_MILLIS - (MOST_HOST_MILLIS - LEAST_HOST_MILLIS) * line.rank() / Ranks.LIMIT;
    if (line.rank() == Ranks.LIMIT || (meeting.isByName() && line.hostMillis() > mostHostMillis)) {
      return Long.MAX_VALUE;
    }
    long share =
        switch (meeting) {
          case TAKES -> TAKERS_SHARE;
          case ISSUES -> MOST_SHARE;
          case GUESSES, NOTES ->
              MOST_SHARE - (MOST_SHARE - LEAST_SHARE) * line.rank() / Ranks.LIMIT;
        };
    long percent = meeting.isByName() && line.hasLasted() ? PERCENT_IF_IT_LASTS : 100;
    long caution = meeting == Meeting.NOTES ? CAUTION_WITH_NOTES : 1;
    return caution * line.millis() * 1_000 * 100 / (share * percent) + 1;
  }
}
