package org.tidewater.rigs.scenario.timing;

import static java.util.Objects.requireNonNull;
import static org.tidewater.rigs.scenario.timing.BareNetwork.FIRM;
import static org.tidewater.rigs.scenario.timing.BareNetwork.MARKET;
import static org.tidewater.rigs.scenario.timing.Round.order;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.PausePolicy;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/**
 * Each of a firm's 200 desks pays one trade by name, while its omnibus has plenty. Half are short,
 * by any amount alike. Much later each desk gets a credit, which completes the short ones' trades.
 * The attacker is the firm's parent, which links a trade's parts by their deadline.
 */
final class PartsRound implements BareNetwork.Tap {
  static final int DESKS = 200;
  private static final long UNITS = 16_000;
  private static final long PLENTY = 1_000_000_000;
  private static final long GAP_MILLIS = 10_000;

  /** By then every trade has gone as far as its balance allows. */
  private static final long FIRST_RUN_MILLIS = 600_000;

  private static final long TERM_MILLIS = 3_600_000;
  private static final Asset SHARE = Asset.of("US0378331005");
  private static final Asset EURO = Asset.of("EUR");
  private static final ClientId CLIENT = new ClientId("desks");
  private static final AccountPath MAIN = new AccountPath("main");

  /**
   * What the parent saw of one desk, and the truth. Both figures are shares of the trade.
   *
   * @param seen what had settled before any credit
   * @param echoMillis from the desk's credit until any trade that had stopped went on
   */
  record Desk(double seen, long echoMillis, double balance) {
    boolean wasShort() {
      return balance < 1;
    }
  }

  private final int parts;
  private final Asset asset;
  private final RandomGenerator random;
  private final BareNetwork network;
  private final Map<HashLock, Terms> locks = new HashMap<>();
  private final Map<Deadline, Long> settled = new HashMap<>();
  private final Set<Deadline> resumed = new HashSet<>();
  private final NavigableSet<Long> resumedMillis = new TreeSet<>();
  private final Map<HashLock, Long> creditMillis = new HashMap<>();
  private long creditsFromMillis = Long.MAX_VALUE;
  private long references;

  /** With 1 part, neither operator has allowed parts. */
  PartsRound(int parts, PausePolicy pause, Tree tree, long seed) {
    this.parts = parts;
    asset = tree == Tree.CASH ? EURO : SHARE;
    random = new SplittableRandom(seed);
    network = new BareNetwork(random, this, List.of());
    network.exchangeCards();
    network.apply(FIRM, new Command.SetPause(Subtree.WHOLE, pause, Revision.ANY));
    for (LedgerName ledger : List.of(FIRM, MARKET)) {
      network.apply(ledger, new Command.SetPartials(Subtree.WHOLE, parts > 1, Revision.ANY));
      network.apply(ledger, new Command.Open(MAIN));
      endow(ledger, BareNetwork.DEPOSITORY, SHARE);
      endow(ledger, BareNetwork.CENTRAL_BANK, EURO);
    }
    network.runUntil(network.nowMillis() + GAP_MILLIS);
  }

  List<Desk> play() {
    long startMillis = network.nowMillis();
    creditsFromMillis = startMillis + FIRST_RUN_MILLIS;
    List<Supplier<Desk>> desks = new ArrayList<>();
    long atMillis = creditsFromMillis;
    for (int number = 0; number < DESKS; number++) {
      atMillis += (long) (GAP_MILLIS * random.nextExponential());
      desks.add(plan(number, atMillis));
    }
    network.runUntil(atMillis + 2 * TERM_MILLIS);
    return desks.stream().map(Supplier::get).toList();
  }

  private Supplier<Desk> plan(int number, long creditAtMillis) {
    AccountPath desk = new AccountPath("desk-" + number);
    long balance = random.nextBoolean() ? random.nextLong(1, UNITS) : UNITS;
    Deadline deadline = new Deadline(creditAtMillis + TERM_MILLIS / 6 + number);
    network.apply(FIRM, new Command.Open(desk));
    instruct(FIRM, new Order.Move(MAIN, desk, new Leg(asset, new Amount(balance))));

    // A buyer goes in parts only if it expects the rest of the cash.
    Ticket credit = instruct(FIRM, order(Side.RECEIVE, leg(asset, desk), null, deadline)).ticket();
    Order payment = order(Side.DELIVER, leg(asset, MAIN), null, deadline).withTicket(credit);
    network.at(creditAtMillis, () -> instruct(MARKET, payment));
    boolean sells = asset.equals(SHARE);
    trade(FIRM, MARKET, sells, desk, number, deadline);
    trade(MARKET, FIRM, !sells, MAIN, number, deadline);
    return () -> {
      long creditedMillis = requireNonNull(creditMillis.get(requireNonNull(credit).hash()));
      Long next = resumedMillis.ceiling(creditedMillis);
      return new Desk(
          (double) settled.getOrDefault(deadline, 0L) / UNITS,
          (next == null ? network.nowMillis() : next) - creditedMillis,
          (double) balance / UNITS);
    };
  }

  private void trade(
      LedgerName at, LedgerName with, boolean sells, AccountPath account, int number, Deadline by) {
    PartRule rule = new PartRule(new Leg(SHARE, new Amount(UNITS / parts)), false);
    ByName terms = new ByName(null, number + 1, 0, 0);
    instruct(
        at,
        order(sells ? Side.DELIVER : Side.RECEIVE, leg(SHARE, account), leg(EURO, account), by)
            .remarked(Remarks.NONE.splitting(rule))
            .named(new PartyNames(null, new PartyName(with.value()), terms)));
  }

  @Override
  public long delayMillis(LedgerName from, LedgerName to, Message message) {
    return 0;
  }

  @Override
  public void delivered(LedgerName from, LedgerName to, Message message) {
    long nowMillis = network.nowMillis();
    if (from.equals(FIRM)
        && message instanceof Message.Lock lock
        && lock.terms().leg().asset().equals(asset)) {
      locks.put(lock.attempt().hash(), lock.terms());
      if (nowMillis >= creditsFromMillis && resumed.add(lock.terms().deadline())) {
        resumedMillis.add(nowMillis);
      }
    } else if (to.equals(FIRM) && message instanceof Message.Settled outcome) {
      Terms trade = locks.remove(outcome.attempt().hash());
      if (trade == null) {
        creditMillis.put(outcome.attempt().hash(), nowMillis);
      } else if (nowMillis < creditsFromMillis) {
        settled.merge(trade.deadline(), trade.leg().amount().units(), Long::sum);
      }
    }
  }

  private void endow(LedgerName ledger, LedgerName root, Asset issued) {
    Split all = Split.of(issued, new Amount(PLENTY), MAIN);
    Deadline deadline = new Deadline(network.nowMillis() + TERM_MILLIS);
    network.apply(root, new Command.Open(MAIN));
    instruct(root, new Order.Issue(MAIN, all.leg()));
    Ticket ticket = instruct(ledger, order(Side.RECEIVE, all, null, deadline)).ticket();
    instruct(root, order(Side.DELIVER, all, null, deadline).withTicket(ticket));
  }

  private static Split leg(Asset of, AccountPath account) {
    return Split.of(of, new Amount(UNITS), account);
  }

  private Instruction instruct(LedgerName ledger, Order order) {
    return network.instruct(ledger, CLIENT, new Reference("r" + references++), order);
  }
}
