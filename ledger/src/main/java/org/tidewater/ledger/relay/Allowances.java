package org.tidewater.ledger.relay;

import java.util.Collection;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Shares one tree's room for EXPECTs among the children and this ledger's own instructions, so that
 * those who leave many unmatched cannot shut out the rest. Each may take most of what the others
 * leave, and an equal share whatever they take.
 *
 * <p>A child that nears its share is told of it, and shares that out in turn. At an institution
 * that becomes a 429. Only a child that ignores the advice meets a refusal, at twice the size.
 */
final class Allowances {
  private static final int UNLIMITED = Message.Allowance.UNLIMITED;

  /** Shares are looked at again each time that this part of the room is taken or freed. */
  private static final int REVIEWS = 64;

  private final Context context;
  private final Tree tree;
  private final int depth;
  private final Collection<Child> children;
  private final Records records;
  private int fromParent = UNLIMITED;
  private int advisedChildren;

  Allowances(Context context, Tree tree, int depth, Collection<Child> children, Records records) {
    this.context = context;
    this.tree = tree;
    this.depth = depth;
    this.children = children;
    this.records = records;
  }

  /** The bound on memory. Each level has only what the one above would give it. */
  boolean admits(Child child) {
    long most = context.memory().mostExpects();
    for (int level = 1; level < depth; level++) {
      most = mostOf(most);
    }
    // The first test is the usual answer, and needs no division.
    return (long) child.expects * children.size() < most
        || child.expects < share(child.expects, most, children.size());
  }

  /** Whether one of this ledger's own instructions may send an EXPECT to the parent. */
  boolean hasRoomForOwn() {
    int own = records.ownExpects();
    return fromParent == UNLIMITED || own < share(own, fromParent, children.size() + 1);
  }

  void heard(Message.Allowance allowance) {
    fromParent = allowance.expects();
    adviseAll();
  }

  /** A child that has used its allowance sends nothing that would have it looked at again. */
  void adviseAll() {
    children.forEach(this::advise);
  }

  /** An EXPECT of this holder has begun or ended. */
  void changed(Holder holder) {
    if (advisedChildren > 0 && records.expectCount() % Math.max(1, room() / REVIEWS) == 0) {
      adviseAll();
    } else if (holder instanceof Child child) {
      advise(child);
    }
  }

  private void advise(Child child) {
    int held = child.expects;
    boolean advised = child.allowance != UNLIMITED;
    if (!advised && 2L * held * (children.size() + 1) <= room()) {
      return;
    }
    int share = (int) share(held, room(), children.size() + 1);
    // Both margins keep a count that hovers from filling the link with advice.
    if (held <= share / (advised ? 4 : 2)) {
      tell(child, UNLIMITED);
    } else if (!advised || Math.abs(coarse(share) - child.allowance) > child.allowance / 8) {
      tell(child, coarse(share));
    }
  }

  private void tell(Child child, int allowance) {
    if (allowance != child.allowance) {
      set(child, allowance);
      child.link.send(new Message.Allowance(tree, allowance));
    }
  }

  void forget(Child child) {
    set(child, UNLIMITED);
  }

  private void set(Child child, int allowance) {
    advisedChildren += (allowance == UNLIMITED ? 0 : 1) - (child.allowance == UNLIMITED ? 0 : 1);
    child.allowance = allowance;
  }

  private int room() {
    return Math.min(fromParent, context.memory().mostExpects() / 2);
  }

  private long share(int held, long room, int holders) {
    long left = room - (records.expectCount() - held);
    return Math.max(mostOf(left), Math.ceilDiv(room, holders));
  }

  private static long mostOf(long room) {
    return room - room / 5;
  }

  /** Four leading bits, so that a child cannot count its siblings' EXPECTs. */
  private static int coarse(int share) {
    return share - share % Math.max(1, Integer.highestOneBit(share) / 8);
  }

  void write(ByteWriter out) {
    out.writeInt(fromParent);
    children.forEach(child -> out.writeInt(child.allowance));
  }

  void restore(ByteReader in) {
    fromParent = in.readInt();
    children.forEach(child -> set(child, in.readInt()));
  }
}
