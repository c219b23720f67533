package org.tidewater.ledger;

import static java.util.stream.Collectors.joining;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Balances.Holding;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/**
 * Seeded trades, payments and blocks that compete for two thin accounts, over links that take time.
 * Their counterparties are ready, late or absent. All times run from the start of the contest.
 */
final class Contest {
  static final long NEVER = 1_000_000_000;
  static final long BALANCE = 100;
  static final long END_MILLIS = 80_000;

  /**
   * @param need from each of its accounts
   * @param readyMillis when its counterparty is there
   */
  record Entrant(
      int id,
      boolean isPayment,
      int priority,
      long need,
      List<Integer> accounts,
      long dueMillis,
      boolean isDated,
      long deadlineMillis,
      long readyMillis) {}

  /** What became of an entrant. {@code lockedMillis} is of the attempt that settled, or NEVER. */
  record Fate(Entrant entrant, Status status, long lockedMillis, long expiryMillis) {}

  /** What a client can see after a command, of the accounts and of each entrant that is open. */
  record Sight(
      long millis,
      boolean isStalled,
      List<Long> balances,
      List<Long> available,
      Map<Entrant, Seen> open) {}

  /** {@code pausedUntilMillis} is 0 unless it is paused. */
  record Seen(Status status, int attempts, long pausedUntilMillis, long expiryMillis) {}

  record Outcome(
      List<Sight> sights,
      List<Fate> fates,
      long hopMillis,
      long creditMillis,
      long stallMillis,
      long stallEndMillis,
      boolean paymentsAreOfCash) {}

  private record Event(long atMillis, Runnable action) {}

  private static final long SET_UP_MILLIS = -2_000;

  private final TestNetwork net = TestNetwork.standard();
  private final List<AccountPath> accounts = Orders.open(net, "alpha", "thin/%d", 2);
  private final List<Entrant> entrants = new ArrayList<>();
  private final Map<Entrant, Handle> handles = new LinkedHashMap<>();
  private final List<Event> events = new ArrayList<>();
  private final List<Sight> sights = new ArrayList<>();
  private final long zeroMillis = net.nowMillis - SET_UP_MILLIS;
  private final Random random;
  private final Asset asset;
  private final boolean pauses;
  private final long hopMillis;
  private final long creditMillis;
  private final long stallMillis;
  private final long stallEndMillis;
  private boolean isStalled;
  private List<Fate> fates = List.of();

  Contest(long seed) {
    random = new Random(new Random(seed).nextLong());
    net.entropy = new Random(seed);
    net.bids = random.nextInt(4) > 0;
    asset = random.nextBoolean() ? EURO : SHARE;
    pauses = random.nextBoolean();
    hopMillis = pick(2, 5, 20);
    creditMillis = pick(SET_UP_MILLIS, SET_UP_MILLIS, 1_000, 8_000);
    stallMillis = random.nextInt(6) == 0 ? creditMillis + random.nextLong(1, 8_000) : NEVER;
    stallEndMillis = stallMillis + pick(500, 4_000, 25_000);
    drawEntrants();
  }

  /** Those who hold things up mostly have the higher priorities. */
  private void drawEntrants() {
    int paymentsInFour = random.nextInt(5);
    long absentees = pick(1, 1, 2, 3, 6, 40);
    long apartMillis = pick(0, 0, 0, 100, 1_200);
    int sharedPriority = random.nextBoolean() ? random.nextInt(10) : -1;
    for (int count = 0; count < absentees; count++) {
      long dueMillis = count * apartMillis;
      draw(
          random.nextInt(4) < paymentsInFour,
          sharedPriority < 0 ? random.nextInt(1, 10) : sharedPriority,
          dueMillis,
          pick(30_000, 3_600_000, 3_600_000),
          absentees < 4 && random.nextBoolean() ? dueMillis + pick(800, 6_000, 15_000) : NEVER);
    }
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      draw(
          random.nextBoolean(),
          (int) pick(0, 0, 0, 1, 4, 8),
          pick(0, 0, 300, 5_000),
          pick(10_200, 15_000, 30_000, 60_000, 3_600_000),
          SET_UP_MILLIS);
    }
  }

  private void draw(boolean isPayment, int priority, long dueMillis, long term, long readyMillis) {
    entrants.add(
        new Entrant(
            entrants.size(),
            isPayment,
            priority,
            pick(30, 60, 100, 100),
            random.nextInt(5) > 0
                ? List.of(0)
                : random.nextBoolean() ? List.of(0, 1) : List.of(1, 0),
            dueMillis,
            random.nextInt(3) == 0,
            dueMillis + term,
            readyMillis));
  }

  private long pick(long... choices) {
    return choices[random.nextInt(choices.length)];
  }

  Outcome play() {
    if (pauses) {
      Orders.giveADesk(net, "alpha");
    }
    net.fund("beta", asset.equals(EURO) ? SHARE : EURO, 1_000);
    at(creditMillis, () -> Orders.fund(net, "alpha", Orders.spread(asset, accounts, BALANCE)));
    entrants.forEach(one -> at(one.isDated() ? SET_UP_MILLIS : one.dueMillis(), () -> enter(one)));
    at(stallMillis, () -> stall(true));
    at(stallEndMillis, () -> stall(false));
    net.afterEach =
        ledger -> {
          if (ledger.equals("alpha")) {
            look();
          }
        };
    while (net.nowMillis < zeroMillis + END_MILLIS) {
      step();
    }
    look();
    fates = entrants.stream().map(this::fateOf).toList();
    net.restoreTwin("alpha");
    return new Outcome(
        sights, fates, hopMillis, creditMillis, stallMillis, stallEndMillis, asset.equals(EURO));
  }

  private void look() {
    Map<Entrant, Seen> open = new LinkedHashMap<>();
    handles.forEach((one, handle) -> {
      Instruction now = handle.now();
      if (!now.status().isFinal()) {
        long untilMillis = now.standing().pausedUntilMillis();
        open.put(
            one,
            new Seen(
                now.status(),
                now.timeline().attempts(),
                untilMillis == 0 ? 0 : untilMillis - zeroMillis,
                now.timeline().expiryMillis() - zeroMillis));
      }
    });
    List<Holding> held = accounts.stream().map(one -> net.holding("alpha", one, asset)).toList();
    long millis = net.nowMillis - zeroMillis;
    sights.add(
        new Sight(
            millis,
            isStalled,
            held.stream().map(one -> one.balance().units()).toList(),
            held.stream().map(one -> one.balance().units() - one.locked().units()).toList(),
            open));
  }

  /** It is seen for the first time once it has been instructed. */
  private Handle instruct(Entrant one, Order order) {
    Consumer<String> onlooker = net.afterEach;
    net.afterEach = _ -> {};
    handles.put(one, net.instruct("alpha", order));
    net.afterEach = onlooker;
    look();
    return handles.get(one);
  }

  private void at(long millis, Runnable action) {
    events.add(new Event(zeroMillis + millis, action));
    events.sort(Comparator.comparingLong(Event::atMillis));
  }

  private void step() {
    while (!events.isEmpty() && events.getFirst().atMillis() <= net.nowMillis) {
      events.removeFirst().action().run();
    }
    new SlowLinks(net, hopMillis)
        .step(events.isEmpty() ? Long.MAX_VALUE : events.getFirst().atMillis());
    if (random.nextInt(300) == 0) {
      net.restoreTwin("alpha");
    }
  }

  private void enter(Entrant one) {
    Split ours =
        Orders.spread(asset, one.accounts().stream().map(accounts::get).toList(), one.need());
    Split whole = split(asset, ours.leg().amount().units());
    Deadline deadline = new Deadline(zeroMillis + one.deadlineMillis());
    long dateMillis = one.isDated() ? zeroMillis + one.dueMillis() : 0;
    boolean isLate = one.readyMillis() > one.dueMillis();
    boolean isHeld = one.readyMillis() == NEVER;
    long theirDateMillis = isLate && !isHeld ? zeroMillis + one.readyMillis() : 0;
    if (!one.isPayment() && asset.equals(SHARE)) {
      Handle sale =
          instruct(one, Orders.sale(ours, deadline, one.priority()).deferred(dateMillis, false));
      net.instruct(
          "beta", Orders.purchase(split(EURO, 1), sale, 0).deferred(theirDateMillis, isHeld));
      return;
    }
    Order.Settle theirs =
        one.isPayment()
            ? Orders.receipt(whole, deadline)
            : new Order.Settle(
                Side.DELIVER, split(SHARE, 1), whole, deadline, Scope.NETWORK, 0, null);
    Handle other = net.instruct("beta", theirs.deferred(theirDateMillis, isHeld));
    Order.Settle order =
        one.isPayment()
            ? Orders.payment(ours, other, one.priority())
            : Orders.purchase(ours, other, one.priority());
    instruct(one, order.deferred(dateMillis, false));
  }

  /** Trades and payments of cash wait it out. Transfers of shares go on. */
  private void stall(boolean stalled) {
    isStalled = stalled;
    net.apply("alpha", new Command.LinkState(new LedgerName("bank1"), stalled));
  }

  private Fate fateOf(Entrant one) {
    Handle handle = handles.get(one);
    long lockedMillis =
        handle.status() == Status.SETTLED
            ? handle.now().timeline().lockedMillis() - zeroMillis
            : NEVER;
    return new Fate(
        one, handle.status(), lockedMillis, handle.now().timeline().expiryMillis() - zeroMillis);
  }

  @Override
  public String toString() {
    return "%s, bids %b, pauses %b, hops of %d ms, credit at %d, stall from %d to %d%n%s"
        .formatted(
            asset,
            net.bids,
            pauses,
            hopMillis,
            creditMillis,
            stallMillis,
            stallEndMillis,
            fates.stream().map(Fate::toString).collect(joining("\n")));
  }
}
