package org.tidewater.replica.member;

import java.util.function.Consumer;
import org.tidewater.ledger.operate.Protection;
import org.tidewater.replica.consensus.RaftContext;
import org.tidewater.replica.link.Witnesses;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.wire.PeerMessage;

/**
 * What may leave the ledger: whatever comes from books that a majority has {@linkplain Confirmation
 * confirmed}, and that are <em>cleared</em>. Those of a covered ledger are cleared once the keeper
 * has them, which only the leader hears. None are between a turn and its grant.
 *
 * <p>A neighbour would show that a ledger had lost what it was sent, and a client cannot. So what
 * clients are told must also be {@linkplain LodgedWork lodged}, and within a parent's bookmark.
 * Nobody takes a child's word either, so the same goes for the decisions that a child is told.
 */
public final class Gate implements Witnesses {
  private static final int RETRY_MILLIS = 50;
  private static final long NONE = -1;
  private static final long NEVER = Long.MAX_VALUE;

  private final RaftContext context;
  private final AppliedLog log;
  private final Confirmation confirmation;
  private final Runnable wake;
  private final HeldAnswers held = new HeldAnswers();
  private final HeldAnswers unlodged = new HeldAnswers();
  private final boolean hasKeeper;
  private final boolean placesBookmarks;
  private final long[] told;
  private final long[] toldBookmarked;
  private long bookmarked;
  private long witnessed;
  private long cleared = NONE;
  private long askMillis = NEVER;

  Gate(
      RaftContext context,
      AppliedLog log,
      Confirmation confirmation,
      boolean hasKeeper,
      boolean placesBookmarks,
      Runnable wake) {
    this.placesBookmarks = placesBookmarks;
    this.hasKeeper = hasKeeper;
    this.context = context;
    this.log = log;
    this.confirmation = confirmation;
    this.wake = wake;
    this.told = new long[context.size()];
    this.toldBookmarked = new long[context.size()];
  }

  /** The last entry that is cleared, though it may be yet to be confirmed. */
  public long clearedIndex() {
    Protection protection = log.ledger().recovery().protection();
    if (!protection.isCovered() && protection.isInForce() && protection.haltedBy() == null) {
      cleared = Math.max(cleared, log.applied().index());
    }
    return cleared;
  }

  /** The last entry whose results may leave. */
  public long index() {
    return Math.min(confirmation.index(), clearedIndex());
  }

  /** Whether the books may be shown to a neighbour as they stand. */
  public boolean isOpen() {
    return confirmation.isWhole() && isCleared();
  }

  public boolean isCleared() {
    return clearedIndex() >= log.applied().index();
  }

  public boolean isOpenToClients() {
    return isOpen() && unlodged.lastIndex() == NONE && isLodged(log.lodged().workIndex());
  }

  private boolean isLodged(long index) {
    // Books that await a parent tell a client only that.
    return (bookmarked >= index || !placesBookmarks || log.ledger().recovery().awaitsParent())
        && isTagged(index);
  }

  /** Unlike a client, a child waits however long the parents are silent. */
  @Override
  public boolean isWitnessed(long index) {
    return witnessedIndex() >= index && isTagged(index);
  }

  @Override
  public boolean isKept(long index) {
    return log.ledger().recovery().protection().isCovered() && clearedIndex() >= index;
  }

  /** A ledger that never had a keeper takes no tags. */
  private boolean isTagged(long index) {
    return log.lodged().includes(index)
        || !(hasKeeper || log.ledger().recovery().protection().hasTurned());
  }

  /** The last entry that this replica, as leader, has seen a parent's bookmark reach. */
  public long witnessedIndex() {
    return placesBookmarks ? witnessed : Long.MAX_VALUE;
  }

  /** At a leader: a parent's bookmark reaches this entry, or an operator's word stands in. */
  public void witness(long index) {
    witnessed = Math.max(witnessed, index);
  }

  /** As {@link #await}, for what a client is to be told. */
  public void awaitForClient(long deadlineMillis, Consumer<Boolean> done) {
    long index = log.lodged().workIndex();
    await(
        deadlineMillis,
        passed -> {
          if (!passed || (isLodged(index) && unlodged.lastIndex() == NONE)) {
            done.accept(passed);
          } else {
            unlodged.add(index, deadlineMillis, done);
            log.raft().noteClient();
            wake.run();
          }
        });
  }

  /** After entries were applied, one of which may have been a grant. */
  public void releaseLodged() {
    unlodged.releaseWhile(this::isLodged);
  }

  /**
   * Tells {@code done} whether the books as they now stand could be shown by that time. It may run
   * inside this call.
   */
  public void await(long deadlineMillis, Consumer<Boolean> done) {
    long index = log.applied().index();
    confirmation.await(
        deadlineMillis,
        confirmed -> {
          if (!confirmed || (clearedIndex() >= index && held.lastIndex() == NONE)) {
            done.accept(confirmed);
          } else {
            held.add(index, deadlineMillis, done);
            if (log.raft().leader() != context.self()) {
              wake.run();
            }
          }
        });
  }

  /** At a leader: the keeper has this entry, under a turn that is in force. */
  public void clear(long index) {
    cleared = Math.max(cleared, Math.min(index, log.applied().index()));
    held.releaseThrough(clearedIndex());
    tellThoseBehind(told, cleared);
  }

  /** At a leader: a parent's bookmark reaches this entry, or no parent can take one. */
  public void bookmark(long index) {
    bookmarked = Math.max(bookmarked, index);
    tellThoseBehind(toldBookmarked, bookmarked);
  }

  private void tellThoseBehind(long[] heard, long index) {
    for (int peer = 0; peer < heard.length; peer++) {
      if (peer != context.self() && heard[peer] < index && log.raft().attends(peer)) {
        tell(peer);
      }
    }
  }

  private void tell(int peer) {
    told[peer] = cleared;
    toldBookmarked[peer] = bookmarked;
    context.peers().send(peer, new PeerMessage.Cleared(cleared, bookmarked, false));
  }

  void receive(int peer, PeerMessage.Cleared news) {
    cleared = Math.max(cleared, news.index());
    bookmarked = Math.max(bookmarked, news.bookmarked());
    if (news.asks()) {
      log.raft().attend(peer);
      tell(peer);
    }
  }

  /** {@code leader} is the ready one, or nobody. */
  void step(long nowMillis, int leader) {
    held.releaseThrough(clearedIndex());
    held.expire(nowMillis);
    releaseLodged();
    unlodged.expire(nowMillis);
    if ((held.lastIndex() == NONE && unlodged.lastIndex() == NONE)
        || leader == Vote.NOBODY
        || leader == context.self()) {
      askMillis = NEVER;
    } else if (askMillis == NEVER || nowMillis >= askMillis) {
      askMillis = nowMillis + RETRY_MILLIS;
      context.peers().send(leader, new PeerMessage.Cleared(cleared, bookmarked, true));
    }
  }

  /** For other books, or none. */
  void reset() {
    askMillis = NEVER;
    held.expire(NEVER);
    unlodged.expire(NEVER);
  }

  long dueMillis() {
    return Math.min(askMillis, Math.min(held.dueMillis(), unlodged.dueMillis()));
  }
}
