package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.seal.HolderCode;
import org.tidewater.ledger.seal.Seals;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;

/**
 * The way down a relay: it changes and ends records on the word from above, and tells their
 * holders.
 */
public final class Descent {
  private final Context context;
  private final Tree tree;
  private final Book book;
  private final Gate gate;
  private final Records records;
  private final Holders holders;
  private final Allowances allowances;
  private final Bookkeeper bookkeeper;
  private final Ascent ascent;

  Descent(
      Context context,
      Tree tree,
      Book book,
      Gate gate,
      Records records,
      Holders holders,
      Allowances allowances,
      Bookkeeper bookkeeper,
      Ascent ascent) {
    this.context = context;
    this.tree = tree;
    this.book = book;
    this.gate = gate;
    this.records = records;
    this.holders = holders;
    this.allowances = allowances;
    this.bookkeeper = bookkeeper;
    this.ascent = ascent;
  }

  void fromParent(Link sender, MessageView message) {
    OpenRecord record = records.namedBy(message);
    if (!sender.equals(gate.parent())
        || record == null
        || !gate.goesToParent(record)
        || (message.type() == MessageView.Type.READY && record.kind() != Kind.TRADE)) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    switch (message.type()) {
      case READY -> ready(record, message.attempt());
      case LOCKED -> {
        record.setSeal(message.seal());
        lockIn(record, message.cutoffMillis(), message.proof(), HolderCode.ABOVE);
      }
      case SETTLED -> settleFromAbove(record, message);
      case REFUNDED -> refund(record);
      default -> gone(record);
    }
  }

  /** On the word of the parent or of this ledger's venue, as are the next two. */
  public void ready(OpenRecord expect, Attempt attempt) {
    if (expect.isWithdrawing()) {
      ascent.withdraw(expect);
    } else {
      holders.tell(holders.of(expect), new Message.Ready(attempt));
    }
  }

  public void gone(OpenRecord expect) {
    Holder holder = holders.of(expect);
    records.remove(expect);
    holders.tell(holder, new Message.Gone(tree, expect.hash()));
    allowances.changed(holder);
  }

  public void refund(OpenRecord lock) {
    Holder holder = holders.of(lock);
    records.remove(lock);
    holders.tell(holder, new Message.Refunded(tree, lock.attempt(), lock.direction()));
    bookkeeper.refund(lock, holder);
  }

  /** The venue has matched an EXPECT. */
  public void match(OpenRecord expect, OpenRecord payment, Proof proof) {
    lockIn(expect, payment.cutoffMillis(), proof, holders.codeOf(payment));
  }

  private void lockIn(OpenRecord expect, long cutoffMillis, Proof proof, int payer) {
    Holder holder = holders.of(expect);
    records.lockIn(expect, cutoffMillis);
    ascent.stopIfFull(holder);
    if (holder instanceof Child child) {
      // A seal goes one hop, and only the ledger that matched the lock makes one.
      if (payer != HolderCode.ABOVE && bookkeeper.makesSeals()) {
        child.link.sendLocked(expect.subject(child.code(), Seals.OF_LOCKED), proof, payer);
      } else {
        child.link.sendLocked(tree, expect.hash(), cutoffMillis, proof);
      }
    } else {
      holders.tell(holder, new Message.Locked(tree, expect.attempt(), proof));
    }
    allowances.changed(holder);
  }

  /** Rule 12. */
  private void settleFromAbove(OpenRecord lock, MessageView posting) {
    Asset asset = lock.asset();
    long total = book.total(asset) + (lock.isPayment() ? -lock.units() : lock.units());
    if (total < 0 && !lock.isPayment()) { // It has overflowed.
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
      return;
    }
    settle(
        lock,
        new Cause.Proof(posting.hash(), posting.secret()),
        posting.seal(),
        HolderCode.ABOVE,
        null);
    if (posting.balance() != total - context.aftermath().unbooked(asset)
        && !(Vouchers.isOne(asset) && context.recordDates().mayDiffer(asset))) {
      context.raise(Alarm.OMNIBUS_MISMATCH);
    }
  }

  /** The venue settles a match. The payer first, so that no total is ever above what was issued. */
  public void settle(
      OpenRecord match, OpenRecord payment, Secret secret, Receipt.@Nullable Decision decision) {
    Cause.Proof proof = new Cause.Proof(match.hash(), secret);
    int payer = holders.codeOf(payment);
    settle(payment, proof, Seal.NONE, holders.codeOf(match), decision);
    settle(match, proof, Seal.NONE, payer, null);
  }

  private void settle(
      OpenRecord lock,
      Cause.Proof proof,
      Seal above,
      int other,
      Receipt.@Nullable Decision decision) {
    Holder holder = holders.of(lock);
    records.remove(lock);
    bookkeeper.settle(lock, holder, proof, above, other, decision);
    if (lock.isOwn()) {
      Attempt attempt = new Attempt(proof.hash(), new Cutoff(lock.cutoffMillis()));
      holders.tell(
          holder,
          new Message.Settled(tree, attempt, lock.direction(), proof.secret(), Amount.ZERO));
    }
  }

  /** What a root leaves with the other, about the attempt that pays this receiver. */
  public Seals.Match memoOf(OpenRecord payment, OpenRecord receiver) {
    return new Seals.Match(
        receiver.packedAsset(),
        receiver.units(),
        holders.codeOf(payment),
        holders.codeOf(receiver));
  }
}
