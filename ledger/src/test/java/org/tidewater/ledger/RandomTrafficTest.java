package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Tree;

/** Seeded traffic in any order of delivery, with a restored twin of each ledger kept in step. */
class RandomTrafficTest {
  private static final List<String> PARTIES = List.of("alpha", "beta", "gamma", "fund1", "fund2");

  private record Trade(Handle seller, Handle buyer, long shares, long cents) {}

  /** In this run a ledger is copied between a trade's two legs, and is then asked about it. */
  @Example
  void aCopyKnowsWhenALegToComeIsDue() {
    honestTradesEndWholeAndBalancesFollowThem(-509);
  }

  @Property(tries = 60)
  void honestTradesEndWholeAndBalancesFollowThem(@ForAll long seed) {
    TestNetwork net = TestNetwork.standard();
    List<Trade> trades = run(net, new Random(seed), PARTIES, () -> {});

    net.assertAtRest();
    for (String party : PARTIES) {
      long shares = 100;
      long cents = 100;
      for (Trade trade : trades) {
        boolean settled = trade.seller().status() == Status.SETTLED;
        assertThat(trade.buyer().status() == Status.SETTLED).isEqualTo(settled);
        int sign =
            !settled
                ? 0
                : trade.seller().ledger.equals(party)
                    ? -1
                    : trade.buyer().ledger.equals(party) ? 1 : 0;
        shares += sign * trade.shares();
        cents -= sign * trade.cents();
      }
      assertThat(List.of(net.balance(party, SHARE), net.balance(party, EURO)))
          .containsExactly(shares, cents);
    }
  }

  @Property(tries = 60)
  void noForgedMessageHaltsALedgerOrCostsAnHonestPartyALeg(@ForAll long seed) {
    TestNetwork net = TestNetwork.standard();
    Random random = new Random(seed);
    List<String> cheats = List.of("beta", "cust2", "bank2", "fund2");
    Runnable cheat =
        () -> {
          String from = pick(random, cheats);
          String to =
              pick(random, List.copyOf(net.ledgers.get(from).config().neighbours())).value();
          net.forge(from, to, forgery(net, random));
        };
    List<Trade> trades = run(net, random, PARTIES, cheat);

    net.assertAtRest(cheats.toArray(String[]::new));
    for (String party : List.of("alpha", "gamma", "fund1")) {
      long leastShares = 100;
      long leastCents = 100;
      for (Trade trade : trades) {
        Handle side = trade.seller().ledger.equals(party) ? trade.seller() : trade.buyer();
        int sign =
            !side.ledger.equals(party) || side.status() != Status.SETTLED
                ? 0
                : side.equals(trade.buyer()) ? 1 : -1;
        leastShares += sign * trade.shares();
        leastCents -= sign * trade.cents();
      }
      assertThat(net.balance(party, SHARE)).isGreaterThanOrEqualTo(leastShares);
      assertThat(net.balance(party, EURO)).isGreaterThanOrEqualTo(leastCents);
    }
  }

  private static List<Trade> run(
      TestNetwork net, Random random, List<String> parties, Runnable mischief) {
    for (String party : parties) {
      net.fund(party, SHARE, 100);
      net.fund(party, EURO, 100);
    }
    // There and back, so that a forger has seen every kind of message and no balance has moved.
    net.buy("beta", net.sell("alpha", 1, 1));
    net.buy("alpha", net.sell("beta", 1, 1));
    net.run();
    List<String> names = List.copyOf(net.ledgers.keySet());
    List<Trade> trades = new ArrayList<>();
    for (int step = 0; step < 6_000; step++) {
      int dice = random.nextInt(1_000);
      String ledger = pick(random, names);
      if (dice < 8) {
        addTrade(net, random, parties, trades);
      } else if (dice < 10 && !trades.isEmpty()) {
        (random.nextBoolean() ? pick(random, trades).seller() : pick(random, trades).buyer())
            .cancel();
      } else if (dice < 30) {
        net.tickAt(net.nowMillis + (random.nextInt(30) == 0 ? 6_000 : 20));
      } else if (dice < 45) {
        net.restoreTwin(ledger);
      } else if (dice < 75) {
        mischief.run();
      } else {
        net.step(
            ledger,
            pick(random, List.copyOf(net.ledgers.get(ledger).config().neighbours())).value());
      }
    }
    net.pass(61_000);
    return trades;
  }

  private static void addTrade(
      TestNetwork net, Random random, List<String> parties, List<Trade> trades) {
    String seller = pick(random, parties);
    String buyer = pick(random, parties);
    if (seller.equals(buyer) || net.health(seller).isFrozen() || net.health(buyer).isFrozen()) {
      return;
    }
    boolean internal =
        Stream.of(seller, buyer).allMatch(name -> name.equals("alpha") || name.startsWith("fund"));
    Function<String, Scope> scope =
        name -> internal ? Scope.internal(name.equals("alpha") ? 0 : 1) : Scope.NETWORK;
    long shares = random.nextLong(1, 81);
    long cents = random.nextLong(1, 81);
    net.bids = random.nextInt(4) > 0;
    Handle sale = net.sell(seller, shares, cents, scope.apply(seller));
    trades.add(
        new Trade(
            sale,
            net.instruct(
                buyer, TestNetwork.answer(sale.ticket(), scope.apply(buyer), random.nextInt(3))),
            shares,
            cents));
  }

  /** Any message, built from the attempts, terms and secrets that recently crossed any link. */
  private static Message forgery(TestNetwork net, Random random) {
    Message.Lock lock = recent(net, random, Message.Lock.class);
    Attempt attempt =
        random.nextInt(4) > 0
            ? lock.attempt()
            : new Attempt(lock.attempt().hash(), new Cutoff(net.nowMillis + 5_000));
    Terms seen = recent(net, random, Message.Lock.class).terms();
    Terms terms =
        random.nextBoolean()
            ? lock.terms()
            : new Terms(
                pick(random, List.of(Kind.values())),
                new Scope(random.nextInt(3) - 1),
                seen.leg(),
                seen.deadline());
    Message.Claim claim = recent(net, random, Message.Claim.class);
    Tree tree = pick(random, List.of(Tree.values()));
    Direction direction = pick(random, List.of(Direction.values()));
    boolean tagged =
        terms.kind() == Kind.TRADE && !terms.scope().isInternal() && random.nextBoolean();
    Tag own = new Tag(1);
    return pick(
        random,
        List.of(
            new Message.Expect(
                attempt.hash(), terms, tagged && terms.tree() == Tree.SECURITIES ? own : Tag.NONE),
            new Message.Lock(attempt, terms, tagged && terms.tree() == Tree.CASH ? own : Tag.NONE),
            new Message.Matched(attempt, own),
            new Message.Withdraw(tree, attempt.hash()),
            new Message.Decline(tree, attempt),
            new Message.Claim(tree, attempt, claim.secret()),
            new Message.Claim(tree, claim.attempt(), claim.secret()),
            new Message.Ready(attempt),
            new Message.Locked(tree, attempt),
            new Message.Gone(tree, attempt.hash()),
            new Message.Refunded(tree, attempt, direction),
            new Message.Settled(tree, claim.attempt(), direction, claim.secret(), Amount.ZERO),
            new Message.Decided(claim.attempt(), claim.secret()),
            new Message.Wanted(attempt.hash()),
            new Message.Watermark(attempt.cutoff())));
  }

  private static <M extends Message> M recent(TestNetwork net, Random random, Class<M> type) {
    return pick(
        random,
        net.hops.reversed().stream()
            .map(TestNetwork.Hop::message)
            .filter(type::isInstance)
            .limit(8)
            .map(type::cast)
            .toList());
  }

  private static <T> T pick(Random random, List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
