package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Books the outcomes of one tree's locks. */
final class Bookkeeper {
  private final Context context;
  private final Book book;
  private final Gate gate;
  private final boolean isFund;
  private final boolean makesSeals;
  private final CheckedNumber settled = new CheckedNumber();
  private final CheckedNumber refunded = new CheckedNumber();

  Bookkeeper(Context context, Book book, Gate gate) {
    this.context = context;
    this.book = book;
    this.gate = gate;
    this.makesSeals = !context.config().role().isHub();
    this.isFund = context.config().isFund();
  }

  /**
   * Books a lock, and sends SETTLED if a child holds it.
   *
   * @param above the parent's seal
   * @param other the code of whoever is on the lock's other side
   */
  void settle(
      OpenRecord record,
      Holder holder,
      Cause.Proof proof,
      Seal above,
      int other,
      Receipt.@Nullable Decision decision) {
    settled.add(1);
    Asset asset = record.asset();
    Direction direction = record.direction();
    Cause cause = cause(record, holder, proof, above, decision);
    if (direction == Direction.IN) {
      noteCredit(record);
    }
    if (!(holder instanceof Child child)) {
      book.settle(holder.stake(record.leg()), direction, cause);
      return;
    }
    long balance = book.settle(child.omnibus, asset, record.units(), direction, cause);
    child.omnibus.markPosted(asset, cause.childPosition());
    if (makesSeals) {
      balance += context.aftermath().withheld(child.link.neighbour(), asset);
      child.link.sendSettled(
          record.subject(child.code(), cause.childPosition()), proof.secret(), balance, other);
    } else {
      long seal = above.passedDown(record.kind(), asset.tree()).bits();
      child.link.sendSettled(
          asset.tree(), record.cutoffMillis(), direction, proof.secret(), balance, seal);
    }
    if (!gate.goesToParent(record)) {
      noteDecision(record, child.link);
    }
  }

  /** The depository only follows the cash root in a trade. */
  private void noteDecision(OpenRecord record, Link link) {
    if (!gate.isRoot() || record.kind() != Kind.TRADE) {
      link.noteDecision();
    } else if (record.asset().tree() == Tree.CASH) {
      link.noteTrade();
    }
  }

  /** A custodian or a bank needs none: its parent has seen all that it has. */
  boolean makesSeals() {
    return makesSeals;
  }

  void refund(OpenRecord record, Holder holder) {
    refunded.add(1);
    if (record.isPayment()) {
      noteReturn(record);
      book.release(holder.stake(record.leg()));
    }
  }

  private void noteCredit(OpenRecord record) {
    if (!gate.isRoot() && !gate.goesToParent(record)) {
      noteReturn(record);
    } else if (record.isOwn() || !context.recentCredits().isEmpty()) {
      Leg leg = record.leg();
      context
          .recentCredits()
          .credited(leg, record.isOwn(), book.unlockedTotal(leg.asset()), context.nowMillis());
    }
  }

  private void noteReturn(OpenRecord record) {
    if (record.isOwn()) {
      context.recentCredits().returned(record.asset(), context.nowMillis());
    }
  }

  private Cause cause(
      OpenRecord record,
      Holder holder,
      Cause.Proof proof,
      Seal above,
      Receipt.@Nullable Decision decision) {
    return new Cause(
        record.kind() == Kind.TRADE ? Cause.Kind.TRADE : Cause.Kind.TRANSFER,
        holder instanceof Holder.Owner owner ? owner.origin() : null,
        proof,
        gate.goesToParent(record) ? context.messagePosition() : 0,
        holder instanceof Child child ? child.link.sent() + 1 : 0,
        new Receipt(
            new Cutoff(record.cutoffMillis()),
            holder instanceof Holder.Owner owner && record.isPayment() && owner.isReallocated()
                ? new Via(owner.code())
                : record.via(),
            above,
            decision,
            /* returned= */ null,
            isFund ? record.scope() : null));
  }

  long settled() {
    return settled.get();
  }

  long refunded() {
    return refunded.get();
  }

  void write(ByteWriter out) {
    out.writeLong(settled.get()).writeLong(refunded.get());
  }

  void restore(ByteReader in) {
    settled.set(in.readLong());
    refunded.set(in.readLong());
  }
}
