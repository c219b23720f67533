package org.tidewater.replica.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a leader tells each follower at once, and what it saves up. A commit needs only a majority,
 * so the other followers are <em>spare</em>, and get their entries in batches. And only a follower
 * with a client needs prompt news of commits, so the others apply in batches. Raft allows any
 * message to be late, so nothing here bears on safety.
 */
final class Followers {
  /** The longest that entries, or news of commits, are saved up. */
  private static final int LAG_MILLIS = Integer.parseInt(System.getenv().getOrDefault("TW_LAG", "" + 100));

  private static final int LAG_ENTRIES = 64;
  private static final int LAG_BYTES = 128 << 10;

  /** While a follower that is counted on has not answered for this long, none is spare. */
  private static final int PATIENCE_MILLIS = 25;

  /** A follower that had a client this recently is likely to have one still. */
  private static final int ATTEND_MILLIS = 1_000;

  private static final int MARGIN = Integer.parseInt(System.getenv().getOrDefault("TW_MARGIN", "0"));
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Pace {
    boolean spare;
    long attendedUntilMillis;

    /** When it was sent the oldest append that it has not answered. */
    long askedMillis = NEVER;

    /** The commit index that it may be told of, and the one that it was. */
    long announced;

    long told;

    // Since the last announcement.
    int savedEntries;
    long savedBytes;
    long dueMillis = NEVER;

    /** Whether the library is waiting for the answer to an append that was never sent. */
    boolean held;
  }

  private final int lagEntries;
  private final List<Pace> paces = new ArrayList<>();
  private final List<Pace> others;

  Followers(int self, int size, int retainedEntries) {
    this.lagEntries = Math.min(LAG_ENTRIES, retainedEntries / 4);
    IntStream.range(0, size).forEach(_ -> paces.add(new Pace()));
    others = IntStream.range(1, size).mapToObj(n -> paces.get((self + n) % size)).toList();
    others.stream().skip(size / 2).forEach(pace -> pace.spare = true);
  }

  /** For a while this follower gets everything at once. */
  void attend(int peer, long nowMillis) {
    paces.get(peer).attendedUntilMillis = nowMillis + ATTEND_MILLIS;
  }

  void proposed(int bytes) {
    for (Pace pace : others) {
      pace.savedEntries++;
      pace.savedBytes += bytes;
    }
  }

  /** Whether to keep back an append of so many entries, until {@link #release} says otherwise. */
  boolean holds(int peer, int entries, long nowMillis) {
    Pace pace = paces.get(peer);
    // More entries than were saved up mean that it is catching up.
    pace.held = entries > 0 && entries <= pace.savedEntries && mayWait(pace, nowMillis);
    return pace.held;
  }

  private boolean mayWait(Pace pace, long nowMillis) {
    return pace.spare
        && pace.told >= pace.announced
        && nowMillis >= pace.attendedUntilMillis
        && nowMillis < patienceEndsMillis();
  }

  private long patienceEndsMillis() {
    Pace slowest = slowest();
    return slowest.askedMillis == NEVER ? NEVER : slowest.askedMillis + PATIENCE_MILLIS;
  }

  private Pace slowest() {
    Pace slowest = others.getFirst();
    for (Pace pace : others) {
      if (!pace.spare && (slowest.spare || pace.askedMillis < slowest.askedMillis)) {
        slowest = pace;
      }
    }
    return slowest;
  }

  /** Notes an append that is leaving, and returns the commit index for it to bear. */
  long sending(int peer, long commitIndex, long lastIndex, boolean wantsReply, long nowMillis) {
    Pace pace = paces.get(peer);
    if (nowMillis < pace.attendedUntilMillis) {
      announce(pace, commitIndex);
    }
    if (wantsReply) {
      pace.askedMillis = Math.min(pace.askedMillis, nowMillis);
    }
    pace.told = Math.min(pace.announced, lastIndex);
    return pace.announced;
  }

  /** A spare that answers before a follower that was asked earlier takes its place. */
  void answered(int peer, long nowMillis) {
    Pace pace = paces.get(peer);
    Pace slowest = slowest();
    if (pace.spare && pace.askedMillis != NEVER && slowest.askedMillis <= pace.askedMillis
 && (others.indexOf(pace) < others.indexOf(slowest) || nowMillis - slowest.askedMillis >= MARGIN)) {
      pace.spare = false;
      slowest.spare = true;
    }
    pace.askedMillis = NEVER;
  }

  /** Announces what has been saved up for long enough, and returns when to look again. */
  long review(long commitIndex, long nowMillis) {
    long due = NEVER;
    for (Pace pace : others) {
      if (nowMillis >= pace.dueMillis
          || nowMillis < pace.attendedUntilMillis
          || pace.savedEntries >= lagEntries
          || pace.savedBytes >= LAG_BYTES) {
        announce(pace, commitIndex);
      } else if (pace.dueMillis == NEVER && (pace.held || commitIndex > pace.announced)) {
        // On a common beat, one sync at the spare's host serves all the ledgers led from here.
        pace.dueMillis =
            nowMillis + LAG_MILLIS - (pace.spare ? Math.floorMod(nowMillis, LAG_MILLIS) : 0);
      }
      due = Math.min(due, pace.dueMillis);
      if (pace.held && mayWait(pace, nowMillis)) {
        due = Math.min(due, patienceEndsMillis());
      }
    }
    return due;
  }

  private static void announce(Pace pace, long commitIndex) {
    pace.announced = commitIndex;
    pace.savedEntries = 0;
    pace.savedBytes = 0;
    pace.dueMillis = NEVER;
  }

  /** True, once, when an append that was held must go. */
  boolean release(int peer, long nowMillis) {
    Pace pace = paces.get(peer);
    boolean due = pace.held && (pace.savedEntries == 0 || !mayWait(pace, nowMillis));
    pace.held &= !due;
    return due;
  }

  /** Whether it has yet to be told of a commit that was announced. */
  boolean awaitsNews(int peer) {
    return paces.get(peer).told < paces.get(peer).announced;
  }
}
