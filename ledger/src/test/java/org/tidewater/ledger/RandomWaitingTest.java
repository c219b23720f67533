package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;

/** Seeded blocks, priorities, credits, absent buyers and stalls, all on three thin accounts. */
class RandomWaitingTest {
  private static final List<AccountPath> DESKS =
      Stream.of("a", "b", "c").map(AccountPath::new).toList();

  private record Sale(Handle seller, List<Allocation> allocations) {}

  @Property(tries = 40)
  void onceAllIsQuietNoSaleThatCouldSettleIsStillWaiting(@ForAll long seed) {
    TestNetwork net = TestNetwork.standard();
    net.bids = seed % 2 == 0;
    net.fund("alpha", SHARE, 1_000_000);
    net.fund("beta", EURO, 1_000_000);
    DESKS.forEach(desk -> net.apply("alpha", new Command.Open(desk)));
    List<Sale> sales = trade(net, new Random(seed));
    net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), false));
    net.pass(15_000);

    assertThat(sales).anyMatch(sale -> sale.seller().status() == Status.SETTLED);
    assertThat(sales)
        .filteredOn(sale -> !sale.seller().status().isFinal())
        .noneMatch(sale -> isFunded(net, sale));
    net.pass(61_000);
    net.assertAtRest();
  }

  private static List<Sale> trade(TestNetwork net, Random random) {
    List<Sale> sales = new ArrayList<>();
    List<Runnable> checks = new ArrayList<>();
    for (int step = 0; step < 1_500; step++) {
      if (step % 200 == 0) {
        // A snapshot is written later, and must not show what has happened to the lines since.
        Snapshot frozen = net.ledgers.get("alpha").freeze();
        String then = net.ledgers.get("alpha").freeze().hash();
        checks.add(() -> assertThat(frozen.hash()).isEqualTo(then));
      }
      if (step % 10 == 0) {
        checks.add(listingAsOfNow(net));
      }
      int dice = random.nextInt(100);
      if (dice < 25) {
        Sale sale = offer(net, random);
        if (random.nextInt(5) > 0) {
          net.buy("beta", sale.seller());
          sales.add(sale);
        }
      } else if (dice < 65) {
        Leg credit = new Leg(SHARE, new Amount(random.nextLong(1, 20)));
        net.instruct("alpha", new Order.Move(MAIN, DESKS.get(random.nextInt(3)), credit));
      } else if (dice < 67 && !sales.isEmpty()) {
        sales.get(random.nextInt(sales.size())).seller().cancel();
      } else if (dice < 70) {
        net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), random.nextInt(4) == 0));
      } else if (dice < 75) {
        net.restoreTwin("alpha");
      } else {
        net.pass(random.nextInt(60));
      }
    }
    checks.forEach(Runnable::run);
    return sales;
  }

  /** Checks, later, that a whole listing taken now says what look-ups do now. */
  private static Runnable listingAsOfNow(TestNetwork net) {
    Ledger alpha = net.ledgers.get("alpha");
    OpenInstructions.Query all = ListingTest.query(null, 1);
    List<Instruction> lookedUp =
        alpha.allOpenInstructions(all, net.nowMillis).get().rows().stream()
            .map(row -> alpha.lookUp(row.client(), row.place().reference()))
            .toList();
    var frozen = alpha.allOpenInstructions(all, net.nowMillis);
    return () ->
        assertThat(frozen.get().rows()).map(OpenInstructions.Row::instruction).isEqualTo(lookedUp);
  }

  private static Sale offer(TestNetwork net, Random random) {
    List<AccountPath> desks = new ArrayList<>(DESKS);
    Collections.shuffle(desks, random);
    long most = random.nextInt(10) == 0 ? 100 : 10;
    List<Allocation> allocations =
        desks.subList(0, random.nextInt(1, 4)).stream()
            .map(desk -> new Allocation(desk, new Amount(random.nextLong(1, most))))
            .toList();
    Order order =
        new Order.Settle(
            Side.DELIVER,
            new Split(SHARE, allocations),
            TestNetwork.split(EURO, 1),
            net.in(60_000),
            Scope.NETWORK,
            random.nextInt(10) / 8,
            null);
    return new Sale(net.instruct("alpha", order), allocations);
  }

  private static boolean isFunded(TestNetwork net, Sale sale) {
    return sale.allocations().stream()
        .allMatch(part ->
            net.holding("alpha", part.account(), SHARE).balance().units() >= part.amount().units());
  }
}
