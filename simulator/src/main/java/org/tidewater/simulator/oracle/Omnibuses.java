package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.world.Violation.Promise;

/** Each omnibus balance at each link position, worked out from the link's messages alone. */
final class Omnibuses {
  private record Account(LedgerName child, Asset asset) {}

  private record Expected(LedgerName child, Tree tree, HashLock hash) {}

  private record Held(LedgerName child, Tree tree, Attempt attempt, Direction direction) {}

  private final Trust trust;
  private final Map<Expected, Leg> expects = new HashMap<>();
  private final Map<Held, Leg> locks = new HashMap<>();
  private final Map<Account, NavigableMap<Long, Long>> balances = new HashMap<>();
  private final Set<Asset> assets = new TreeSet<>();
  private final Map<ActionId, Message.Notice> actions = new HashMap<>();

  Omnibuses(Trust trust) {
    this.trust = trust;
  }

  /** Every asset that any omnibus has held. */
  Set<Asset> assets() {
    return assets;
  }

  /** The child's balance once it has applied this many of its parent's messages. */
  long balance(LedgerName child, Asset asset, long position) {
    Map.Entry<Long, Long> last = history(child, asset).floorEntry(position);
    return last == null ? 0 : last.getValue();
  }

  /** Starts again from these messages. */
  void rehear(List<Sent> transcript) {
    expects.clear();
    locks.clear();
    balances.clear();
    transcript.forEach(this::hear);
  }

  void hear(Sent sent) {
    if (!trust.protects(sent.from()) || !trust.protects(sent.to())) {
      return;
    }
    switch (sent.message()) {
      case Message.Expect m ->
          expects.put(new Expected(sent.from(), m.tree(), m.hash()), m.terms().leg());
      case Message.Lock m ->
          locks.put(new Held(sent.from(), m.tree(), m.attempt(), Direction.OUT), m.terms().leg());
      case Message.Locked m -> {
        Leg leg = expects.remove(new Expected(sent.to(), m.tree(), m.attempt().hash()));
        locks.put(new Held(sent.to(), m.tree(), m.attempt(), Direction.IN), require(leg, sent));
      }
      case Message.Refunded m ->
          require(locks.remove(new Held(sent.to(), m.tree(), m.attempt(), m.direction())), sent);
      case Message.Settled m -> book(sent, m);
      case Message.Notice m -> actions.put(m.terms().id(), m);
      case Message.Proceeds m when m.secret().equals(Message.Proceeds.IN_VOUCHERS) ->
          credit(sent, m);
      default -> {} // The rest move no value.
    }
  }

  private void book(Sent sent, Message.Settled settled) {
    Held held = new Held(sent.to(), settled.tree(), settled.attempt(), settled.direction());
    Leg leg = require(locks.remove(held), sent);
    if (!settled.secret().opens(settled.attempt().hash())) {
      throw Promise.NEVER_ONE_LEG.broken("the secret does not open " + sent);
    }
    long change = leg.amount().units() * (settled.direction() == Direction.IN ? 1 : -1);
    long balance = balance(sent.to(), leg.asset(), sent.position()) + change;
    if (balance != settled.balance().units()) {
      throw Promise.CONSERVATION.broken("the link's messages add up to " + balance + " at " + sent);
    }
    assets.add(leg.asset());
    history(sent.to(), leg.asset()).put(sent.position(), balance);
  }

  private void credit(Sent sent, Message.Proceeds proceeds) {
    Message.Notice notice = requireNonNull(actions.get(proceeds.action()));
    ActionTerms terms = notice.terms();
    Asset voucher = notice.voucher();
    long earned = proceeds.position().units() * terms.numerator() / terms.denominator();
    assets.add(voucher);
    history(sent.to(), voucher)
        .put(sent.position(), balance(sent.to(), voucher, sent.position()) + earned);
  }

  private NavigableMap<Long, Long> history(LedgerName child, Asset asset) {
    return balances.computeIfAbsent(new Account(child, asset), _ -> new TreeMap<>());
  }

  private static Leg require(@Nullable Leg leg, Sent sent) {
    if (leg == null) {
      throw Promise.NEVER_ONE_LEG.broken("no EXPECT or lock is open on this link for " + sent);
    }
    return leg;
  }
}
