package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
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
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Memo;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/** C. It opens each attempt, and its log decides, once, whether that attempt settles. */
public final class CashVenue implements Venue {
  /** How many cut-offs one hash may use up at the same deadline. */
  private static final int MAX_SIBLING_CUTOFFS = 200;

  private static final int WANTED_BYTES = 64;

  private final Context context;
  private final Relay relay;
  private final Bridge toSecurities;
  private final LongSupplier lagBelowMillis;
  private final Matcher matcher;
  private Hashes wanted;
  private final Bids bids;

  /** The attempts that began with READY, and have had their claim or their MATCHED. */
  private final Bids readied;

  private final Admission admission;
  private long nextWatermarkMillis;

  public CashVenue(Context context, Relay relay, Bridge toSecurities, LongSupplier lagBelowMillis) {
    this.lagBelowMillis = lagBelowMillis;
    this.context = context;
    this.relay = relay;
    this.toSecurities = toSecurities;
    this.bids = new Bids(context.salt());
    this.readied = new Bids(context.salt());
    this.wanted = new Hashes(context.salt());
    this.admission = new Admission(context, relay);
    this.matcher = new Matcher(context, Tree.CASH, relay, admission);
    this.nextWatermarkMillis = toSecurities.isRemote() ? 0 : Timers.NEVER;
  }

  @Override
  public void fromRelay(Message.Up message) {
    switch (message) {
      case Message.Expect expect -> expect(expect);
      case Message.Withdraw withdraw -> matcher.withdraw(matcher.offer(withdraw.hash()));
      case Message.Lock lock when lock.tag().isPresent() -> bid(lock);
      case Message.Lock lock -> matcher.answer(lock, offerThatAccepts(lock));
      case Message.Decline decline -> decline(decline.attempt());
      case Message.Claim claim -> claim(claim);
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

  private void expect(Message.Expect expect) {
    OpenRecord offer = matcher.add(expect.hash());
    Bid bid = bids.find(expect.hash());
    if (bid != null
        && bid.stage() == Bid.Stage.WAITING
        && requireNonNull(relay.records().lock(bid.attempt(), Direction.OUT))
            .hasTerms(expect.terms())) {
      offerBid(bid, offer);
    }
    if (offer.atVenue() == AtVenue.OFFERED && wanted.contains(expect.hash())) {
      bothPresent(offer);
    }
  }

  /**
   * A bid waits a moment for its seller, whose EXPECT may have further to come. However it fails
   * within that moment, it is refunded at the end of it, so that the buyer cannot tell a seller who
   * was away from one who was short.
   */
  private void bid(Message.Lock lock) {
    Attempt attempt = lock.attempt();
    long nowMillis = context.nowMillis();
    long cutoffMillis = attempt.cutoff().epochMillis();
    if (cutoffMillis > context.ladder().cutoff(nowMillis, lock.terms().deadline()).epochMillis()
        || bids.find(attempt.hash()) != null
        || !matcher.use(attempt)) {
      matcher.refundPayer(attempt);
      return;
    }
    long refundMillis = Math.min(nowMillis + waitMillis(lock), cutoffMillis);
    Bid bid = bids.add(attempt, lock.tag(), refundMillis);
    bid.setProof(lock.proof());
    offerBid(bid, matcher.offerFor(lock));
  }

  /** A seller's EXPECT may be queueing behind a busier link than the bid took. */
  private long waitMillis(Message.Lock bid) {
    return context.ladder().bidWaitMillis()
        + context
            .ladder()
            .graceMillis(context.nowMillis(), bid.terms().deadline(), lagBelowMillis.getAsLong());
  }

  /** Rule 15: an EXPECT that READY has bound belongs to that attempt. */
  private void offerBid(Bid bid, @Nullable OpenRecord offer) {
    if (offer != null && offer.atVenue() == AtVenue.OFFERED && mayOpen(offer)) {
      bids.move(bid, Bid.Stage.TAKEN);
      admission.opening(offer, attemptsCounted());
      matcher.pair(bid.attempt(), bid.proof(), offer);
    }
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
    while (admission.hasQueue() && !toSecurities.isCongested()) {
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
    return !toSecurities.isCongested() && admission.hasRoom(offer, attemptsCounted());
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
      if (matcher.use(attempt)) {
        admission.opening(offer, attemptsCounted());
        matcher.bind(offer, attempt.cutoff());
        relay.fromVenue(new Message.Ready(attempt), offer);
        return;
      }
    }
    matcher.withdraw(offer);
  }

  /** A trade's lock needs the T that READY bound, and a transfer's needs an unused one. */
  private @Nullable OpenRecord offerThatAccepts(Message.Lock lock) {
    OpenRecord offer = matcher.offerFor(lock);
    Cutoff cutoff = lock.attempt().cutoff();
    if (offer == null || cutoff.hasPassed(context.nowMillis())) {
      return null;
    }
    boolean accepts =
        offer.kind() == Kind.TRADE
            ? offer.atVenue() == AtVenue.BOUND && offer.cutoffMillis() == cutoff.epochMillis()
            : matcher.use(lock.attempt());
    return accepts ? offer : null;
  }

  private void decline(Attempt attempt) {
    OpenRecord match = matcher.match(attempt);
    Bid bid = bids.find(attempt);
    if (match != null && bid != null) {
      matcher.refundReceiver(match);
      bids.move(bid, Bid.Stage.DECLINED);
      endBids();
    } else {
      matcher.refund(match);
    }
  }

  /**
   * Rule 13: a trade also needs MATCHED. A bidder has not seen the shares locked, and whoever has
   * may lose its books. With the memo, this root can give the lock back to the other.
   */
  private void claim(Message.Claim claim) {
    Attempt attempt = claim.attempt();
    OpenRecord match = matcher.match(attempt);
    if (match == null) {
      return;
    }
    if (match.kind() == Kind.TRANSFER) {
      matcher.settle(match, claim.secret(), null);
      return;
    }
    Bid bid = bids.find(attempt);
    Bid trade = bid != null ? bid : readied(attempt);
    if (trade.stage() == Bid.Stage.VOUCHED) {
      decide(trade, claim.secret(), trade.memo());
    } else if (trade.stage() == Bid.Stage.TAKEN) {
      trade.setSecret(claim.secret());
      trade.become(Bid.Stage.CLAIMED);
    }
  }

  /** Rule 14: only the tag shows that the shares go to the bidder. */
  private void vouch(Message.Matched shares) {
    Bid trade = bids.find(shares.attempt());
    if (trade == null ? !isReadied(shares.attempt()) : !trade.tag().equals(shares.tag())) {
      return;
    }
    trade = trade != null ? trade : readied(shares.attempt());
    if (trade.stage() == Bid.Stage.CLAIMED) {
      decide(trade, trade.secret(), shares.memo());
    } else if (trade.stage() == Bid.Stage.TAKEN) {
      trade.setMemo(shares.memo());
      trade.become(Bid.Stage.VOUCHED);
    }
  }

  private boolean isReadied(Attempt attempt) {
    OpenRecord seller = relay.records().receiver(attempt.hash());
    return seller != null
        && seller.kind() == Kind.TRADE
        && seller.cutoffMillis() == attempt.cutoff().epochMillis();
  }

  private Bid readied(Attempt attempt) {
    Bid kept = readied.find(attempt.hash());
    if (kept != null && kept.cutoffMillis() == attempt.cutoff().epochMillis()) {
      return kept;
    }
    if (kept != null) {
      readied.remove(kept);
    }
    Bid trade = readied.add(attempt, Tag.NONE, attempt.cutoff().epochMillis());
    // An earlier release sent no MATCHED for the attempts that it left open.
    long lastOldMillis = context.migratedMillis() + context.ladder().longestAttemptMillis();
    trade.become(attempt.cutoff().hasPassed(lastOldMillis) ? Bid.Stage.VOUCHED : Bid.Stage.TAKEN);
    return trade;
  }

  /** Timers run before each command, so a match that is still here is before its T. */
  private void decide(Bid trade, Secret secret, Memo shares) {
    Attempt attempt = trade.attempt();
    OpenRecord match = matcher.match(attempt);
    if (match == null) {
      return;
    }
    (trade.tag().isPresent() ? bids : readied).remove(trade);
    toSecurities.send(new Message.Decided(attempt, secret, relay.memoOf(attempt, match)));
    matcher.settle(
        match,
        secret,
        toSecurities instanceof Bridge.Remote roots
            ? new Receipt.Decision(roots.link().sent(), shares)
            : null);
  }

  private void endBids() {
    long nowMillis = context.nowMillis();
    for (Bid bid = bids.pollDue(nowMillis); bid != null; bid = bids.pollDue(nowMillis)) {
      if (bid.hasSeller()) {
        matcher.refund(matcher.match(bid.attempt()));
      } else {
        matcher.refundPayer(bid.attempt());
      }
      bids.remove(bid);
    }
  }

  @Override
  public VenueLookahead lookahead(int mostMessages) {
    return new VenueLookahead(context.salt(), matcher.used(), bids, mostMessages);
  }

  @Override
  public void runTimers() {
    long nowMillis = context.nowMillis();
    int openBefore = matcher.openAttempts();
    endBids();
    matcher.closeUpTo(nowMillis);
    matcher.expireOffers();
    for (Bid old = readied.pollDue(nowMillis); old != null; old = readied.pollDue(nowMillis)) {
      readied.remove(old);
    }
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
    long latestMillis = bids.nextEndMillis(nextWatermarkMillis);
    return Math.min(matcher.nextExpiryMillis(latestMillis), matcher.nextCutoffMillis(latestMillis));
  }

  @Override
  public boolean awaitsDecision() {
    return matcher.openAttempts() > 0;
  }

  @Override
  public void otherRootWentBack() {
    wanted = new Hashes(context.salt());
  }

  public Health.Attempts attempts() {
    return admission.tally();
  }

  @Override
  public int openRecords() {
    return matcher.openRecords() + wanted.size() + bids.size();
  }

  @Override
  public long heapBytes() {
    return matcher.used().heapBytes()
        + (long) WANTED_BYTES * wanted.size()
        + (long) Memory.RECORD_BYTES * (bids.size() + readied.size() + admission.entries());
  }

  @Override
  public Frozen freeze(FrozenRecords records) {
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(nextWatermarkMillis)),
        wanted.freeze(),
        admission.freeze(records),
        matcher.freeze(records),
        bids.freeze());
  }

  @Override
  public void restore(ByteReader in) {
    nextWatermarkMillis = in.readLong();
    wanted.restore(in);
    admission.restore(in);
    matcher.restore(in);
    bids.restore(in);
  }

  @Override
  public Section marks() {
    return new Section(
        "memos",
        () -> Frozen.inOrder(bids.freezeMemos(), readied.freeze(), readied.freezeMemos()),
        in -> {
          bids.restoreMemos(in);
          readied.restore(in);
          readied.restoreMemos(in);
        });
  }

  @Override
  public Stream<Attempt> usedAttempts() {
    return matcher.used().all();
  }
}
