package org.tidewater.ledger.pair;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/**
 * Whose a card or a name is. A counterparty is one ledger for good: only its owner's cards continue
 * it, and so get its open trades. Once all of those are revoked, its names are free for others.
 */
final class CardIndex {
  /** In place of a number, for a name that several have but for a stroke, as 0.5.0 allowed. */
  private static final int SHARED = 0xffff;

  private final Post post;

  /** Of those that have a card. */
  private final Names names;

  private final ContactsByText holders = new ContactsByText();

  /** Of those that have none. */
  private final ContactsByText formerNames = new ContactsByText();

  /** Ledgers of two institutions may share a name, so it never says whom to trade with. */
  private final ContactsByText ledgers = new ContactsByText();

  private final ContactsByText owners = new ContactsByText();
  private final Map<CardKey, Contact> trustedKeys = new LinkedHashMap<>();
  private final Map<CardKey, Contact> revokedKeys = new LinkedHashMap<>();

  /** By owner. It also covers cards that were never added, or have lapsed. */
  private final Map<String, Integer> revokedUpTo = new TreeMap<>();

  CardIndex(Post post) {
    this.post = post;
    this.names = new Names(post.context.hasher());
  }

  /** Or 0. A name that no card has now means the last counterparty to have had it. */
  int numberOf(PartyName name) {
    return numberOf(name, Names.digestOf(name, post.context.hasher()));
  }

  int numberOf(PartyName name, Secret digest) {
    int number = names.numberOf(digest);
    if (number == SHARED) {
      return holderAsSpelt(name).map(holder -> holder.number).orElse(0);
    } else if (number != 0) {
      return number;
    }
    SequencedCollection<Contact> former = formerNames.with(name.key());
    return former.isEmpty() ? 0 : former.getLast().number;
  }

  /** Or 0. The card may be revoked. */
  int numberOf(CardKey key) {
    Contact holder = trustedKeys.getOrDefault(key, revokedKeys.get(key));
    return holder == null ? 0 : holder.number;
  }

  Stream<Contact> withLedger(PartyName ledger) {
    return ledgers.with(ledger.key()).stream();
  }

  @Nullable Contact withKey(CardKey key) {
    return trustedKeys.get(key);
  }

  /** The counterparty that a card would continue, or null if it would make a new one. */
  @Nullable Contact continuedBy(Card card) {
    Contact holder = withKey(card.key());
    return holder != null
        ? holder
        : ofSameOwner(card).filter(one -> hasNameOf(one, card)).findFirst().orElse(null);
  }

  /** False if its ledger may still have matches with a counterparty that it once was here. */
  boolean isOfAStranger(Card card) {
    return ofSameOwner(card).findAny().isEmpty()
        && post.contacts.stream().noneMatch(one -> one.owner == null && one.keys.isEmpty());
  }

  private Stream<Contact> ofSameOwner(Card card) {
    return card.owner().stream().flatMap(owner -> owners.with(owner).stream());
  }

  private static boolean hasNameOf(Contact contact, Card card) {
    return contact.name.key().equals(card.name().key());
  }

  /** {@code known} is the one that it is {@linkplain #continuedBy continuing}. */
  @Nullable Refusal whyNot(Card card, @Nullable Contact known) {
    String owner = card.owner().orElse(null);
    boolean isTrusted = known != null && known.owner != null && withKey(card.key()) != null;
    if (owner == null) {
      return Refusal.CARD_WITHOUT_OWNER;
    } else if (revokedKeys.containsKey(card.key())
        || (!isTrusted && card.generation() <= revokedUpTo.getOrDefault(owner, 0))) {
      return Refusal.CARD_REVOKED;
    }
    Optional<Contact> rival =
        card.names().stream()
            .map(this::holderOf)
            .filter(holder -> holder != null && !holder.equals(known))
            .findFirst();
    if (rival.isPresent()) {
      return withKey(card.key()) == null && hasNameOf(rival.get(), card)
          ? Refusal.CARD_OF_ANOTHER
          : Refusal.CARD_CONFLICT;
    } else if (known == null) {
      return ofSameOwner(card).anyMatch(one -> awaits(one, card)) ? Refusal.CARD_RENAMED : null;
    } else if (!Objects.requireNonNullElse(known.owner, owner).equals(owner)
        || !known.keys.fits(card)) {
      return Refusal.CARD_CONFLICT;
    }
    return hasNameOf(known, card) && !(known.keys.isEmpty() && hasReturned(owner, card))
        ? null
        : Refusal.CARD_RENAMED;
  }

  /**
   * Whether a revoked owner has come back under another name. Its ledger keeps one record of their
   * matches, so it must never be two counterparties at once.
   */
  private boolean hasReturned(String owner, Card card) {
    int revoked = revokedUpTo.getOrDefault(owner, 0);
    return ofSameOwner(card)
        .filter(one -> !one.keys.isEmpty() && one.keys.cards().getLast().generation() > revoked)
        .anyMatch(one -> awaits(one, card));
  }

  private @Nullable Contact holderOf(PartyName name) {
    return holderAsSpelt(name).or(() -> holders.with(name.key()).stream().findFirst()).orElse(null);
  }

  private Optional<Contact> holderAsSpelt(PartyName name) {
    String spelling = name.keyWithStrokes();
    return holders.with(name.key()).stream()
        .filter(one -> one.names.stream().map(PartyName::keyWithStrokes).anyMatch(spelling::equals))
        .findFirst();
  }

  private void renumber(PartyName name) {
    SequencedCollection<Contact> all = holders.with(name.key());
    names.put(name, all.isEmpty() ? 0 : all.size() == 1 ? all.getFirst().number : SHARED);
  }

  /**
   * Whether open trades may wait for this card under another name, which it could have. Two keys of
   * one generation are two ledgers', since those of one institution may share a name.
   */
  private boolean awaits(Contact earlier, Card card) {
    return earlier.keys.isEmpty()
        ? holderOf(earlier.name) == null
        : earlier.keys.cards().getLast().generation() != card.generation();
  }

  /** Before its cards are dropped. */
  void noteRevoked(Contact contact, int upToGeneration) {
    int newest = contact.keys.isEmpty() ? 0 : contact.keys.cards().getLast().generation();
    if (contact.owner != null) {
      // No rotation could pass the greatest number, which programs give for "all that are here".
      revokedUpTo.merge(
          contact.owner, upToGeneration < Integer.MAX_VALUE ? upToGeneration : newest, Math::max);
    }
  }

  /** After each change to its cards. */
  void list(Contact contact) {
    if (contact.owner != null) {
      owners.add(contact.owner, contact);
    }
    contact.keys.revoked().forEach(key -> revokedKeys.put(key, contact));
    contact.keys.cards().forEach(card -> trustedKeys.put(card.key(), contact));
    if (contact.keys.isEmpty()) {
      contact.names.forEach(name -> formerNames.add(name.key(), contact));
    } else {
      contact.names.forEach(name -> holders.add(name.key(), contact));
      contact.names.forEach(this::renumber);
      otherLedgerName(contact).ifPresent(key -> ledgers.add(key, contact));
    }
  }

  /** Before each change to its cards. */
  void unlist(Contact contact) {
    contact.keys.revoked().forEach(revokedKeys::remove);
    contact.keys.cards().forEach(card -> trustedKeys.remove(card.key()));
    if (contact.keys.isEmpty()) {
      contact.names.forEach(name -> formerNames.remove(name.key(), contact));
    } else {
      contact.names.forEach(name -> holders.remove(name.key(), contact));
      contact.names.forEach(this::renumber);
      otherLedgerName(contact).ifPresent(key -> ledgers.remove(key, contact));
    }
  }

  private static Optional<String> otherLedgerName(Contact contact) {
    return contact
        .keys
        .cards()
        .getLast()
        .ledger()
        .map(PartyName::key)
        .filter(key -> !key.equals(contact.name.key()));
  }

  Section section() {
    return Section.flat(
        "revoked-owners",
        out ->
            out.writeList(
                revokedUpTo.entrySet(),
                (owner, _) -> out.writeString(owner.getKey()).writeInt(owner.getValue())),
        in -> {
          for (int left = in.readCount(); left > 0; left--) {
            revokedUpTo.put(in.readString(), in.readInt());
          }
        });
  }
}
