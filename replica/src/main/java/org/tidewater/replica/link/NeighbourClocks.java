package org.tidewater.replica.link;

import java.util.List;
import java.util.OptionalLong;
import org.tidewater.ledger.Ledger;
import org.tidewater.replica.consensus.LogClock;
import org.tidewater.replica.consensus.RaftGroup;
import org.tidewater.replica.wire.LinkFrame;

/**
 * A leader's comparison of its agreed time with its parents', or the other root's. A group cannot
 * tell by itself that most of its clocks are wrong, or that they have just been put right.
 */
public final class NeighbourClocks {
  private static final int CALM_MILLIS = 10_000;
  private static final int WORRIED_MILLIS = 1_000;

  /** A later answer may have lain unread, and says too little. */
  private static final int PROMPT_MILLIS = 500;

  private static final class Parent {
    final LinkEnd end;
    long askedAgreedMillis;
    boolean differs;

    Parent(LinkEnd end) {
      this.end = end;
    }
  }

  private final RaftGroup raft;
  private final List<Parent> parents;
  private long askedMillis;

  public NeighbourClocks(Ledger ledger, RaftGroup raft, LinkEnds links, long nowMillis) {
    this.raft = raft;
    this.parents =
        ledger.config().neighbours().stream()
            .filter(ledger.config()::trusts)
            .map(name -> new Parent(links.to(name)))
            .toList();
    this.askedMillis = nowMillis;
  }

  /** It needs no timer, since even a resting group has a turn every two seconds. */
  public void step(long nowMillis) {
    long sinceMillis = nowMillis - askedMillis;
    if (sinceMillis < WORRIED_MILLIS
        || (sinceMillis < CALM_MILLIS && !differ() && !raft.clock().isOwnClockWrong())) {
      return;
    }
    askedMillis = nowMillis;
    for (Parent parent : parents) {
      parent.askedAgreedMillis = raft.clock().estimateMillis();
      parent.end.sendToLeader(new LinkFrame.TimeQuery(parent.askedAgreedMillis));
    }
  }

  public void receive(LinkEnd from, int replica, LinkFrame.TimeQuery query) {
    OptionalLong agreed = raft.agreedMillis();
    agreed.ifPresent(millis -> from.reply(replica, new LinkFrame.Time(query.ownMillis(), millis)));
  }

  public void receive(LinkEnd from, LinkFrame.Time answer, long nowMillis) {
    for (Parent parent : parents) {
      if (parent.end.equals(from)
          && parent.askedAgreedMillis == answer.askedMillis()
          && nowMillis - askedMillis <= PROMPT_MILLIS) {
        raft.clock().hearNeighbour(answer.agreedMillis());
        long errorMillis = answer.agreedMillis() - raft.clock().estimateMillis();
        parent.differs = Math.abs(errorMillis) > LogClock.ALARMING_MILLIS;
      }
    }
  }

  /** Whether a parent's time was far from this ledger's when they were last compared. */
  public boolean differ() {
    return parents.stream().anyMatch(parent -> parent.differs);
  }
}
