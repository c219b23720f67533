package org.tidewater.ledger.pair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;

/**
 * One counterparty's cards, and the key that each shares with each of this ledger's own. Every key
 * has a door: the one box that the counterparty can write to without having been given it.
 */
final class Keyring {
  /** On each side, so that a rotation has time to reach everybody. */
  static final int CARDS_IN_USE = 2;

  private static final int MOST_REVOKED = 16;

  private static final class Key {
    final int theirGeneration;
    final PairKey pair;
    final Address door;

    /** As {@link Parcel#pairOf}. */
    final long number;

    boolean isDoorOpen;

    Key(int theirGeneration, PairKey pair, Address door, Ciphers ciphers) {
      this.number = Parcel.pairOf(door, ciphers.door(pair.outward()));
      this.theirGeneration = theirGeneration;
      this.pair = pair;
      this.door = door;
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

  @Nullable Refusal whyNot(Card card) {
    if (revoked.contains(card.key())) {
      return Refusal.CARD_REVOKED;
    }
    int known = placeOf(card);
    boolean fits =
        known >= 0
            ? cards.get(known).generation() == card.generation()
            : cards.isEmpty() || cards.getLast().generation() < card.generation();
    return fits ? null : Refusal.CARD_CONFLICT;
  }

  private int placeOf(Card card) {
    return cards.stream().map(Card::key).toList().indexOf(card.key());
  }

  /** Returns whether any key is new. */
  boolean add(Card card, List<PairKey> pairs) {
    int known = placeOf(card);
    if (known >= 0) {
      cards.set(known, card);
    } else {
      cards.add(card);
    }
    if (cards.size() > CARDS_IN_USE) {
      int oldest = cards.removeFirst().generation();
      drop(key -> key.theirGeneration == oldest);
    }
    usesOlderCard &= !card.equals(cards.getLast());
    int before = keys.size();
    for (PairKey pair : pairs) {
      if (find(card.generation(), pair.generation()) == null) {
        keys.add(new Key(card.generation(), pair, post.ciphers.door(pair.inward()), post.ciphers));
      }
    }
    keys.sort(
        Comparator.<Key>comparingInt(key -> -key.theirGeneration)
            .thenComparingInt(key -> -key.pair.generation()));
    publish();
    return keys.size() > before;
  }

  boolean hasKeysFor(int ownGeneration) {
    return cards.stream().allMatch(card -> find(card.generation(), ownGeneration) != null);
  }

  /** Returns whether it trusted any of them. */
  boolean revoke(int upToGeneration) {
    int before = cards.size();
    while (!cards.isEmpty() && cards.getFirst().generation() <= upToGeneration) {
      revoked.add(cards.removeFirst().key());
    }
    revoked.subList(0, Math.max(0, revoked.size() - MOST_REVOKED)).clear();
    drop(key -> key.theirGeneration <= upToGeneration);
    publish();
    return cards.size() < before;
  }

  /** Returns whether the counterparty was using one of those. */
  boolean retireBefore(int ownGeneration) {
    boolean wasInUse = !isEmpty() && knownGeneration < ownGeneration;
    drop(key -> key.pair.generation() < ownGeneration);
    knownGeneration = Math.max(knownGeneration, ownGeneration);
    publish();
    return wasInUse;
  }

  private void drop(Predicate<Key> which) {
    keys.stream().filter(which).forEach(key -> post.mailbox.shut(key.door));
    keys.removeIf(which);
  }

  private @Nullable Key find(int theirGeneration, int ownGeneration) {
    for (Key key : keys) {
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
    Key newest = find(cards.getLast().generation(), key.generation());
    usesOlderCard = (usesOlderCard || isCall) && newest != null && !newest.pair.equals(key);
    knownGeneration = key.generation();
    publish();
  }

  private void publish() {
    new Counterparty(post, number).setKey(isEmpty() ? null : current().pair);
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

  /** The key that opens it is used from now on. Throws {@link MalformedException} if none does. */
  ByteReader open(Message.Note note) {
    for (Key key : keys) {
      ByteReader text = post.ciphers.open(key.pair.inward(), note);
      if (text != null) {
        use(key.pair, note.address().isDoor());
        return text;
      }
    }
    throw new MalformedException("no key opens the note");
  }

  /** Returns whether the address is a door's. */
  boolean loseDoor(Address address) {
    for (Key key : keys) {
      if (key.door.equals(address)) {
        key.isDoorOpen = false;
        return true;
      }
    }
    return false;
  }

  boolean hasADoorOpen() {
    return keys.stream().anyMatch(key -> key.isDoorOpen);
  }

  void knock() {
    keys.forEach(
        key -> post.mailbox.house().knock(key.door, post.ciphers.door(key.pair.outward())));
  }

  void shutDoors() {
    keys.forEach(key -> post.mailbox.shut(key.door));
    loseDoors();
  }

  void loseDoors() {
    keys.forEach(key -> key.isDoorOpen = false);
  }

  void openDoors(Consumer<Address> opener) {
    for (Key key : keys) {
      if (!key.isDoorOpen) {
        key.isDoorOpen = true;
        opener.accept(key.door);
      }
    }
  }

  void write(ByteWriter out) {
    out.writeInt(usesOlderCard ? -knownGeneration : knownGeneration)
        .writeList(cards, Card::write)
        .writeList(revoked, CardKey::write);
    out.writeList(
        keys,
        (key, _) -> {
          key.pair.write(out.writeInt(key.theirGeneration));
          key.door.write(out);
          out.writeBoolean(key.isDoorOpen);
        });
  }

  void restore(ByteReader in) {
    int signed = in.readInt();
    knownGeneration = Math.abs(signed);
    usesOlderCard = signed < 0;
    cards.addAll(in.readList(Card::read));
    revoked.addAll(in.readList(CardKey::read));
    for (int left = in.readCount(); left > 0; left--) {
      keys.add(new Key(in.readInt(), PairKey.read(in), Address.read(in), post.ciphers));
      keys.getLast().isDoorOpen = in.readBoolean();
    }
    publish();
  }
}
