package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** Decides whether new work may go up. Only EXPECT and LOCK are ever turned away (rule 7). */
final class Gate {
  private static final int HEADROOM_DIVISOR = 20;

  private final Context context;
  private final @Nullable Link parent;
  private final int depth;

  Gate(Context context, @Nullable Link parent, int depth) {
    this.context = context;
    this.parent = parent;
    this.depth = depth;
  }

  /**
   * Each level allows a little less than the one above. Otherwise one stalled child could use up
   * this ledger's own allowance at its parent, and stop its siblings.
   */
  private int locksPerChild() {
    int atRoot = context.limits().locksPerChild();
    return atRoot - atRoot / HEADROOM_DIVISOR * (depth - 1);
  }

  @Nullable Link parent() {
    return parent;
  }

  boolean isRoot() {
    return parent == null;
  }

  /** False where this ledger decides: at a root, or at the top of an internal trade. */
  boolean goesToParent(Scope scope) {
    return parent != null && scope.stepsUp() != 0;
  }

  boolean goesToParent(OpenRecord record) {
    return parent != null && !record.isDecidedHere();
  }

  boolean admitsExpect(Holder holder, MessageView expect) {
    return admitsWork(holder, expect.scope())
        && (isOwn(holder) || context.memory().hasRoomForExpect())
        && context.ladder().admits(context.nowMillis(), expect.deadline());
  }

  boolean admitsLock(Holder holder, MessageView lock) {
    return admitsWork(holder, lock.scope())
        && isSpokenAbove(lock)
        && (holder instanceof Child child
            ? context.memory().hasRoomForLock()
                && !context.aftermath().mayOwe(child.link.neighbour(), lock.asset())
            : !isBarredByADebit(lock))
        && (lock.cutoffMillis() > context.aftermath().spentCutoffMillis()
            || goesToParent(lock.scope()))
        && context
            .ladder()
            .admits(context.nowMillis(), new Cutoff(lock.cutoffMillis()), lock.deadline());
  }

  /**
   * A child's debit may wait for this very lock, as when a lost transfer had funded its sale. But a
   * parent has booked that debit already, and so holds less than these accounts show.
   */
  private boolean isBarredByADebit(MessageView lock) {
    return context.aftermath().unbooked(lock.asset()) != 0
        && (goesToParent(lock.scope()) || context.aftermath().mayOweItself(lock.asset()));
  }

  /** An earlier release would drop a seller's tagged lock, and so never end it. */
  private boolean isSpokenAbove(MessageView lock) {
    return lock.tree() == Tree.CASH
        || !lock.tag().isPresent()
        || context.levels().carriesSellersTags();
  }

  /** This ledger's instructions have few records each, and were let in with room for them. */
  private static boolean isOwn(Holder holder) {
    return !(holder instanceof Child);
  }

  boolean isParentCongested() {
    return parent != null && parent.isCongested(context.limits());
  }

  boolean hasJustFilled(Child child) {
    return child.locks == locksPerChild();
  }

  /** Whether nothing more should be locked for this child, which is slow or holds its limit. */
  private boolean isCongested(Child child) {
    return child.link.isCongested(context.limits()) || child.locks >= locksPerChild();
  }

  private boolean isShutOut(Child child) {
    return context.closures().shutsOut(child.link.neighbour());
  }

  private boolean admitsWork(Holder holder, Scope scope) {
    return !context.isFrozen()
        && context.config().permits(scope)
        && !(holder instanceof Child child && (isCongested(child) || isShutOut(child)))
        && !(goesToParent(scope) && isParentCongested());
  }
}
