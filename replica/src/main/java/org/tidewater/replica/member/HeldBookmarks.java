package org.tidewater.replica.member;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.command.Bookmark;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.HeldBookmark;
import org.tidewater.replica.wire.PeerMessage;

/** The children's bookmarks that one replica knows of, in its books or only in its memory. */
public final class HeldBookmarks {
  /**
   * How long a new leader waits for a silent peer, if those that have answered may have forgotten.
   */
  public static final int RECALL_MILLIS = 1_000;

  private static final int RETRY_MILLIS = 50;

  private final RaftContext context;
  private final AppliedLog log;
  private final Map<LedgerName, HeldBookmark> latest = new LinkedHashMap<>();
  private long askMillis;
  private boolean whole;

  HeldBookmarks(RaftContext context, AppliedLog log) {
    this.context = context;
    this.log = log;
  }

  public void hold(HeldBookmark held) {
    latest.merge(held.child(), held, HeldBookmark::later);
  }

  void receive(int peer, PeerMessage.Bookmarked news) {
    HeldBookmark held = news.held();
    if (held.term() == log.raft().term()) {
      hold(held);
      context.peers().send(peer, new PeerMessage.Holds(held.term(), held.child(), held.number()));
    }
  }

  /** Once it is in that term, it takes none from an earlier leader. */
  void receive(int peer, PeerMessage.Recall recall) {
    if (recall.term() == log.raft().term()) {
      context.peers().send(peer, recalled());
    }
  }

  /** Its books may lag, so the leader judges which of them still count. */
  public PeerMessage.Recalled recalled() {
    return new PeerMessage.Recalled(log.raft().term(), whole, List.copyOf(latest.values()));
  }

  /** {@code leader} is the ready one, or nobody. */
  void step(long nowMillis, int leader) {
    if (!whole && leader != Vote.NOBODY && leader != context.self() && nowMillis >= askMillis) {
      askMillis = nowMillis + RETRY_MILLIS;
      context.peers().send(leader, new PeerMessage.Forgotten(log.raft().term()));
    }
  }

  /** At a leader whose recall is over, and which so has every one that was ever answered for. */
  public void remind(int peer) {
    context.peers().send(peer, new PeerMessage.Reminded(log.raft().term(), recalled().held()));
  }

  public void endRecall() {
    whole = true;
  }

  void receive(PeerMessage.Reminded all) {
    if (all.term() == log.raft().term()) {
      all.held().forEach(this::hold);
      whole = true;
    }
  }

  public Bookmark of(LedgerName child) {
    HeldBookmark last = latest.get(child);
    Bookmark logged = loggedOf(child);
    return (last != null && last.logged().equals(logged)) ? last.bookmark() : logged;
  }

  public Bookmark loggedOf(LedgerName child) {
    return log.ledger().recovery().protection().bookmarkOf(child);
  }

  public void tellPeers(PeerMessage message) {
    context.others().forEach(peer -> context.peers().send(peer, message));
  }

  public int replicas() {
    return context.size();
  }

  public boolean isMajority(int replicas) {
    return replicas >= context.majority();
  }

  public boolean isAll(int replicas) {
    return replicas == context.size();
  }
}
