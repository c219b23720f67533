package org.tidewater.ledger.match;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.RecordDates;
import org.tidewater.ledger.match.Decisions.Decision;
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
  /** With more records than this, finding the very first timer costs more than waking early. */
  private static final int CROWD = 1_024;

  private final Context context;
  private final Relay relay;
  private final Descent down;
  private final Bridge toCash;
  private final Matcher matcher;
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
    return isWanted(offer.kind(), offer.tag());
  }

  private static boolean isWanted(Kind kind, Tag tag) {
    return kind == Kind.TRADE && !tag.isPresent();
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
    Tag tag = expect.tag();
    offer.setTag(tag);
    if (isWanted(offer.kind(), tag)) {
      toCash.send(new Message.Wanted(expect.hash()));
    }
    OpenRecord early = matcher.waitingBeside(offer);
    if (early != null) {
      Decision marks = matcher.stopWaiting(early);
      if (tag.isPresent()) {
        lock(early, expect.hash(), marks.tag(), marks.proof());
      } else {
        // The bid that this lock answered has ended.
        down.refund(early);
      }
    }
  }

  private void lock(OpenRecord payment, HashLock hash, Tag tag, Proof proof) {
    OpenRecord offer = matcher.offerFor(payment);
    if (offer != null
        && isCurrent(payment)
        && matcher.fits(offer, payment)
        && matcher.use(hash, payment.cutoffMillis())) {
      if (offer.kind() == Kind.TRADE) {
        toCash.sendMatched(payment, offer.tag().xor(tag), down.memoOf(payment, offer));
      }
      matcher.pair(offer, payment, proof);
    } else if (offer == null) {
      waitForBuyer(payment, tag, proof);
    } else {
      down.refund(payment);
    }
  }

  /**
   * A bidder's EXPECT may come by a longer or slower route than its bid and the seller's answer
   * took together, even where nothing queues. So the lock waits a hop's margin. To wait longer
   * behind a queue kept locks whose buyers had been withdrawn, and slowed recovery from a stall.
   */
  private void waitForBuyer(OpenRecord lock, Tag tag, Proof proof) {
    long lagMillis = context.ladder().hopMillis() / 2;
    long graceMillis =
        context.ladder().graceMillis(context.nowMillis(), lock.deadline(), lagMillis);
    if (graceMillis > 0
        && toCash.isRemote()
        && lock.kind() == Kind.TRADE
        && isCurrent(lock)
        && matcher.waitingBeside(lock) == null) {
      matcher.keepWaiting(lock, Stage.WAITING, tag, proof, context.nowMillis() + graceMillis);
    } else {
      down.refund(lock);
    }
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
    RecordDates dates = context.recordDates();
    return decidingMillis() < lock.cutoffMillis()
        && (!dates.hasAny() || dates.admits(lock.asset(), lock.cutoffMillis()))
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
        if (!context.awaitsParent()) {
          context.recordDates().closedUpTo(watermarkMillis);
        }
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
  public VenueLookahead lookahead(HoldingLookahead holdings, int mostMessages) {
    return new VenueLookahead(
        context.recentCredits(), relay, matcher, null, holdings, mostMessages);
  }

  @Override
  public void runTimers() {
    matcher.endWaits();
    matcher.expireOffers();
    matcher.closeUpTo(decidingMillis());
  }

  @Override
  public long nextTimerMillis() {
    long latestMillis =
        matcher.openRecords() > CROWD
            ? context.nowMillis() + context.ladder().staleWatermarkMillis()
            : Agenda.NEVER;
    long expiryMillis = matcher.nextExpiryMillis(latestMillis);
    return toCash.isRemote() ? expiryMillis : matcher.nextCutoffMillis(expiryMillis);
  }

  @Override
  public int openRecords() {
    return matcher.openRecords();
  }

  @Override
  public long heapBytes() {
    return matcher.heapBytes();
  }

  @Override
  public Frozen freeze(FrozenRecords records) {
    Decisions marks = matcher.decisions().freeze();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(watermarkMillis).writeLong(freshUntilMillis)),
        matcher.freeze(records),
        out ->
            out.writeList(
                records.oldestFirst(Matcher::isWaiting),
                (lock, _) -> {
                  lock.attempt().write(out.writeLong(marks.at(lock).refundMillis()));
                  marks.at(lock).proof().write(out);
                }));
  }

  @Override
  public void restore(ByteReader in) {
    watermarkMillis = in.readLong();
    freshUntilMillis = in.readLong();
    matcher.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      long refundMillis = in.readLong();
      OpenRecord lock = matcher.payment(Attempt.read(in));
      matcher.keepWaiting(lock, Stage.WAITING, Tag.NONE, Proof.read(in), refundMillis);
    }
  }

  @Override
  public List<Section> marks() {
    return List.of(matcher.holds(), new Section("early-tags", this::freezeTags, this::restoreTags));
  }

  /** Of the locks that wait. Version 4 had none, so they are stored apart. */
  private Frozen freezeTags() {
    Decisions marks = matcher.decisions().freeze();
    FrozenRecords records = relay.records().freeze();
    return out ->
        records.oldestFirst(Matcher::isWaiting).forEach(lock -> marks.at(lock).tag().write(out));
  }

  private void restoreTags(ByteReader in) {
    for (OpenRecord lock : relay.records().freeze().oldestFirst(Matcher::isWaiting)) {
      matcher.decisions().at(lock).restoreTag(Tag.read(in));
    }
  }

  @Override
  public Stream<Attempt> usedAttempts() {
    return matcher.used().all();
  }
}
