package org.tidewater.rigs.scenario.timing;

import static java.util.Objects.requireNonNull;
import static org.tidewater.rigs.scenario.timing.BareNetwork.FIRM;
import static org.tidewater.rigs.scenario.timing.BareNetwork.MARKET;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/**
 * Each of a firm's 200 desks pays one trade and gets one credit, while its omnibus has plenty. Half
 * are short until their credit. The rest are funded, and their trades go ahead when the second
 * party instructs, at a moment that has nothing to do with any credit.
 */
final class Round {
  static final int DESKS = 200;

  /**
   * Credits that fund nobody come before and after, so that the run's ends look like its middle.
   */
  private static final int MARGIN_CREDITS = 30;

  private static final long PLENTY = 1_000_000_000;
  private static final long CREDIT_TERM_MILLIS = 3_600_000;
  private static final Asset SHARE = Asset.of("US0378331005");
  private static final Asset EURO = Asset.of("EUR");
  private static final ClientId CLIENT = new ClientId("desks");
  private static final AccountPath MAIN = new AccountPath("main");

  private record Deal(HashLock hash, Reference firms, Order.Settle order) {}

  private final Attack attack;
  private final Asset asset;
  private final RandomGenerator random;
  private final LinkObserver linkObserver;
  private final BareNetwork network;
  private long references;

  Round(Attack attack, Tree tree, long seed) {
    this.attack = attack;
    asset = tree == Tree.CASH ? EURO : SHARE;
    random = new SplittableRandom(seed);
    linkObserver = new LinkObserver(attack, tree, this::nowMillis);
    List<LedgerName> funds =
        IntStream.range(0, attack == Attack.FUNDS ? DESKS : 0)
            .mapToObj(desk -> ledgerOf(desk(desk)))
            .toList();
    network = new BareNetwork(random, linkObserver, funds);
  }

  private static AccountPath desk(int number) {
    return new AccountPath("desk-" + number);
  }

  private LedgerName ledgerOf(AccountPath account) {
    return attack == Attack.FUNDS && !account.equals(MAIN) ? new LedgerName(account.value()) : FIRM;
  }

  private long nowMillis() {
    return network.nowMillis();
  }

  /** The trades that went ahead. */
  List<Sighting> play() {
    open();
    return attack == Attack.REFUND ? playRefunds() : playCredits();
  }

  private List<Sighting> playRefunds() {
    for (int desk = 0; desk < DESKS; desk++) {
      AccountPath account = desk(desk);
      long units = size();
      network.apply(ledgerOf(account), new Command.Open(account));
      move(account, units);
      Deal deal = deal(account, true, units, nowMillis() + 1_000);
      boolean isShort = random.nextBoolean();
      if (isShort) {
        instruct(FIRM, new Order.Move(account, MAIN, new Leg(asset, new Amount(1))));
      } else {
        network.apply(FIRM, new Control.Hold(CLIENT, deal.firms(), true, Revision.FIRST));
      }
      linkObserver.follow(deal.hash(), isShort ? deal.hash() : null);
      network.runUntil(nowMillis() + 2_000);
    }
    return linkObserver.refunds();
  }

  private List<Sighting> playCredits() {
    List<Long> creditMillis = new ArrayList<>();
    long lastMillis = nowMillis() + attack.termMillis();
    while (creditMillis.size() < DESKS + 2 * MARGIN_CREDITS) {
      lastMillis += (long) (attack.gapMillis() * random.nextExponential());
      creditMillis.add(lastMillis);
    }
    long fromMillis = creditMillis.get(MARGIN_CREDITS - 1);
    long untilMillis = creditMillis.get(MARGIN_CREDITS + DESKS);
    for (int place = 0; place < creditMillis.size(); place++) {
      int desk = place - MARGIN_CREDITS;
      AccountPath account = desk < 0 || desk >= DESKS ? MAIN : desk(desk);
      network.apply(ledgerOf(account), new Command.Open(account));
      if (!account.equals(MAIN) && desk % 2 == 0) {
        planShort(account, creditMillis.get(place));
        continue;
      }
      network.at(creditMillis.get(place), () -> linkObserver.suspect(credit(account, size())));
      if (!account.equals(MAIN)) {
        planFunded(account, random.nextLong(fromMillis, untilMillis));
      }
    }
    planNoise(lastMillis);
    network.runUntil(lastMillis + attack.termMillis());
    return attack.timesEchoes() || attack.timesLateLocks()
        ? linkObserver.echoes().subList(MARGIN_CREDITS, MARGIN_CREDITS + DESKS)
        : linkObserver.sightings();
  }

  private void open() {
    if (!attack.hasPause()) {
      network.apply(FIRM, new Command.SetPause(Subtree.WHOLE, PausePolicy.OFF, Revision.FIRST));
    }
    if (attack == Attack.TRUSTED) {
      network.apply(
          FIRM, new Command.SetPause(Subtree.WHOLE, PausePolicy.OUTSIDERS, Revision.FIRST));
      IntStream.range(0, DESKS).forEach(this::issueReader);
    }
    if (attack.tradesByName()) {
      network.exchangeCards();
    }
    for (Asset each : List.of(SHARE, EURO)) {
      network.apply(rootOf(each), new Command.Open(MAIN));
      for (LedgerName client : List.of(FIRM, MARKET)) {
        endow(client, MAIN, each, PLENTY);
      }
    }
    network.runUntil(nowMillis() + 10_000);
  }

  private void issueReader(int desk) {
    String name = desk(desk).value();
    Grant grant =
        new Grant(
            new CredentialName(name),
            new ClientId(name),
            Rights.READER,
            new Subtree(desk(desk)),
            "%064x".formatted(desk));
    network.apply(FIRM, new Access.Issue(grant));
  }

  private static LedgerName rootOf(Asset issued) {
    return issued.equals(EURO) ? BareNetwork.CENTRAL_BANK : BareNetwork.DEPOSITORY;
  }

  private void endow(LedgerName ledger, AccountPath account, Asset issued, long units) {
    network.apply(ledger, new Command.Open(account));
    Split from = Split.of(issued, new Amount(units), MAIN);
    Split to = Split.of(issued, new Amount(units), account);
    Deadline deadline = new Deadline(nowMillis() + CREDIT_TERM_MILLIS);
    instruct(rootOf(issued), new Order.Issue(MAIN, from.leg()));
    Ticket ticket = instruct(ledger, order(Side.RECEIVE, to, null, deadline)).ticket();
    instruct(rootOf(issued), order(Side.DELIVER, from, null, deadline).withTicket(ticket));
  }

  private void planShort(AccountPath desk, long creditMillis) {
    long credit = size();
    long balance = size();
    move(desk, balance);
    network.at(
        creditMillis - leadMillis(),
        () -> {
          Deal deal = deal(desk, true, balance + random.nextLong(1, credit + 1), nowMillis());
          network.at(creditMillis, () -> fund(deal, desk, credit));
        });
  }

  private void fund(Deal deal, AccountPath desk, long units) {
    boolean isCentral = attack == Attack.SWEPT || attack == Attack.REALLOCATED;
    HashLock credit = credit(isCentral ? MAIN : desk, units);
    linkObserver.suspect(credit);
    linkObserver.follow(deal.hash(), credit);
    linkObserver.whenCredited(
        credit, () -> network.at(nowMillis(), () -> react(deal, desk, units)));
  }

  private void react(Deal deal, AccountPath desk, long units) {
    if (attack == Attack.SWEPT) {
      move(desk, units);
    } else if (attack == Attack.REALLOCATED) {
      Order.Settle old = deal.order();
      instruct(
          FIRM,
          deal.firms(),
          Reallocation.of(old, 1, central(old.securities()), central(old.cash())));
    } else if (attack == Attack.CHATTY) {
      Split one = Split.of(asset, new Amount(1), desk);
      Order.Settle more =
          order(Side.RECEIVE, one, null, new Deadline(nowMillis() + CREDIT_TERM_MILLIS));
      instruct(FIRM, more.named(naming(MARKET, ByName.PLAIN)));
    }
  }

  private static Split central(@Nullable Split split) {
    Leg leg = requireNonNull(split).leg();
    return Split.of(leg.asset(), leg.amount(), MAIN);
  }

  private void planFunded(AccountPath desk, long goMillis) {
    long units = size() + random.nextLong(1, size() + 1);
    move(desk, units);
    network.at(
        goMillis - leadMillis(),
        () -> linkObserver.follow(deal(desk, true, units, goMillis).hash(), null));
  }

  private void planNoise(long untilMillis) {
    if (attack.noiseGapMillis() > 0 && nowMillis() < untilMillis) {
      credit(MAIN, attack == Attack.TINY ? 1 : size());
      long gapMillis = (long) (attack.noiseGapMillis() * random.nextExponential());
      network.at(nowMillis() + gapMillis, () -> planNoise(untilMillis));
    }
  }

  /** How long a trade has been open when it becomes possible: up to half its term. */
  private long leadMillis() {
    return random.nextLong(1_000, attack.termMillis() / 2);
  }

  private long size() {
    return random.nextLong(1_000, 5_000);
  }

  private void move(AccountPath desk, long units) {
    if (attack == Attack.FUNDS) {
      endow(ledgerOf(desk), desk, asset, units);
      endow(ledgerOf(desk), MAIN, priceAsset(), PLENTY);
    } else {
      instruct(FIRM, new Order.Move(MAIN, desk, new Leg(asset, new Amount(units))));
    }
  }

  private Asset priceAsset() {
    return asset.equals(SHARE) ? EURO : SHARE;
  }

  private HashLock credit(AccountPath account, long units) {
    return deal(account, false, units, nowMillis()).hash();
  }

  /** A trade with the market, in which the firm pays or gets the watched asset. */
  private Deal deal(AccountPath account, boolean pays, long units, long buyerAtMillis) {
    boolean sells = pays == asset.equals(SHARE);
    Deadline deadline =
        new Deadline(nowMillis() + (pays ? attack.termMillis() : CREDIT_TERM_MILLIS));
    Split price = Split.of(priceAsset(), new Amount(1), MAIN);
    Split ours = Split.of(asset, new Amount(units), account);
    Split theirs = Split.of(asset, new Amount(units), MAIN);
    Order.Settle sold = order(Side.DELIVER, sells ? ours : theirs, price, deadline);
    Order.Settle bought = order(Side.RECEIVE, sells ? theirs : ours, price, deadline);
    if (pays && attack.tradesByName()) {
      Deal deal = dealByName(sells, sold, bought, buyerAtMillis);
      linkObserver.know(new Terms(Kind.TRADE, Scope.NETWORK, ours.leg(), deadline), deal.hash());
      return deal;
    }
    Instruction sale = instruct(sells ? ledgerOf(account) : MARKET, sold);
    Order.Settle purchase = bought.withTicket(sale.ticket());
    Reference buyers = nextReference();
    network.at(buyerAtMillis, () -> instruct(sells ? MARKET : ledgerOf(account), buyers, purchase));
    return new Deal(
        requireNonNull(sale.hash()), sells ? sale.reference() : buyers, sells ? sold : purchase);
  }

  /** Half have a common id. Credits stay by ticket, so that no other notes hide these. */
  private Deal dealByName(boolean sells, Order.Settle sold, Order.Settle bought, long goMillis) {
    LedgerName seller = sells ? FIRM : MARKET;
    LedgerName buyer = sells ? MARKET : FIRM;
    Reference reference = nextReference();
    // The trade date keeps apart two trades whose amounts are within the tolerance.
    ByName terms =
        new ByName(
            random.nextBoolean() ? new CommonId(reference.value()) : null, (int) references, 0, 0);
    LedgerName holder = attack == Attack.HELD ? FIRM : MARKET;
    boolean held = !attack.fundedGoAtOnce() && goMillis > nowMillis();
    Order sale = sold.named(naming(buyer, terms)).deferred(0, held && seller.equals(holder));
    Order purchase = bought.named(naming(seller, terms)).deferred(0, held && buyer.equals(holder));
    HashLock first = requireNonNull(instruct(seller, reference, sale).hash());
    network.at(held ? nowMillis() : goMillis, () -> instruct(buyer, reference, purchase));
    if (held) {
      Control release = new Control.Hold(CLIENT, reference, false, Revision.ANY);
      network.at(goMillis, () -> network.apply(holder, release));
    }
    return new Deal(first, reference, sells ? sold : bought);
  }

  private static PartyNames naming(LedgerName counterparty, ByName terms) {
    return new PartyNames(null, new PartyName(counterparty.value()), terms);
  }

  static Order.Settle order(Side side, Split one, @Nullable Split other, Deadline deadline) {
    boolean cash = one.asset().tree() == Tree.CASH;
    return new Order.Settle(
        side, cash ? other : one, cash ? one : other, deadline, Scope.NETWORK, 0, null);
  }

  private Reference nextReference() {
    return new Reference("r" + references++);
  }

  private Instruction instruct(LedgerName ledger, Order order) {
    return instruct(ledger, nextReference(), order);
  }

  private Instruction instruct(LedgerName ledger, Reference reference, Order order) {
    return network.instruct(ledger, CLIENT, reference, order);
  }
}
