package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One counterparty's cards, and the key that each shares with each of this ledger's own. A card of
 * 0.4.0 has no key here.
 */
final class Keyring {
  /** On each side, so that a rotation has time to reach everybody. */
  static final int CARDS_IN_USE = 2;

  private static final int MOST_REVOKED = 16;

  /** {@code number} is as {@link Parcel#pairOf}. */
  private record Key(int theirGeneration, PairKey pair, long number) {
    Key(int theirGeneration, PairKey pair, Ciphers ciphers) {
      this(
          theirGeneration,
          pair,
          Parcel.pairOf(ciphers.door(pair.inward()), ciphers.door(pair.outward())));
    }
  }

  private final Post post;
  private final int number;
  private final List<Card> cards = new ArrayList<>(1);
  private final List<CardKey> revoked = new ArrayList<>(0);

  /** By the counterparty's generation and then by this ledger's, the newest first. */
  private final List<Key> keys = new ArrayList<>(1);

  /** Which of this ledger's cards the counterparty last used, or is taken to have. */
  private int knownGeneration;

  /** A counterparty that is rebuilt from before its rotation has only its older card. */
  private boolean usesOlderCard;

  Keyring(Post post, int number, int ownGeneration) {
    this.number = number;
    this.post = post;
    this.knownGeneration = ownGeneration;
  }

  /** The newest last. */
  List<Card> cards() {
    return Collections.unmodifiableList(cards);
  }

  boolean isEmpty() {
    return cards.isEmpty();
  }

  List<CardKey> revoked() {
    return Collections.unmodifiableList(revoked);
  }

  /** It must be live. */
  CardKey institution() {
    return cards.getLast().institution().orElseThrow();
  }

  /** Whether it is one of these, or can be the next. */
  boolean fits(Card card) {
    int known = placeOf(card);
    return known >= 0
        ? cards.get(known).generation() == card.generation()
        : cards.isEmpty() || cards.getLast().generation() < card.generation();
  }

  private int placeOf(Card card) {
    return cards.stream().map(Card::key).toList().indexOf(card.key());
  }

  void add(Card card, List<PairKey> pairs) {
    cards.removeIf(old -> old.owner().isEmpty());
    int known = placeOf(card);
    if (known >= 0) {
      cards.set(known, card);
    } else {
      cards.add(card);
    }
    if (cards.size() > CARDS_IN_USE) {
      int oldest = cards.removeFirst().generation();
      keys.removeIf(key -> key.theirGeneration == oldest);
    }
    usesOlderCard &= !card.equals(cards.getLast());
    for (PairKey pair : pairs) {
      if (find(card.generation(), pair.generation()) == null) {
        keys.add(new Key(card.generation(), pair, post.ciphers));
      }
    }
    keys.sort(
        Comparator.<Key>comparingInt(key -> -key.theirGeneration)
            .thenComparingInt(key -> -key.pair.generation()));
    publish();
  }

  boolean hasKeysFor(int ownGeneration) {
    return keys.isEmpty()
        || cards.stream().allMatch(card -> find(card.generation(), ownGeneration) != null);
  }

  /** Returns whether it trusted any of them. */
  boolean revoke(int upToGeneration) {
    int before = cards.size();
    while (!cards.isEmpty() && cards.getFirst().generation() <= upToGeneration) {
      revoked.add(cards.removeFirst().key());
    }
    revoked.subList(0, Math.max(0, revoked.size() - MOST_REVOKED)).clear();
    keys.removeIf(key -> key.theirGeneration <= upToGeneration);
    publish();
    return cards.size() < before;
  }

  /** Returns whether the counterparty was using one of those. */
  boolean retireBefore(int ownGeneration) {
    boolean wasInUse = !keys.isEmpty() && knownGeneration < ownGeneration;
    keys.removeIf(key -> key.pair.generation() < ownGeneration);
    knownGeneration = Math.max(knownGeneration, ownGeneration);
    publish();
    return wasInUse;
  }

  private @Nullable Key find(int theirGeneration, int ownGeneration) {
    for (int place = 0; place < keys.size(); place++) {
      Key key = keys.get(place);
      if (key.theirGeneration == theirGeneration && key.pair.generation() == ownGeneration) {
        return key;
      }
    }
    return null;
  }

  /** The newest that the counterparty is known to have too. */
  private Key current() {
    Key known = find(theirGeneration(), knownGeneration);
    return known != null ? known : keys.getFirst();
  }

  private int theirGeneration() {
    return (usesOlderCard ? cards.getFirst() : cards.getLast()).generation();
  }

  long currentPair() {
    return current().number;
  }

  LongStream pairs() {
    return keys.stream().mapToLong(key -> key.number);
  }

  @Nullable PairKey ofPair(long pair) {
    for (Key key : keys) {
      if (key.number == pair) {
        return key.pair;
      }
    }
    return null;
  }

  /** The counterparty has written with this key. Only a call shows that it has no newer card. */
  void use(PairKey key, boolean isCall) {
    if (keys.size() == 1 && knownGeneration == key.generation() && !usesOlderCard) {
      return;
    }
    Key newest = find(cards.getLast().generation(), key.generation());
    usesOlderCard = (usesOlderCard || isCall) && newest != null && !newest.pair.equals(key);
    knownGeneration = key.generation();
    publish();
  }

  private void publish() {
    new Counterparty(post, number).setKey(keys.isEmpty() ? null : current().pair);
  }

  /**
   * A counterparty that does not answer may hold this ledger's other card, or use its own other.
   */
  void tryAnother() {
    int theirs = theirGeneration();
    int older = current().pair.generation() - 1;
    usesOlderCard ^= find(theirs, older) == null && cards.size() > 1;
    knownGeneration = find(theirs, older) != null ? older : keys.getFirst().pair.generation();
    publish();
  }

  Stream<PairKey> all() {
    return keys.stream().map(key -> key.pair);
  }

  void write(ByteWriter out) {
    out.writeInt(usesOlderCard ? -knownGeneration : knownGeneration)
        .writeList(cards, Card::write)
        .writeList(revoked, CardKey::write);
    out.writeList(keys, (key, _) -> key.pair.write(out.writeInt(key.theirGeneration)));
  }

  void restore(ByteReader in) {
    int signed = in.readInt();
    knownGeneration = Math.abs(signed);
    usesOlderCard = signed < 0;
    cards.addAll(in.readList(Card::read));
    revoked.addAll(in.readList(CardKey::read));
    for (int left = in.readCount(); left > 0; left--) {
      keys.add(new Key(in.readInt(), PairKey.read(in), post.ciphers));
    }
    publish();
  }
}
