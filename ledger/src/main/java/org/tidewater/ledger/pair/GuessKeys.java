package org.tidewater.ledger.pair;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Foresight;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.protocol.value.Hasher;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;

/** The live counterparties' keys as they were at one moment, for any thread to guess with. */
public final class GuessKeys {
  private record Pair(int number, Secret name, Secret outward, Secret inward) {}

  /** By each name's {@link PartyName#key}. */
  private final Map<String, Pair> pairs = new LinkedHashMap<>();

  GuessKeys(Post post) {
    for (Contact contact : post.contacts) {
      Counterparty row = new Counterparty(post, contact.number);
      for (int i = 0; row.isLive() && i < contact.names.size(); i++) {
        PartyName name = contact.names.get(i);
        Secret digest = Names.digestOf(name, post.context.hasher());
        pairs.put(name.key(), new Pair(contact.number, digest, row.outwardKey(), row.inwardKey()));
      }
    }
  }

  /** For one thread. */
  public final class Guesser {
    private final Hasher hasher;
    private final Ciphers ciphers;

    private Guesser(Hasher hasher) {
      this.hasher = hasher;
      this.ciphers = new Ciphers(hasher);
    }

    /** Null if the order has no common id, or its counterparty had no card. */
    public Foresight.@Nullable Guess guess(Order.Settle order) {
      PartyName name = order.names().counterparty();
      if (name == null || order.byName() == null || order.byName().commonId() == null) {
        return null;
      }
      Pair pair = pairs.get(name.key());
      if (pair == null) {
        return null;
      }
      MatchTerms terms = MatchTerms.of(order, hasher);
      Secret key = order.holdsSecret() ? pair.outward : pair.inward;
      Secret secret = ciphers.guess(key, terms);
      return new Foresight.Guess(terms, pair.name, pair.number, key, secret, hasher.hash(secret));
    }
  }

  public Guesser guesser(Hasher hasher) {
    return new Guesser(hasher);
  }
}
