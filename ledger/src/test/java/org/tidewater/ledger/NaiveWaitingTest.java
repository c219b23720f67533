package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Shortfall;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/**
 * Seeded purchases, payments, blocks, dates, debits and stalls on three thin accounts. The model
 * has no lines and no claims: after each step it adds up what look-ups and balances say. A {@link
 * Contest} is judged by the {@link NaiveAllocator}.
 */
class NaiveWaitingTest {
  private static final long TERM_MILLIS = 40_000;

  private record Payer(Handle handle, Split cash, int priority, boolean isAwaited) {
    long need(AccountPath account) {
      return cash.allocations().stream()
          .filter(share -> share.account().equals(account))
          .mapToLong(share -> share.amount().units())
          .sum();
    }
  }

  private final TestNetwork net = TestNetwork.standard();
  private final List<AccountPath> desks = Orders.open(net, "alpha", "desk/%d", 3);
  private final List<Payer> payers = new ArrayList<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void reservationsAreCoveredAndKeptAndEveryCoveredTradeSettles(long seed) {
    random = new Random(seed);
    net.bids = seed % 2 == 0;
    net.fund("alpha", EURO, 1_000_000);
    net.fund("beta", SHARE, 1_000_000);
    Deadline deadline = net.in(TERM_MILLIS);
    for (int step = 0; step < 600; step++) {
      Map<Payer, Instruction> before = lookUpAll();
      Map<AccountPath, Long> balances = new LinkedHashMap<>();
      desks.forEach(desk -> balances.put(desk, balance(desk)));
      act(deadline, balances);
      Map<Payer, Instruction> after = lookUpAll();
      assertNoLowerTookReservedFunds(before, after, balances);
      assertReservationsAreCovered(after);
    }
    stall(false);
    net.pass(TERM_MILLIS);

    assertThat(payers).anyMatch(payer -> payer.handle().status() == SETTLED);
    assertThat(payers)
        .filteredOn(payer -> payer.isAwaited() && payer.handle().status() != SETTLED)
        .noneMatch(this::isCovered);
    net.assertEverythingEnds();
  }

  /** Set {@code contests} to the last seed for a longer search. */
  static LongStream contests() {
    return LongStream.rangeClosed(1, Long.getLong("contests", 150));
  }

  @ParameterizedTest
  @MethodSource("contests")
  void absenteesCostNoReadyInstructionItsDeadlineOrItsRank(long seed) {
    Contest contest = new Contest(seed);

    assertThat(NaiveAllocator.breachesOf(contest.play()))
        .as("seed %d: %s", seed, contest)
        .isEmpty();
  }

  @Test
  void aPaymentBesideAnAbsentPayersLockDoesNotStartTheWaitAgain() {
    absenteesCostNoReadyInstructionItsDeadlineOrItsRank(8604);
  }

  /** The holder needs 100, and a payment leaves 70 at 1,910 ms. */
  @Test
  void nobodyMakesWayForOneThatIsNoLongerCovered() {
    assertThat(new Contest(5737).play().sights())
        .filteredOn(sight -> sight.millis() > 1_910 && sight.millis() <= 1_910 + 250)
        .anyMatch(sight -> sight.available().getFirst() < 70);
  }

  @Test
  void aPurchaseWhoseAccountIsEmptiedWhileItsSellerIsAwayIsShort() {
    net.fund("alpha", EURO, 100);
    Split cash = split(EURO, 100);
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER, split(SHARE, 1), cash, net.in(TERM_MILLIS), Scope.NETWORK, 0, null);
    Handle seller = net.instruct("beta", sale.deferred(0, true));
    Handle buyer = net.instruct("alpha", Orders.purchase(cash, seller, 0));
    net.pass(3_000);
    Leg some = new Leg(EURO, new Amount(30));

    net.instruct("alpha", new Order.Move(MAIN, desks.getFirst(), some));

    assertThat(buyer.status()).isEqualTo(Status.SHORT);
    assertThat(buyer.now().standing().shortfall()).isEqualTo(new Shortfall(MAIN, 30, 1));
    Ledger alpha = net.ledgers.get("alpha");
    var query =
        new OpenInstructions.Query(
            Subtree.WHOLE, Set.of(OpenInstructions.Stage.SHORT), null, null, null, null, null, 9);
    assertThat(alpha.allOpenInstructions(query, net.nowMillis).get().rows()).hasSize(1);

    net.instruct("alpha", new Order.Move(desks.getFirst(), MAIN, some));
    assertThat(buyer.status()).isEqualTo(PENDING);
    assertThat(alpha.allOpenInstructions(query, net.nowMillis).get().rows()).isEmpty();
  }

  /** Adds what it credits to {@code balances}. */
  private void act(Deadline deadline, Map<AccountPath, Long> balances) {
    AccountPath desk = desks.get(random.nextInt(desks.size()));
    Leg leg = new Leg(EURO, new Amount(random.nextLong(1, 30)));
    int dice = random.nextInt(100);
    if (dice < 15) {
      instruct(deadline);
    } else if (dice < 33) {
      net.instruct("alpha", new Order.Move(MAIN, desk, leg));
      balances.merge(desk, leg.amount().units(), Long::sum);
    } else if (dice < 39) {
      net.submit("alpha", new Order.Move(desk, MAIN, leg));
    } else if (dice < 43) {
      stall(random.nextBoolean());
    } else if (dice < 48) {
      net.restoreTwin("alpha");
    } else {
      net.pass(random.nextInt(80));
    }
  }

  private void instruct(Deadline deadline) {
    List<AccountPath> shuffled = new ArrayList<>(desks);
    Collections.shuffle(shuffled, random);
    Split cash =
        Orders.spread(EURO, shuffled.subList(0, random.nextInt(1, 4)), random.nextLong(1, 25));
    Split whole = split(EURO, cash.leg().amount().units());
    int priority = random.nextInt(10);
    boolean isAwaited = random.nextInt(5) > 0;
    boolean isPayment = random.nextInt(3) == 0;
    Order.Settle theirs =
        isPayment
            ? Orders.receipt(whole, deadline)
            : new Order.Settle(
                Side.DELIVER, split(SHARE, 1), whole, deadline, Scope.NETWORK, 0, null);
    Handle other = net.instruct("beta", theirs.deferred(0, !isAwaited));
    Order.Settle ours =
        isPayment ? Orders.payment(cash, other, priority) : Orders.purchase(cash, other, priority);
    long dateMillis = random.nextInt(4) == 0 ? (net.nowMillis / 2_000 + 1) * 2_000 : 0;
    Handle handle = net.instruct("alpha", ours.deferred(dateMillis, false));
    payers.add(new Payer(handle, cash, priority, isAwaited));
  }

  private void assertNoLowerTookReservedFunds(
      Map<Payer, Instruction> before,
      Map<Payer, Instruction> after,
      Map<AccountPath, Long> balances) {
    List<Payer> reserving =
        before.keySet().stream()
            .filter(payer -> reserves(before.get(payer)) && reserves(after.get(payer)))
            .filter(payer -> attempts(before.get(payer)) == attempts(after.get(payer)))
            .toList();
    for (Payer payer : payers) {
      if (attempts(after.get(payer)) > attempts(before.get(payer))) {
        for (Allocation share : payer.cash().allocations()) {
          long kept =
              reserving.stream()
                  .filter(other -> other.priority() > payer.priority())
                  .mapToLong(other -> other.need(share.account()))
                  .sum();
          assertThat(share.amount().units())
              .isLessThanOrEqualTo(balances.get(share.account()) - kept);
        }
      }
    }
  }

  private void assertReservationsAreCovered(Map<Payer, Instruction> states) {
    assertThat(payers)
        .filteredOn(payer ->
            reserves(states.get(payer)) && (payer.priority() > 0 || isPaused(states.get(payer))))
        .allMatch(this::isCovered);
  }

  private static boolean reserves(Instruction state) {
    return state.status() == PENDING && state.standing().cause() != Standing.Cause.OTHER_SIDE;
  }

  private static boolean isPaused(Instruction state) {
    return state.standing().cause() == Standing.Cause.PAUSE;
  }

  /** A buyer counts an attempt when it locks. */
  private static int attempts(Instruction state) {
    return state == null ? 0 : state.timeline().attempts();
  }

  private boolean isCovered(Payer payer) {
    return desks.stream().allMatch(desk -> payer.need(desk) <= balance(desk));
  }

  private Map<Payer, Instruction> lookUpAll() {
    Map<Payer, Instruction> states = new LinkedHashMap<>();
    payers.forEach(payer -> states.put(payer, payer.handle().now()));
    return states;
  }

  private long balance(AccountPath desk) {
    return net.holding("alpha", desk, EURO).balance().units();
  }

  private void stall(boolean stalled) {
    net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), stalled));
  }
}
