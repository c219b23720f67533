package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Trickle;
import org.tidewater.ledger.relay.Relay;
import org.tidewater.ledger.table.Row;
import org.tidewater.ledger.table.Table;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** What both venues share: waiting EXPECTs, matched locks, and the attempts already used. */
final class Matcher {
  /** An EXPECT that has reached the top. READY binds it to a cut-off. */
  static final class Offer extends Row {
    private final Terms terms;
    private final Agenda.Timer<Offer> expiry;
    private @Nullable Cutoff bound;

    private Offer(HashLock hash, Terms terms) {
      super(hash, ONLY_OFFER);
      this.terms = terms;
      this.expiry = new Agenda.Timer<>(this);
    }

    Terms terms() {
      return terms;
    }

    @Nullable Cutoff bound() {
      return bound;
    }
  }

  /** A lock that has consumed its EXPECT, and waits for the decision. */
  private static final class Match extends Row {
    final Kind kind;
    final Agenda.Timer<Match> cutoff;

    Match(Attempt attempt, Kind kind) {
      super(attempt.hash(), attempt.cutoff().epochMillis());
      this.kind = kind;
      this.cutoff = new Agenda.Timer<>(this);
    }

    Attempt attempt() {
      return new Attempt(hash(), new Cutoff(qualifier()));
    }
  }

  /** A hash has one offer at most, so its key needs no qualifier. */
  private static final long ONLY_OFFER = 0;

  private final Context context;
  private final Tree tree;
  private final Relay relay;
  private final BiConsumer<HashLock, Offer> onOfferEnded;
  private final Table<Offer> offers = new Table<>();
  private final Agenda<Offer> expiries = new Agenda<>();
  private final Agenda<Offer> lapses = new Agenda<>();
  private final Trickle expiring = new Trickle();
  private final Table<Match> matches = new Table<>();
  private final Agenda<Match> cutoffs = new Agenda<>();
  private final UsedAttempts used = new UsedAttempts();
  private int boundOffers;
  private int tradeMatches;

  Matcher(Context context, Tree tree, Relay relay, BiConsumer<HashLock, Offer> onOfferEnded) {
    this.context = context;
    this.tree = tree;
    this.relay = relay;
    this.onOfferEnded = onOfferEnded;
  }

  @Nullable Offer offer(HashLock hash) {
    return offers.find(hash, ONLY_OFFER);
  }

  Offer add(HashLock hash, Terms terms) {
    Offer offer = new Offer(hash, terms);
    offers.add(offer);
    expiries.set(offer.expiry, context.ladder().expiryMillis(terms.deadline()));
    return offer;
  }

  /** Rule 3: only a lock with this cut-off matches the offer, which now ends then. */
  void bind(Offer offer, Cutoff cutoff) {
    offer.bound = cutoff;
    expiries.set(offer.expiry, Agenda.NEVER);
    lapses.set(offer.expiry, cutoff.epochMillis());
    boundOffers++;
  }

  /** Ends an EXPECT with GONE, if it is still here. */
  void withdraw(HashLock hash) {
    if (offer(hash) != null) {
      remove(hash);
      refuse(hash);
    }
  }

  /** Answers an EXPECT that is not kept here. */
  void refuse(HashLock hash) {
    relay.fromVenue(new Message.Gone(tree, hash));
  }

  private void remove(HashLock hash) {
    Offer offer = requireNonNull(offer(hash));
    offers.remove(offer);
    (offer.bound == null ? expiries : lapses).set(offer.expiry, Agenda.NEVER);
    boundOffers -= offer.bound() == null ? 0 : 1;
    onOfferEnded.accept(hash, offer);
  }

  /** Rule 10: true the first time only, until the deciding clock passes the attempt's cut-off. */
  boolean use(Attempt attempt) {
    return used.add(attempt);
  }

  /** Rule 5: the EXPECT for this lock's hash, if every term is the same. */
  @Nullable Offer offerFor(Message.Lock lock) {
    Offer offer = offer(lock.attempt().hash());
    return offer != null && isLive(offer) && offer.terms().equals(lock.terms()) ? offer : null;
  }

  /** One of a crowd may still be here after its time, waiting for its GONE. */
  boolean isLive(Offer offer) {
    return context.nowMillis() < offer.expiry.dueMillis();
  }

  /** Consumes the EXPECT if the lock is accepted, and otherwise refunds the lock at once. */
  void answer(Message.Lock lock, boolean accepted) {
    if (accepted) {
      remove(lock.attempt().hash());
      addMatch(lock.attempt(), lock.terms().kind());
      relay.fromVenue(new Message.Locked(tree, lock.attempt()));
    } else {
      relay.fromVenue(new Message.Refunded(tree, lock.attempt(), Direction.OUT));
    }
  }

  private void addMatch(Attempt attempt, Kind kind) {
    Match match = new Match(attempt, kind);
    matches.add(match);
    cutoffs.set(match.cutoff, attempt.cutoff().epochMillis());
    tradeMatches += kind == Kind.TRADE ? 1 : 0;
  }

  @Nullable Kind match(Attempt attempt) {
    Match match = find(attempt);
    return match == null ? null : match.kind;
  }

  private @Nullable Match find(Attempt attempt) {
    return matches.find(attempt.hash(), attempt.cutoff().epochMillis());
  }

  /** The payer first, so that no total is ever above what was issued. */
  void settle(Attempt attempt, Secret secret) {
    if (endMatch(attempt)) {
      relay.fromVenue(new Message.Settled(tree, attempt, Direction.OUT, secret, Amount.ZERO));
      relay.fromVenue(new Message.Settled(tree, attempt, Direction.IN, secret, Amount.ZERO));
    }
  }

  void refund(Attempt attempt) {
    if (endMatch(attempt)) {
      relay.fromVenue(new Message.Refunded(tree, attempt, Direction.OUT));
      relay.fromVenue(new Message.Refunded(tree, attempt, Direction.IN));
    }
  }

  private boolean endMatch(Attempt attempt) {
    Match match = find(attempt);
    if (match != null) {
      matches.remove(match);
      cutoffs.set(match.cutoff, Agenda.NEVER);
      tradeMatches -= match.kind == Kind.TRADE ? 1 : 0;
    }
    return match != null;
  }

  /** Refunds, and forgets, every attempt whose cut-off the deciding clock has passed. */
  void closeUpTo(long decidingMillis) {
    cutoffs.fire(decidingMillis, match -> refund(match.attempt()));
    used.forgetUpTo(decidingMillis);
  }

  /** An EXPECT holds nothing, so any clock may end it. */
  void expireOffers() {
    lapses.fire(context.nowMillis(), offer -> withdraw(offer.hash()));
    expiries.fire(context.nowMillis(), expiring, offer -> withdraw(offer.hash()));
  }

  long nextCutoffMillis() {
    return cutoffs.nextMillis();
  }

  long nextExpiryMillis() {
    return Math.min(lapses.nextMillis(), expiring.nextMillis(expiries.nextMillis()));
  }

  /** Trades between READY and their outcome. */
  int openAttempts() {
    return boundOffers + tradeMatches;
  }

  int openRecords() {
    return offers.size() + matches.size();
  }

  void write(ByteWriter out) {
    out.writeInt(offers.size());
    for (Offer offer : offers.sorted()) {
      offer.hash().write(out);
      offer.terms().write(out);
      out.writeNullable(offer.bound(), Cutoff::write);
    }
    out.writeInt(matches.size());
    for (Match match : matches.sorted()) {
      match.attempt().write(out);
      out.writeEnum(match.kind);
    }
    used.write(out);
    expiring.write(out);
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      Offer offer = add(HashLock.read(in), Terms.read(in));
      Cutoff bound = in.readNullable(Cutoff::read);
      if (bound != null) {
        bind(offer, bound);
      }
    }
    for (int left = in.readCount(); left > 0; left--) {
      addMatch(Attempt.read(in), Kind.read(in));
    }
    used.restore(in);
    expiring.restore(in);
  }
}
