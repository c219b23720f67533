package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.HoldingLookahead;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.match.Decisions.Decision;
import org.tidewater.ledger.relay.Descent;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.OpenRecord.AtVenue;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageView;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;

/** C. It opens each attempt, and its log decides, once, whether that attempt settles. */
public final class CashVenue implements Venue {
  /** How many cut-offs one hash may use up at the same deadline. */
  private static final int MAX_SIBLING_CUTOFFS = 200;

  private static final int WANTED_BYTES = 64;

  private final Context context;
  private final Relay relay;
  private final Descent down;
  private final Bridge toSecurities;
  private final LongSupplier lagBelowMillis;
  private final Matcher matcher;
  private final Hashes wanted;
  private final Decisions decisions;
  private final Admission admission;
  private long nextWatermarkMillis;

  public CashVenue(Context context, Relay relay, Bridge toSecurities, LongSupplier lagBelowMillis) {
    this.lagBelowMillis = lagBelowMillis;
    this.context = context;
    this.relay = relay;
    this.down = relay.descent();
    this.toSecurities = toSecurities;
    this.wanted = new Hashes(context.salt());
    this.admission = new Admission(context, relay);
    this.matcher = new Matcher(context, relay, new Endings());
    this.decisions = matcher.decisions();
    this.nextWatermarkMillis = toSecurities.isRemote() ? 0 : Timers.NEVER;
  }

  private final class Endings implements Matcher.Listener {
    @Override
    public void offerEnded(OpenRecord record) {
      admission.offerEnded(record);
    }

    @Override
    public void attemptEnded(OpenRecord record) {
      admission.attemptEnded(record);
    }
  }

  @Override
  public void fromRelay(MessageView message, OpenRecord record) {
    switch (message.type()) {
      case EXPECT -> expect(message.hash(), record);
      case LOCK -> lock(message, record);
      case CLAIM -> claim(record, message.secret());
      case DECLINE -> decline(record);
      default -> matcher.withdraw(record);
    }
    openAttempts();
  }

  @Override
  public void fromOtherVenue(Message.Across message) {
    switch (message) {
      case Message.Wanted buyer -> {
        wanted.add(buyer.hash());
        bothPresent(matcher.offer(buyer.hash()));
      }
      case Message.Unwanted buyer -> {
        wanted.remove(buyer.hash());
        OpenRecord offer = admission.hasQueue() ? matcher.offer(buyer.hash()) : null;
        if (offer != null) {
          admission.offerEnded(offer);
        }
      }
      case Message.Matched shares -> vouch(shares);
      case Message.Decided _, Message.Watermark _, Message.Hold _, Message.Release _ ->
          context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
    openAttempts();
  }

  private void expect(HashLock hash, OpenRecord offer) {
    matcher.add(offer);
    OpenRecord bid = matcher.waitingBeside(offer);
    if (bid != null && decisions.at(bid).stage() == Stage.WAITING && takesBid(offer, bid)) {
      Decision marks = matcher.stopWaiting(bid);
      offerBid(offer, bid, marks.tag(), marks.proof(), marks.refundMillis());
    }
    if (offer.atVenue() == AtVenue.OFFERED && wanted.contains(hash)) {
      bothPresent(offer);
    }
  }

  private void lock(MessageView lock, OpenRecord payment) {
    OpenRecord seller = relay.records().receiverOf(payment);
    if (lock.tag().isPresent()) {
      bid(lock, payment, seller);
    } else if (seller != null && accepts(seller, payment)) {
      matcher.pair(seller, payment, lock.proof());
    } else {
      down.refund(payment);
    }
  }

  /**
   * A bid waits a moment for its seller, whose EXPECT may have further to come. However it fails
   * within that moment, it is refunded at the end of it, so that the buyer cannot tell a seller who
   * was away from one who was short.
   */
  private void bid(MessageView bid, OpenRecord payment, @Nullable OpenRecord seller) {
    long nowMillis = context.nowMillis();
    long cutoffMillis = bid.cutoffMillis();
    if (cutoffMillis > context.ladder().cutoff(nowMillis, bid.deadline()).epochMillis()
        || matcher.waitingBeside(payment) != null
        || (seller != null && bidTakenBy(seller) != null)
        || !matcher.use(bid.hash(), cutoffMillis)) {
      down.refund(payment);
      return;
    }
    long refundMillis = Math.min(nowMillis + waitMillis(bid.deadline()), cutoffMillis);
    if (seller != null && takesBid(seller, payment)) {
      offerBid(seller, payment, bid.tag(), bid.proof(), refundMillis);
    } else {
      matcher.keepWaiting(payment, Stage.WAITING, bid.tag(), bid.proof(), refundMillis);
    }
  }

  /** A seller's EXPECT may be queueing behind a busier link than the bid took. */
  private long waitMillis(Deadline deadline) {
    return context.ladder().bidWaitMillis()
        + context.ladder().graceMillis(context.nowMillis(), deadline, lagBelowMillis.getAsLong());
  }

  /** Rule 15: an EXPECT that READY has bound belongs to that attempt. */
  private boolean takesBid(OpenRecord offer, OpenRecord payment) {
    return offer.atVenue() == AtVenue.OFFERED && matcher.fits(offer, payment) && mayOpen(offer);
  }

  private void offerBid(
      OpenRecord offer, OpenRecord payment, Tag tag, Proof proof, long refundMillis) {
    var _ = decisions.begin(offer, Stage.TAKEN, tag, proof, refundMillis);
    admission.opening(offer, attemptsCounted());
    matcher.pair(offer, payment, proof);
  }

  private @Nullable Decision bidTakenBy(OpenRecord seller) {
    Decision decision = decisions.of(seller);
    return decision != null && decision.tag().isPresent() ? decision : null;
  }

  private void bothPresent(@Nullable OpenRecord offer) {
    if (offer != null && offer.kind() == Kind.TRADE && offer.atVenue() == AtVenue.OFFERED) {
      if (mayOpen(offer)) {
        open(offer);
      } else {
        admission.enqueue(offer);
      }
    }
  }

  private void openAttempts() {
    while (admission.hasQueue() && !isHeldUp()) {
      OpenRecord offer = admission.next(attemptsCounted());
      if (offer == null) {
        return;
      }
      if (admission.hasQueue() && isTooShort(offer)) {
        matcher.withdraw(offer);
      } else {
        open(offer);
      }
    }
  }

  /**
   * At a crowded root such an attempt would lock both legs only to refund them, in a place that
   * another could use. Its seller asks again, and is served if there is room by then.
   */
  private boolean isTooShort(OpenRecord offer) {
    long nowMillis = context.nowMillis();
    long leftMillis =
        context.ladder().cutoff(nowMillis, offer.deadline()).epochMillis() - nowMillis;
    return leftMillis < context.ladder().longestAttemptMillis() / 2;
  }

  /** Whoever is queueing has no room, so a trade that has some passes nobody of its own lane. */
  private boolean mayOpen(OpenRecord offer) {
    return !isHeldUp() && admission.hasRoom(offer, attemptsCounted());
  }

  private boolean isHeldUp() {
    return toSecurities.isCongested() || context.awaitsParent();
  }

  /** The limit is the root's: an institution's own venue has none. */
  private int attemptsCounted() {
    return toSecurities.isRemote() ? matcher.openAttempts() : Integer.MIN_VALUE;
  }

  /** Near its deadline a trade's attempts would share one T, so each takes 1 ms less. */
  private void open(OpenRecord offer) {
    long latestMillis =
        context.ladder().cutoff(context.nowMillis(), offer.deadline()).epochMillis();
    long earliestMillis = Math.max(context.nowMillis(), latestMillis - MAX_SIBLING_CUTOFFS);
    for (long millis = latestMillis; matcher.isLive(offer) && millis > earliestMillis; millis--) {
      Attempt attempt = new Attempt(offer.hash(), new Cutoff(millis));
      if (matcher.use(attempt.hash(), millis)) {
        admission.opening(offer, attemptsCounted());
        matcher.bind(offer, attempt.cutoff());
        var _ = decisions.begin(offer, Stage.TAKEN, Tag.NONE, Proof.NONE, millis);
        down.ready(offer, attempt);
        return;
      }
    }
    matcher.withdraw(offer);
  }

  /** A trade's lock needs the T that READY bound, and a transfer's needs an unused one. */
  private boolean accepts(OpenRecord offer, OpenRecord payment) {
    if (context.nowMillis() >= payment.cutoffMillis() || !matcher.fits(offer, payment)) {
      return false;
    }
    return offer.kind() == Kind.TRADE
        ? offer.atVenue() == AtVenue.BOUND && offer.cutoffMillis() == payment.cutoffMillis()
        : offer.atVenue() == AtVenue.OFFERED && matcher.use(offer.hash(), payment.cutoffMillis());
  }

  private void decline(OpenRecord match) {
    Decision bid = bidTakenBy(match);
    if (bid != null) {
      matcher.keepWaiting(
          match.payment(), Stage.DECLINED, bid.tag(), Proof.NONE, bid.refundMillis());
      matcher.refundReceiver(match);
      matcher.endWaits();
    } else {
      matcher.refund(match);
    }
  }

  /**
   * Rule 13: a trade also needs MATCHED. A bidder has not seen the shares locked, and whoever has
   * may lose its books. With the memo, this root can give the lock back to the other.
   */
  private void claim(OpenRecord match, Secret secret) {
    Decision decision = decisions.of(match);
    if (match.kind() == Kind.TRANSFER) {
      matcher.settle(match, secret, null);
    } else if (decision == null) {
      // An earlier release left it open after READY, and sent no MATCHED.
      decide(match, secret, Memo.NONE);
    } else if (decision.stage() == Stage.VOUCHED) {
      decide(match, secret, decision.memo());
    } else {
      decision.claimed(secret);
    }
  }

  /** Rule 14: only the tag shows that the shares go from its seller to the bidder. */
  private void vouch(Message.Matched shares) {
    OpenRecord seller = relay.records().receiver(shares.attempt().hash());
    if (seller == null || seller.cutoffMillis() != shares.attempt().cutoff().epochMillis()) {
      return;
    }
    Decision decision = decisions.of(seller);
    if (decision == null || !decision.goesWith(shares.tag())) {
      return;
    }
    if (decision.stage() == Stage.CLAIMED) {
      decide(seller, decision.secret(), shares.memo());
    } else if (decision.stage() == Stage.TAKEN) {
      decision.vouched(shares.memo());
    }
  }

  /** Timers run before each command, so a match that is still here is before its T. */
  private void decide(OpenRecord match, Secret secret, Memo shares) {
    OpenRecord payment = match.payment();
    toSecurities.sendDecided(match, secret, down.memoOf(payment, match));
    matcher.settle(
        match,
        payment,
        secret,
        toSecurities instanceof Bridge.Remote roots
            ? new Receipt.Decision(roots.link().sent(), shares)
            : null);
  }

  @Override
  public VenueLookahead lookahead(HoldingLookahead holdings, int mostMessages) {
    return new VenueLookahead(
        context.recentCredits(), relay, matcher, wanted, holdings, mostMessages);
  }

  @Override
  public void runTimers() {
    long nowMillis = context.nowMillis();
    int openBefore = matcher.openAttempts();
    matcher.endWaits();
    matcher.closeUpTo(nowMillis);
    matcher.expireOffers();
    admission.runTimers();
    admission.lapsed(openBefore - matcher.openAttempts());
    if (nowMillis >= nextWatermarkMillis) {
      nextWatermarkMillis = nowMillis + context.ladder().watermarkMillis();
      // A link that is not moving would only collect them.
      if (!toSecurities.isCongested()) {
        toSecurities.send(new Message.Watermark(new Cutoff(nowMillis)));
      }
    }
    openAttempts();
  }

  @Override
  public long nextTimerMillis() {
    return matcher.nextCutoffMillis(matcher.nextExpiryMillis(nextWatermarkMillis));
  }

  @Override
  public boolean awaitsDecision() {
    return matcher.openAttempts() > 0;
  }

  @Override
  public void otherRootWentBack() {
    wanted.clear();
  }

  public Health.Attempts attempts() {
    return admission.tally();
  }

  @Override
  public int openRecords() {
    return matcher.openRecords() + wanted.size() + matcher.waitingLocks();
  }

  @Override
  public long heapBytes() {
    return matcher.heapBytes()
        + (long) WANTED_BYTES * wanted.size()
        + (long) Memory.RECORD_BYTES * admission.entries();
  }

  @Override
  public Frozen freeze(FrozenRecords records) {
    Decisions frozen = decisions.freeze();
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(nextWatermarkMillis)),
        wanted.freeze(),
        admission.freeze(records),
        matcher.freeze(records),
        out ->
            out.writeList(
                Stream.of(records.oldestFirst(Matcher::isWaiting), Decisions.sellers(records))
                    .flatMap(List::stream)
                    .map(frozen::stored)
                    .toList(),
                StoredTrade::write));
  }

  @Override
  public void restore(ByteReader in) {
    nextWatermarkMillis = in.readLong();
    wanted.restore(in);
    admission.restore(in);
    matcher.restore(in);
    for (StoredTrade trade : in.readList(StoredTrade::read)) {
      if (trade.stage().hasSeller()) {
        decisions.restore(requireNonNull(relay.records().receiver(trade.attempt().hash())), trade);
      } else {
        Proof proof = new Proof(trade.kept().word0());
        OpenRecord bid = matcher.payment(trade.attempt());
        matcher.keepWaiting(bid, trade.stage(), trade.tag(), proof, trade.refundMillis());
      }
    }
  }

  @Override
  public List<Section> marks() {
    return List.of(decisions.proofs(() -> relay.records().freeze()));
  }

  @Override
  public Stream<Attempt> usedAttempts() {
    return matcher.used().all();
  }
}
