package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/** What one entry does is bounded by weight, so blocks cannot hold a ledger's loop. */
class BoundedWorkTest {
  private static final int ALLOCATIONS = 1_000;

  private final TestNetwork net = TestNetwork.standard();
  private final List<AccountPath> accounts = Orders.open(net, "alpha", "f/%d", ALLOCATIONS);
  private final Deadline deadline = net.in(600_000);

  @Test
  void creditsBehindAPauseDecodeNoBlock() {
    net.fund("alpha", SHARE, 1_000);
    AccountPath first = accounts.getFirst();
    Handle paused =
        net.instruct("alpha", Orders.sale(Split.of(SHARE, new Amount(1_000), first), deadline, 0));
    Split block = Orders.spread(SHARE, accounts, 1_000);
    Orders.fund(net, "alpha", block);
    Stream.generate(() -> net.instruct("alpha", Orders.sale(block, deadline, 0)))
        .limit(64)
        .forEach(rival -> assertThat(rival.status()).isEqualTo(SHORT));
    assertThat(paused.now().standing().cause()).isEqualTo(Standing.Cause.PAUSE);

    long before = allocatedBytes();
    for (int move = 0; move < 100; move++) {
      net.instruct("alpha", new Order.Move(MAIN, first, new Leg(SHARE, new Amount(1))));
    }

    assertThat(allocatedBytes() - before).isLessThan(50 << 20);
  }

  @Test
  void oneCreditFundsBlocksAFewAtATime() {
    Order sale = Orders.sale(Orders.spread(SHARE, accounts, 1), deadline, 5);
    List<Handle> sales = Stream.generate(() -> net.instruct("alpha", sale)).limit(40).toList();
    Orders.fund(net, "alpha", Orders.spread(SHARE, accounts, 40));
    assertThat(net.health("alpha").expects()).isBetween(1, 11);

    net.restoreTwin("alpha");
    net.pass(500);
    assertThat(sales).extracting(Handle::status).containsOnly(PENDING);
    assertThat(net.health("alpha").expects()).isEqualTo(40);
  }

  @Test
  void aDateOpensBlocksAFewAtATime() {
    Order.Settle receipt = Orders.receipt(Orders.spread(SHARE, accounts, 1), deadline);
    long dateMillis = net.nowMillis + 1_000;
    Order internal =
        new Order.Settle(Side.RECEIVE, receipt.securities(), null, deadline, new Scope(0), 0, null)
            .deferred(dateMillis, false);
    IntStream.range(0, 40).forEach(_ -> net.instruct("alpha", internal));

    net.tickAt(dateMillis);
    assertStartsAFewAtATime(() -> net.health("alpha").expects());
  }

  @Test
  void soDoesTheEndOfAStall() {
    net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), true));
    Order receipt = Orders.receipt(Orders.spread(SHARE, accounts, 1), deadline);
    IntStream.range(0, 40).forEach(_ -> net.instruct("alpha", receipt));

    net.apply("alpha", new Command.LinkState(new LedgerName("cust1"), false));
    net.tickAt(net.nowMillis + 5_000);
    assertStartsAFewAtATime(() -> net.health("alpha").expects());
  }

  @Test
  void andRetriesThatALongEntryHasMadeDueTogether() {
    Orders.fund(net, "alpha", Orders.spread(EURO, accounts, 40));
    for (int block = 0; block < 40; block++) {
      Order absent = Orders.receipt(split(EURO, ALLOCATIONS), deadline).deferred(0, true);
      net.instruct(
          "alpha",
          Orders.payment(Orders.spread(EURO, accounts, 1), net.instruct("beta", absent), 5));
    }
    while (net.health("alpha").locks() > 0) {
      net.pass(1);
    }

    net.hold(_ -> true);
    net.tickAt(net.nowMillis + 1_000);
    assertStartsAFewAtATime(() -> net.health("alpha").locks());
  }

  @Test
  void smallPayersOfInternalBlocksStartAFewAtATimeAndKeepTheirPriority() {
    net.fund("alpha", EURO, 40 * ALLOCATIONS);
    List<Handle> blocks =
        Stream.generate(() -> internal(Orders.spread(EURO, accounts, 1), 0, null))
            .limit(40)
            .toList();
    Handle plain = internal(Split.of(EURO, new Amount(ALLOCATIONS), accounts.getFirst()), 0, null);
    net.pass(100);

    blocks.forEach(block -> internal(split(EURO, ALLOCATIONS), 5, block.ticket()));
    internal(split(EURO, ALLOCATIONS), 0, plain.ticket());

    assertStartsAFewAtATime(
        () -> (int) blocks.stream().filter(block -> block.status() == SETTLED).count());
    assertThat(plain.status()).isEqualTo(PENDING);
  }

  @Test
  void blocksExpireAFewAtATime() {
    openBlocksThatNeverTrade();
    net.idle("alpha", 600_000);
    assertTheyHaveEndedAFewAtATime();
  }

  @Test
  void andSoTheyDoAfterAGapInTheLog() {
    openBlocksThatNeverTrade();
    net.nowMillis = deadline.epochMillis();
    net.idle("alpha", 10_000);
    assertTheyHaveEndedAFewAtATime();
  }

  private void openBlocksThatNeverTrade() {
    Order sale = Orders.sale(Orders.spread(SHARE, accounts, 1), deadline, 5);
    IntStream.range(0, 400).forEach(_ -> net.instruct("alpha", sale));
  }

  /** The bound is the simulator's. */
  private void assertTheyHaveEndedAFewAtATime() {
    assertThat(net.health("alpha").openInstructions()).isZero();
    assertThat(net.ledgers.get("alpha").mostWorkOfAnEntry()).isLessThan(330_000);
  }

  /** A payment if it has a ticket, and otherwise a receipt. */
  private Handle internal(Split cash, int priority, @Nullable Ticket ticket) {
    Side side = ticket == null ? Side.RECEIVE : Side.DELIVER;
    return net.instruct(
        "alpha", new Order.Settle(side, null, cash, deadline, new Scope(0), priority, ticket));
  }

  private void assertStartsAFewAtATime(IntSupplier started) {
    assertThat(started.getAsInt()).isBetween(1, 11);
    net.restoreTwin("alpha");
    net.pass(100);
    assertThat(started.getAsInt()).isEqualTo(40);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
