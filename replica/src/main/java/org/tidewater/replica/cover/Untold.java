package org.tidewater.replica.cover;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.wire.HeldBookmark;
import org.tidewater.replica.wire.PeerMessage;

/**
 * The children's bookmarks that a leader has yet to send each follower. Each packet wakes one, so
 * those that make the majority get them with the next append, and the others in batches. To the
 * rules of holding, that is only a message that comes late or not at all.
 */
final class Untold {
  /** A hub's beat is shorter than this. */
  private static final int MOST_HELD_MILLIS = 20;

  private static final int SPARE_MILLIS = 200;

  /** When no bookmark has found its majority for so long, every follower gets them at once. */
  private static final int STAND_IN_MILLIS = 60;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Follower {
    final Map<LedgerName, HeldBookmark> news = new LinkedHashMap<>();
    long sinceMillis = NEVER;
  }

  private final GroupMember member;
  private final List<Follower> followers;

  /** An idle ledger's commits would not show that the follower which it counts on has gone. */
  private final BitSet lastHolders = new BitSet();

  private long waitingSinceMillis = NEVER;

  Untold(GroupMember member, int replicas) {
    this.member = member;
    this.followers = Stream.generate(Follower::new).limit(replicas).toList();
    lastHolders.set(0, replicas);
  }

  void add(HeldBookmark news) {
    for (int peer = 0; peer < followers.size(); peer++) {
      if (peer != member.self()) {
        followers.get(peer).news.put(news.child(), news);
      }
    }
  }

  /** Those replicas have just made a majority for one. */
  void heldBy(BitSet holders) {
    lastHolders.clear();
    lastHolders.or(holders);
    waitingSinceMillis = NEVER;
  }

  /**
   * Sends what is due, and returns when more will be.
   *
   * @param awaited whether a child is waiting for a majority
   * @param appendMillis when an entry will next be sent, if that is known
   */
  long tell(boolean awaited, long appendMillis, long nowMillis) {
    waitingSinceMillis = awaited ? Math.min(waitingSinceMillis, nowMillis) : NEVER;
    long due = NEVER;
    for (int peer = 0; peer < followers.size(); peer++) {
      Follower follower = followers.get(peer);
      if (follower.news.isEmpty()) {
        continue;
      }
      follower.sinceMillis = Math.min(follower.sinceMillis, nowMillis);
      long atMillis = dueMillis(peer, follower.sinceMillis, appendMillis);
      if (nowMillis < atMillis) {
        due = Math.min(due, atMillis);
        continue;
      }
      for (HeldBookmark news : follower.news.values()) {
        member.send(peer, new PeerMessage.Bookmarked(news));
      }
      follower.news.clear();
      follower.sinceMillis = NEVER;
    }
    return due;
  }

  private long dueMillis(int peer, long sinceMillis, long appendMillis) {
    if (lastHolders.get(peer) || member.raft().countsOn(peer)) {
      return appendMillis <= sinceMillis + MOST_HELD_MILLIS ? appendMillis : 0;
    }
    long standInMillis = waitingSinceMillis == NEVER ? NEVER : waitingSinceMillis + STAND_IN_MILLIS;
    return Math.min(sinceMillis + SPARE_MILLIS, standInMillis);
  }
}
