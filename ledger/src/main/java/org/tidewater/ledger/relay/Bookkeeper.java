package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** Books the outcomes of one tree's locks. */
final class Bookkeeper {
  private final Context context;
  private final Book book;
  private final Gate gate;
  private long settled;
  private long refunded;

  Bookkeeper(Context context, Book book, Gate gate) {
    this.context = context;
    this.book = book;
    this.gate = gate;
  }

  /**
   * Returns the SETTLED for the holder, which must be the next message that it is sent.
   *
   * @param other the code of whoever is on the lock's other side
   */
  Message.Settled settle(
      Message.Settled posting,
      OpenRecord record,
      Holder holder,
      int other,
      Receipt.@Nullable Decision decision) {
    settled++;
    Leg leg = record.leg();
    ResolvedLeg stake = holder.stake(leg);
    Cause cause = cause(posting, record, holder, decision);
    if (posting.direction() == Direction.OUT) {
      book.debitLocked(stake, cause);
    } else {
      noteCredit(record, leg);
      book.credit(stake, cause);
    }
    if (!(holder instanceof Child child)) {
      return posting;
    }
    child.omnibus.markPosted(leg.asset(), cause.childPosition());
    Amount balance = new Amount(child.omnibus.balance(leg.asset()));
    return new Message.Settled(
        posting.tree(),
        posting.attempt(),
        posting.direction(),
        posting.secret(),
        balance,
        seal(record, holder, cause.childPosition(), other));
  }

  /** A custodian or a bank needs none: its parent has seen all that it has. */
  Seal seal(OpenRecord lock, Holder holder, long position, int other) {
    if (context.config().role().isHub() || lock.isOwn()) {
      return Seal.NONE;
    }
    var subject =
        new Seals.Subject(
            holder.code(), position, lock.attempt(), lock.kind(), lock.direction(), lock.leg());
    return context.seals().seal(subject, other);
  }

  void refund(OpenRecord record, Holder holder) {
    refunded++;
    if (record.isPayment()) {
      noteReturn(record);
      book.release(holder.stake(record.leg()));
    }
  }

  private void noteCredit(OpenRecord record, Leg leg) {
    if (!gate.isRoot() && !gate.goesToParent(record.scope())) {
      noteReturn(record);
    } else if (record.isOwn() || !context.recentCredits().isEmpty()) {
      context
          .recentCredits()
          .credited(leg, record.isOwn(), book.unlockedTotal(leg.asset()), context.nowMillis());
    }
  }

  private void noteReturn(OpenRecord record) {
    if (record.isOwn()) {
      context.recentCredits().returned(record.asset());
    }
  }

  private Cause cause(
      Message.Settled posting,
      OpenRecord record,
      Holder holder,
      Receipt.@Nullable Decision decision) {
    return new Cause(
        record.kind() == Kind.TRADE ? Cause.Kind.TRADE : Cause.Kind.TRANSFER,
        holder instanceof Holder.Owner owner ? owner.origin() : null,
        new Cause.Proof(posting.attempt().hash(), posting.secret()),
        gate.goesToParent(record.scope()) ? context.messagePosition() : 0,
        holder instanceof Child child ? child.link.sent() + 1 : 0,
        new Receipt(posting.attempt().cutoff(), record.via(), posting.seal(), decision, false));
  }

  long settled() {
    return settled;
  }

  long refunded() {
    return refunded;
  }

  void write(ByteWriter out) {
    out.writeLong(settled).writeLong(refunded);
  }

  void restore(ByteReader in) {
    settled = in.readLong();
    refunded = in.readLong();
  }
}
