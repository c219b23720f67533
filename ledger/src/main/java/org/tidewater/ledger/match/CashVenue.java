package org.tidewater.ledger.match;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.OpenRecord.AtVenue;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;

/** C. It opens each attempt, and its log decides, once, whether that attempt settles. */
public final class CashVenue implements Venue {
  /** How many cut-offs one hash may use up at the same deadline. */
  private static final int MAX_SIBLING_CUTOFFS = 200;

  private final Context context;
  private final Relay relay;
  private final Bridge toSecurities;
  private final Matcher matcher;
  private final Hashes wanted;
  private final Admission admission;
  private long nextWatermarkMillis;

  public CashVenue(Context context, Relay relay, Bridge toSecurities) {
    this.context = context;
    this.relay = relay;
    this.toSecurities = toSecurities;
    this.wanted = new Hashes(context.salt());
    this.admission = new Admission(context, relay.records());
    this.matcher = new Matcher(context, Tree.CASH, relay, admission);
    this.nextWatermarkMillis = toSecurities.isRemote() ? 0 : Timers.NEVER;
  }

  @Override
  public void fromRelay(Message.Up message) {
    switch (message) {
      case Message.Expect expect -> {
        OpenRecord offer = matcher.add(expect.hash());
        if (wanted.contains(expect.hash())) {
          bothPresent(offer);
        }
      }
      case Message.Withdraw withdraw -> matcher.withdraw(matcher.offer(withdraw.hash()));
      case Message.Lock lock -> matcher.answer(lock, offerThatAccepts(lock));
      case Message.Decline decline -> matcher.refund(matcher.match(decline.attempt()));
      case Message.Claim claim -> decide(claim);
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
      case Message.Decided _, Message.Watermark _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
    openAttempts();
  }

  private void bothPresent(@Nullable OpenRecord offer) {
    if (offer != null && offer.kind() == Kind.TRADE && offer.atVenue() == AtVenue.OFFERED) {
      if (mayOpen() && !admission.hasQueue()) {
        open(offer);
      } else {
        admission.enqueue(offer);
      }
    }
  }

  private void openAttempts() {
    while (admission.hasQueue() && mayOpen()) {
      open(admission.next());
    }
  }

  private boolean mayOpen() {
    return !toSecurities.isRemote()
        || (!toSecurities.isCongested()
            && matcher.openAttempts() < context.limits().openAttempts());
  }

  /** Step 3. Near its deadline a trade's attempts would share one T, so each takes 1 ms less. */
  private void open(OpenRecord offer) {
    long latestMillis =
        context.ladder().cutoff(context.nowMillis(), offer.deadline()).epochMillis();
    long earliestMillis = Math.max(context.nowMillis(), latestMillis - MAX_SIBLING_CUTOFFS);
    for (long millis = latestMillis; matcher.isLive(offer) && millis > earliestMillis; millis--) {
      Attempt attempt = new Attempt(offer.hash(), new Cutoff(millis));
      if (matcher.use(attempt)) {
        matcher.bind(offer, attempt.cutoff());
        admission.opened();
        relay.fromVenue(new Message.Ready(attempt), offer);
        return;
      }
    }
    matcher.withdraw(offer);
  }

  /** Step 7. A trade's lock needs the T that READY bound, and a transfer's needs an unused one. */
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

  /** Step 9. Timers run before each command, so a match that is still here is before its T. */
  private void decide(Message.Claim claim) {
    OpenRecord match = matcher.match(claim.attempt());
    if (match == null) {
      return;
    }
    if (match.kind() == Kind.TRADE) {
      toSecurities.send(new Message.Decided(claim.attempt(), claim.secret()));
    }
    matcher.settle(match, claim.secret());
  }

  @Override
  public void runTimers() {
    long nowMillis = context.nowMillis();
    int openBefore = matcher.openAttempts();
    matcher.closeUpTo(nowMillis);
    matcher.expireOffers();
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
    return Math.min(
        nextWatermarkMillis, Math.min(matcher.nextExpiryMillis(), matcher.nextCutoffMillis()));
  }

  public Health.Attempts attempts() {
    return admission.tally();
  }

  @Override
  public int openRecords() {
    return matcher.openRecords() + wanted.size();
  }

  @Override
  public Frozen freeze(FrozenRecords records) {
    return Frozen.inOrder(
        Frozen.copyOf(out -> out.writeLong(nextWatermarkMillis)),
        wanted.freeze(),
        admission.freeze(records),
        matcher.freeze(records));
  }

  @Override
  public void restore(ByteReader in) {
    nextWatermarkMillis = in.readLong();
    wanted.restore(in);
    admission.restore(in);
    matcher.restore(in);
  }
}
