package org.tidewater.ledger.match;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.relay.Descent;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;

/**
 * M. It matches the securities leg, and then only follows the cash root: it settles a trade on that
 * root's word and refunds it on its watermark, never on its own clock. A transfer it decides alone.
 */
public final class SecuritiesVenue implements Venue {
  private final Context context;
  private final Relay relay;
  private final Descent down;
  private final Bridge toCash;
  private final Matcher matcher;
  private final EarlyLocks early = new EarlyLocks();
  private long watermarkMillis;
  private long freshUntilMillis;

  public SecuritiesVenue(Context context, Relay relay, Bridge toCash) {
    this.context = context;
    this.relay = relay;
    this.down = relay.descent();
    this.toCash = toCash;
    this.matcher =
        new Matcher(
            context,
            relay,
            offer -> {
              if (isWanted(offer)) {
                toCash.send(new Message.Unwanted(offer.hash()));
              }
            });
  }

  /** A bidder has opened its own attempt, so the cash root need not hear of its EXPECT. */
  private static boolean isWanted(OpenRecord offer) {
    return offer.kind() == Kind.TRADE && !offer.tag().isPresent();
  }

  @Override
  public void fromRelay(MessageView message, OpenRecord record) {
    switch (message.type()) {
      case EXPECT -> expect(message, record);
      case LOCK -> lock(record, message.hash(), message.tag(), message.proof());
      // A trade is claimed on its cash leg only. Settling it here would deliver one leg.
      case CLAIM -> settle(Kind.TRANSFER, record, message.secret(), null);
      case DECLINE -> matcher.refund(record);
      default -> matcher.withdraw(record);
    }
  }

  private void expect(MessageView expect, OpenRecord offer) {
    // WANTED is never dropped, so buyers are turned away before it is due.
    if (offer.kind() == Kind.TRADE && toCash.isFull()) {
      down.gone(offer);
      return;
    }
    matcher.add(offer);
    offer.setTag(expect.tag());
    if (isWanted(offer)) {
      toCash.send(new Message.Wanted(expect.hash()));
    }
    EarlyLocks.Held waiting = early.take(expect.hash());
    if (waiting != null && !expect.tag().isPresent()) {
      // The bid that this lock answered has ended.
      down.refund(matcher.payment(waiting.attempt()));
    } else if (waiting != null) {
      lock(matcher.payment(waiting.attempt()), expect.hash(), waiting.tag(), waiting.proof());
    }
  }

  private void lock(OpenRecord payment, HashLock hash, Tag tag, Proof proof) {
    OpenRecord offer = matcher.offer(hash);
    if (offer != null
        && isCurrent(payment)
        && matcher.fits(offer, payment)
        && matcher.use(hash, payment.cutoffMillis())) {
      if (offer.kind() == Kind.TRADE) {
        toCash.send(
            new Message.Matched(
                payment.attempt(), offer.tag().xor(tag), down.memoOf(payment, offer)));
      }
      matcher.pair(offer, payment, proof);
    } else if (offer != null || !waitsForBuyer(payment, tag, proof)) {
      down.refund(payment);
    }
  }

  /**
   * A bidder's EXPECT may come by a longer or slower route than its bid and the seller's answer
   * took together, even where nothing queues. So the lock waits a hop's margin. To wait longer
   * behind a queue kept locks whose buyers had been withdrawn, and slowed recovery from a stall.
   */
  private boolean waitsForBuyer(OpenRecord lock, Tag tag, Proof proof) {
    long lagMillis = context.ladder().hopMillis() / 2;
    long graceMillis =
        context.ladder().graceMillis(context.nowMillis(), lock.deadline(), lagMillis);
    return graceMillis > 0
        && toCash.isRemote()
        && lock.kind() == Kind.TRADE
        && isCurrent(lock)
        && early.tryHold(lock.attempt(), tag, proof, context.nowMillis() + graceMillis);
  }

  private void settle(
      Kind kind, @Nullable OpenRecord match, Secret secret, Receipt.@Nullable Decision decision) {
    if (match != null && match.isMatched() && match.kind() == kind) {
      matcher.settle(match, secret, decision);
    }
  }

  /**
   * A trade's lock made while the watermark is stale could be held for as long as the outage lasts.
   * A transfer's ends by this ledger's own clock.
   */
  private boolean isCurrent(OpenRecord lock) {
    return decidingMillis() < lock.cutoffMillis()
        && (!toCash.isRemote()
            || lock.kind() == Kind.TRANSFER
            || context.nowMillis() <= freshUntilMillis);
  }

  private long decidingMillis() {
    return toCash.isRemote() ? watermarkMillis : context.nowMillis();
  }

  @Override
  public void fromOtherVenue(Message.Across message) {
    switch (message) {
      case Message.Decided decided ->
          settle(
              Kind.TRADE,
              matcher.match(decided.attempt()),
              decided.secret(),
              toCash.isRemote()
                  ? new Receipt.Decision(context.messagePosition(), decided.memo())
                  : null);
      case Message.Hold hold -> matcher.hold(hold.attempt());
      case Message.Release release -> matcher.refund(matcher.match(release.attempt()));
      case Message.Watermark watermark -> {
        watermarkMillis = Math.max(watermarkMillis, watermark.reached().epochMillis());
        freshUntilMillis = context.nowMillis() + context.ladder().staleWatermarkMillis();
        matcher.closeUpTo(watermarkMillis);
      }
      case Message.Wanted _, Message.Unwanted _, Message.Matched _ ->
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  /** Rule 11: whether the cash root may have settled something that is not booked here yet. */
  @Override
  public boolean awaitsDecision() {
    return matcher.openAttempts() > 0;
  }

  /** Whether a rebuilt cash root cannot yet say how a trade of this child, or of any, ended. */
  public boolean holdsMatchOf(@Nullable LedgerName child) {
    return matcher
        .heldRecords()
        .anyMatch(record -> child == null || relay.senderOf(record).equals(child));
  }

  @Override
  public void otherRootWentBack() {
    freshUntilMillis = 0;
    relay
        .records()
        .freeze()
        .oldestFirst(record -> record.atVenue() == OpenRecord.AtVenue.OFFERED && isWanted(record))
        .forEach(offer -> toCash.send(new Message.Wanted(offer.hash())));
  }

  @Override
  public VenueLookahead lookahead(int mostMessages) {
    return new VenueLookahead(matcher, null, mostMessages);
  }

  @Override
  public void runTimers() {
    for (Attempt due = early.pollDue(context.nowMillis());
        due != null;
        due = early.pollDue(context.nowMillis())) {
      down.refund(matcher.payment(due));
    }
    matcher.expireOffers();
    matcher.closeUpTo(decidingMillis());
  }

  @Override
  public long nextTimerMillis() {
    return Math.min(
        Math.min(matcher.nextExpiryMillis(Agenda.NEVER), early.nextMillis()),
        toCash.isRemote() ? Agenda.NEVER : matcher.nextCutoffMillis(Agenda.NEVER));
  }

  @Override
  public int openRecords() {
    return matcher.openRecords();
  }

  @Override
  public long heapBytes() {
    return matcher.used().heapBytes() + (long) Memory.RECORD_BYTES * early.size();
  }

  @Override
  public Frozen freeze(FrozenRecords records) {
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(watermarkMillis).writeLong(freshUntilMillis)),
        matcher.freeze(records),
        Frozen.copyOf(early::write));
  }

  @Override
  public void restore(ByteReader in) {
    watermarkMillis = in.readLong();
    freshUntilMillis = in.readLong();
    matcher.restore(in);
    early.restore(in);
  }

  @Override
  public List<Section> marks() {
    return List.of(matcher.holds(), early.tags());
  }

  @Override
  public Stream<Attempt> usedAttempts() {
    return matcher.used().all();
  }
}
