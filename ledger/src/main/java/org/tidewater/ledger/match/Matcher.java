package org.tidewater.ledger.match;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.Relay;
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
  record Offer(Terms terms, @Nullable Cutoff bound) {}

  private final Context context;
  private final Tree tree;
  private final Relay relay;
  private final BiConsumer<HashLock, Offer> onOfferEnded;
  private final Map<HashLock, Offer> offers = new LinkedHashMap<>();
  private final Agenda<HashLock> expiries = new Agenda<>();
  private final NavigableMap<Attempt, Kind> matches = new TreeMap<>();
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
    return offers.get(hash);
  }

  void put(HashLock hash, Offer offer) {
    Offer replaced = offers.put(hash, offer);
    expiries.move(
        hash, replaced == null ? Agenda.NEVER : expiryMillis(replaced), expiryMillis(offer));
    boundOffers += offer.bound() == null ? 0 : 1;
  }

  /** Ends an EXPECT with GONE, if it is still here. */
  void withdraw(HashLock hash) {
    if (offers.containsKey(hash)) {
      remove(hash);
      refuse(hash);
    }
  }

  /** Answers an EXPECT that is not kept here. */
  void refuse(HashLock hash) {
    relay.fromVenue(new Message.Gone(tree, hash));
  }

  private void remove(HashLock hash) {
    Offer offer = requireNonNull(offers.remove(hash));
    expiries.move(hash, expiryMillis(offer), Agenda.NEVER);
    boundOffers -= offer.bound() == null ? 0 : 1;
    onOfferEnded.accept(hash, offer);
  }

  private long expiryMillis(Offer offer) {
    return offer.bound() != null
        ? offer.bound().epochMillis()
        : context.ladder().expiryMillis(offer.terms().deadline());
  }

  /** Rule 10: true the first time only, until the deciding clock passes the attempt's cut-off. */
  boolean use(Attempt attempt) {
    return used.add(attempt);
  }

  /** Rule 5: the EXPECT for this lock's hash, if every term is the same. */
  @Nullable Offer offerFor(Message.Lock lock) {
    Offer offer = offers.get(lock.attempt().hash());
    return offer != null && offer.terms().equals(lock.terms()) ? offer : null;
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
    matches.put(attempt, kind);
    tradeMatches += kind == Kind.TRADE ? 1 : 0;
  }

  @Nullable Kind match(Attempt attempt) {
    return matches.get(attempt);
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
    Kind kind = matches.remove(attempt);
    tradeMatches -= kind == Kind.TRADE ? 1 : 0;
    return kind != null;
  }

  /** Refunds, and forgets, every attempt whose cut-off the deciding clock has passed. */
  void closeUpTo(long decidingMillis) {
    while (nextCutoffMillis() <= decidingMillis) {
      refund(matches.firstKey());
    }
    used.forgetUpTo(decidingMillis);
  }

  /** An EXPECT holds nothing, so any clock may end it. */
  void expireOffers() {
    expiries.fire(context.nowMillis(), this::withdraw);
  }

  long nextCutoffMillis() {
    return matches.isEmpty() ? Agenda.NEVER : matches.firstKey().cutoff().epochMillis();
  }

  long nextExpiryMillis() {
    return expiries.nextMillis();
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
    offers.forEach((hash, offer) -> {
      hash.write(out);
      offer.terms().write(out);
      out.writeNullable(offer.bound(), Cutoff::write);
    });
    out.writeInt(matches.size());
    matches.forEach((attempt, kind) -> {
      attempt.write(out);
      out.writeEnum(kind);
    });
    used.write(out);
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      put(HashLock.read(in), new Offer(Terms.read(in), in.readNullable(Cutoff::read)));
    }
    for (int left = in.readCount(); left > 0; left--) {
      addMatch(Attempt.read(in), Kind.read(in));
    }
    used.restore(in);
  }
}
