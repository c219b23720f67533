package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Receipt;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.TidyingPace;
import org.tidewater.ledger.match.Decisions.Decision;
import org.tidewater.ledger.relay.Descent;
import org.tidewater.ledger.relay.FrozenRecords;
import org.tidewater.ledger.relay.OpenRecord;
import org.tidewater.ledger.relay.OpenRecord.AtVenue;
import org.tidewater.ledger.relay.Records;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.CheckedNumber;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What both venues share: EXPECTs on offer, locks that wait for one, matched locks, and the
 * attempts already used. Each is the relay's own record, and an offer's is also the match that it
 * becomes.
 */
final class Matcher {
  /** Hears of a receiver's record just before the relay does. */
  interface Listener {
    /** Its EXPECT has ended, with a match or without. */
    void offerEnded(OpenRecord record);

    /** Its attempt has ended, if it had one. */
    default void attemptEnded(OpenRecord record) {}
  }

  private final Context context;
  private final Descent down;
  private final Records records;
  private final Listener listener;

  /** Of offers that are not bound, by this ledger's clock. */
  private final RecordTimers expiries;

  /** Of bound offers and of trades' matches, by the deciding clock. */
  private final RecordTimers cutoffs;

  /** Of transfers' matches. This venue alone decides one, so its own clock ends it too. */
  private final RecordTimers transferCutoffs;

  private final Decisions decisions = new Decisions();
  private final TidyingPace expiring = new TidyingPace();
  private final UsedAttempts used;

  /** Matches that no cut-off ends, because a rebuilt cash root cannot tell yet how they ended. */
  private final SortedSet<Attempt> held = new TreeSet<>();

  private final CheckedNumber openRecords = new CheckedNumber();
  private int openAttempts;

  Matcher(Context context, Relay relay, Listener listener) {
    this.context = context;
    this.down = relay.descent();
    this.records = relay.records();
    this.listener = listener;
    this.used = new UsedAttempts(context.salt());
    this.expiries = new RecordTimers(records, this::expiryOf);
    this.cutoffs = new RecordTimers(records, record -> cutoffOf(record, Kind.TRADE));
    this.transferCutoffs = new RecordTimers(records, record -> cutoffOf(record, Kind.TRANSFER));
  }

  private long expiryOf(OpenRecord record) {
    return record.atVenue() == AtVenue.OFFERED
        ? context.ladder().expiryMillis(record.deadline())
        : Timers.NEVER;
  }

  private long cutoffOf(OpenRecord record, Kind kind) {
    boolean runs =
        record.kind() == kind && (record.isMatched() || record.atVenue() == AtVenue.BOUND);
    return runs && (held.isEmpty() || !held.contains(record.attempt()))
        ? record.cutoffMillis()
        : Timers.NEVER;
  }

  @Nullable OpenRecord offer(HashLock hash) {
    OpenRecord record = records.receiver(hash);
    return record != null && isOffer(record) ? record : null;
  }

  /** The same for the hash of a lock that the relay has just recorded. */
  @Nullable OpenRecord offerFor(OpenRecord payment) {
    OpenRecord record = records.receiverOf(payment);
    return record != null && isOffer(record) ? record : null;
  }

  private static boolean isOffer(OpenRecord record) {
    return record.atVenue() == AtVenue.OFFERED || record.atVenue() == AtVenue.BOUND;
  }

  /** Takes the EXPECT that the relay has just recorded. */
  void add(OpenRecord offer) {
    offer.setAtVenue(AtVenue.OFFERED);
    expiries.start(offer, expiryOf(offer));
    openRecords.add(1);
  }

  /** Rule 3: only a lock with this cut-off matches the offer, which now ends then. */
  void bind(OpenRecord offer, Cutoff cutoff) {
    offer.bind(cutoff);
    cutoffs.start(offer, cutoff.epochMillis());
    openAttempts++;
  }

  /** Ends an EXPECT with GONE, if it is on offer. */
  void withdraw(OpenRecord offer) {
    if (isOffer(offer)) {
      endOffer(offer);
      endAttempt(offer);
      down.gone(offer);
    }
  }

  private void endOffer(OpenRecord offer) {
    openAttempts -= offer.atVenue() == AtVenue.BOUND ? 1 : 0;
    openRecords.add(-1);
    listener.offerEnded(offer);
  }

  /** Rule 10: true the first time only, until the deciding clock passes the attempt's cut-off. */
  boolean use(HashLock hash, long cutoffMillis) {
    return used.add(hash, cutoffMillis);
  }

  /** Keeps a lock that has no receiver until then. A hash must have no other. */
  void keepWaiting(OpenRecord lock, Stage stage, Tag tag, Proof proof, long refundMillis) {
    OpenRecord payment = records.kept(lock);
    payment.setAtVenue(AtVenue.WAITING);
    decisions.beginWait(payment, stage, tag, proof, refundMillis);
  }

  @Nullable OpenRecord waitingBeside(OpenRecord record) {
    return waitingLocks() > 0 ? records.waitingBeside(record) : null;
  }

  static boolean isWaiting(OpenRecord record) {
    return record.atVenue() == AtVenue.WAITING;
  }

  /** Returns its marks, which can be read until another lock waits. */
  Decision stopWaiting(OpenRecord payment) {
    Decision marks = decisions.endWait(payment);
    payment.setAtVenue(AtVenue.ABSENT);
    return marks;
  }

  /** Refunds the locks that have waited their time. */
  void endWaits() {
    for (int slot; (slot = decisions.firstDue(context.nowMillis())) != Rows.NONE; ) {
      OpenRecord lock = records.at(slot);
      var _ = stopWaiting(lock);
      down.refund(lock);
    }
  }

  int waitingLocks() {
    return decisions.waitingLocks();
  }

  Decisions decisions() {
    return decisions;
  }

  UsedAttempts used() {
    return used;
  }

  /** Rule 5: every term is the same. */
  boolean fits(OpenRecord offer, OpenRecord payment) {
    return isLive(offer) && offer.hasTermsOf(payment);
  }

  /** One of a crowd may still be here after its time, waiting for its GONE. */
  boolean isLive(OpenRecord offer) {
    return offer.atVenue() == AtVenue.BOUND
        || context.nowMillis() < context.ladder().expiryMillis(offer.deadline());
  }

  /** Consumes the EXPECT that accepts a lock. */
  void pair(OpenRecord offer, OpenRecord payment, Proof proof) {
    endOffer(offer);
    addMatch(offer, payment);
    down.match(offer, payment, proof);
  }

  /** The outgoing lock of an attempt that is open. */
  OpenRecord payment(Attempt attempt) {
    return requireNonNull(records.lock(attempt, Direction.OUT), "an attempt has no payer");
  }

  /** Leaves the payer's lock with no receiver. */
  void refundReceiver(OpenRecord match) {
    endMatch(match);
    down.refund(match);
  }

  private void addMatch(OpenRecord record, OpenRecord payment) {
    records.match(record, payment);
    (record.kind() == Kind.TRADE ? cutoffs : transferCutoffs).start(record, payment.cutoffMillis());
    openRecords.add(1);
    openAttempts += record.kind() == Kind.TRADE ? 1 : 0;
  }

  /** The incoming lock of an attempt that waits for the decision. */
  @Nullable OpenRecord match(Attempt attempt) {
    OpenRecord record = records.lock(attempt, Direction.IN);
    return record != null && record.isMatched() ? record : null;
  }

  void settle(OpenRecord match, Secret secret, Receipt.@Nullable Decision decision) {
    settle(match, match.payment(), secret, decision);
  }

  /** The same, for one who has found the payment already. */
  void settle(
      OpenRecord match, OpenRecord payment, Secret secret, Receipt.@Nullable Decision decision) {
    endMatch(match);
    down.settle(match, payment, secret, decision);
  }

  void refund(@Nullable OpenRecord match) {
    if (match != null && match.isMatched()) {
      down.refund(match.payment());
      refundReceiver(match);
    }
  }

  void hold(Attempt attempt) {
    OpenRecord match = match(attempt);
    if (match != null && match.kind() == Kind.TRADE) {
      held.add(attempt);
    }
  }

  /** Both sides of each match that is held. */
  Stream<OpenRecord> heldRecords() {
    return held.stream()
        .map(attempt -> Objects.requireNonNull(match(attempt)))
        .flatMap(match -> Stream.of(match, match.payment()));
  }

  Section holds() {
    return Section.flat(
        "held-matches",
        out -> out.writeList(held, Attempt::write),
        in -> held.addAll(in.readList(Attempt::read)));
  }

  private void endMatch(OpenRecord match) {
    if (!held.isEmpty()) {
      held.remove(match.attempt());
    }
    openRecords.add(-1);
    openAttempts -= match.kind() == Kind.TRADE ? 1 : 0;
    endAttempt(match);
  }

  private void endAttempt(OpenRecord receiver) {
    decisions.end(receiver);
    listener.attemptEnded(receiver);
  }

  /** Ends, and forgets, every attempt whose cut-off the deciding clock has passed. */
  void closeUpTo(long decidingMillis) {
    for (OpenRecord record; (record = cutoffs.firstDue(decidingMillis)) != null; ) {
      if (isOffer(record)) {
        withdraw(record);
      } else {
        refund(record);
      }
    }
    long laterMillis = Math.max(decidingMillis, context.nowMillis());
    // In a recess a watermark still comes here, but it says nothing of how a transfer ended.
    for (OpenRecord match;
        !context.awaitsParent() && (match = transferCutoffs.firstDue(laterMillis)) != null; ) {
      refund(match);
    }
    // Transfers go on while the watermark stands still, and the relay admits no lock this old.
    used.forgetUpTo(
        Math.max(decidingMillis, context.nowMillis() - context.ladder().furthestCutoffMillis()));
  }

  /** An EXPECT holds nothing, so any clock may end it, and at leisure. */
  void expireOffers() {
    long nowMillis = context.nowMillis();
    for (OpenRecord offer;
        (offer = expiries.firstDue(nowMillis)) != null && expiring.step(nowMillis); ) {
      withdraw(offer);
    }
  }

  long nextCutoffMillis(long latestMillis) {
    return cutoffs.nextMillis(latestMillis);
  }

  /** The first timer that goes by this ledger's own clock, whichever clock decides trades. */
  long nextExpiryMillis(long latestMillis) {
    return Math.min(
        expiring.nextMillis(expiries.nextMillis(latestMillis)),
        transferCutoffs.nextMillis(decisions.nextMillis(latestMillis)));
  }

  /** Trades between READY, or a bid's LOCKED, and their outcome. */
  int openAttempts() {
    return openAttempts;
  }

  long heapBytes() {
    return used.heapBytes() + decisions.heapBytes();
  }

  int openRecords() {
    return openRecords.asInt();
  }

  Frozen freeze(FrozenRecords frozen) {
    return Frozen.inOrder(
        out -> out.writeList(frozen.oldestFirst(Matcher::isOffer), Matcher::writeOffer),
        out ->
            out.writeList(
                frozen.oldestFirst(OpenRecord::isMatched),
                (match, _) -> match.attempt().write(out)),
        used.freeze(),
        Frozen.copyOf(expiring::write));
  }

  private static void writeOffer(OpenRecord offer, ByteWriter out) {
    offer.hash().write(out);
    out.writeNullable(
        offer.atVenue() == AtVenue.BOUND ? offer.attempt().cutoff() : null, Cutoff::write);
    if (offer.atVenue() == AtVenue.OFFERED) {
      offer.tag().write(out);
    }
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      OpenRecord offer = requireNonNull(records.receiver(HashLock.read(in)));
      add(offer);
      Cutoff bound = in.readNullable(Cutoff::read);
      if (bound != null) {
        bind(offer, bound);
      } else {
        offer.setTag(Tag.read(in));
      }
    }
    for (int left = in.readCount(); left > 0; left--) {
      Attempt attempt = Attempt.read(in);
      addMatch(requireNonNull(records.lock(attempt, Direction.IN)), payment(attempt));
    }
    used.restore(in);
    expiring.restore(in);
  }
}
