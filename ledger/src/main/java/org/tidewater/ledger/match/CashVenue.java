package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Set;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Health;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** C. It opens each attempt, and its log decides, once, whether that attempt settles. */
public final class CashVenue implements Venue {
  /** How many cut-offs one hash may use up at the same deadline. */
  private static final int MAX_SIBLING_CUTOFFS = 200;

  private final Context context;
  private final Relay relay;
  private final Bridge toSecurities;
  private final Matcher matcher;
  private final Set<HashLock> wanted = new LinkedHashSet<>();
  private final Admission admission;
  private long nextWatermarkMillis;

  public CashVenue(Context context, Relay relay, Bridge toSecurities) {
    this.context = context;
    this.relay = relay;
    this.toSecurities = toSecurities;
    this.admission = new Admission(context);
    this.matcher = new Matcher(context, Tree.CASH, relay, (hash, _) -> admission.dequeue(hash));
    this.nextWatermarkMillis = toSecurities.isRemote() ? 0 : Agenda.NEVER;
  }

  @Override
  public void fromRelay(Message.Up message) {
    switch (message) {
      case Message.Expect expect -> {
        matcher.add(expect.hash(), expect.terms());
        queueIfBothPresent(expect.hash());
      }
      case Message.Withdraw withdraw -> withdraw(withdraw.hash());
      case Message.Lock lock -> matcher.answer(lock, accepts(lock));
      case Message.Decline decline -> {
        admission.ended(decline.attempt().hash());
        matcher.refund(decline.attempt());
      }
      case Message.Claim claim -> decide(claim);
    }
    openAttempts();
  }

  @Override
  public void fromOtherVenue(Message.Across message) {
    switch (message) {
      case Message.Wanted buyer -> {
        wanted.add(buyer.hash());
        queueIfBothPresent(buyer.hash());
      }
      case Message.Unwanted buyer -> {
        wanted.remove(buyer.hash());
        admission.dequeue(buyer.hash());
      }
      case Message.Decided _, Message.Watermark _ -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
    openAttempts();
  }

  private void queueIfBothPresent(HashLock hash) {
    Matcher.Offer offer = matcher.offer(hash);
    if (offer != null
        && offer.terms().kind() == Kind.TRADE
        && offer.bound() == null
        && wanted.contains(hash)) {
      if (toSecurities.isRemote()) {
        admission.enqueue(hash, relay.senderOf(hash));
      } else {
        open(new Admission.Turn(hash, false, false));
      }
    }
  }

  private void openAttempts() {
    while (!toSecurities.isCongested()) {
      Admission.Turn turn = admission.next();
      if (turn == null) {
        return;
      }
      open(turn);
    }
  }

  private void withdraw(HashLock hash) {
    admission.ended(hash);
    matcher.withdraw(hash);
  }

  /** Step 3. Near its deadline a trade's attempts would share one T, so each takes 1 ms less. */
  private void open(Admission.Turn turn) {
    HashLock hash = turn.hash();
    Matcher.Offer offer = requireNonNull(matcher.offer(hash));
    Terms terms = offer.terms();
    long latestMillis =
        context.ladder().cutoff(context.nowMillis(), terms.deadline()).epochMillis();
    // On a crowded network a short attempt would lock both legs only to refund them.
    long leastMillis = turn.late() ? context.ladder().patienceMillis() : 0;
    long earliestMillis =
        Math.max(context.nowMillis() + leastMillis, latestMillis - MAX_SIBLING_CUTOFFS);
    for (long millis = latestMillis; matcher.isLive(offer) && millis > earliestMillis; millis--) {
      Attempt attempt = new Attempt(hash, new Cutoff(millis));
      if (matcher.use(attempt)) {
        matcher.bind(offer, attempt.cutoff());
        admission.opened();
        relay.fromVenue(new Message.Ready(attempt, turn.crowded()));
        return;
      }
    }
    withdraw(hash);
  }

  /** Step 7. A trade's lock needs the T that READY bound, and a transfer's needs an unused one. */
  private boolean accepts(Message.Lock lock) {
    Matcher.Offer offer = matcher.offerFor(lock);
    Cutoff cutoff = lock.attempt().cutoff();
    if (offer == null || cutoff.hasPassed(context.nowMillis())) {
      return false;
    }
    return lock.terms().kind() == Kind.TRADE
        ? cutoff.equals(offer.bound())
        : matcher.use(lock.attempt());
  }

  /** Step 9. Timers run before each command, so a match that is still here is before its T. */
  private void decide(Message.Claim claim) {
    if (matcher.match(claim.attempt()) == Kind.TRADE) {
      admission.claimed(claim.attempt().hash());
      toSecurities.send(new Message.Decided(claim.attempt(), claim.secret()));
    }
    matcher.settle(claim.attempt(), claim.secret());
  }

  @Override
  public void runTimers() {
    long nowMillis = context.nowMillis();
    int openBefore = matcher.openAttempts();
    matcher.closeUpTo(nowMillis);
    matcher.expireOffers();
    admission.lapsed(openBefore - matcher.openAttempts());
    admission.runTimers();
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
  public void write(ByteWriter out) {
    out.writeLong(nextWatermarkMillis).writeList(wanted, HashLock::write);
    admission.write(out);
    matcher.write(out);
  }

  @Override
  public void restore(ByteReader in) {
    nextWatermarkMillis = in.readLong();
    wanted.addAll(in.readList(HashLock::read));
    admission.restore(in);
    matcher.restore(in);
  }
}
