package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limit;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;

/** Whatever fills a ledger, it refuses more before it is over its memory limit, and recovers. */
class MemoryLimitTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final Result FULL = new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);

  private final TestNetwork net = TestNetwork.standard(Limits.DEFAULT);

  @Test
  void accountsLeaveRoomToTradeUntilTheLimitIsRaised() {
    net.fund("alpha", SHARE, 1);
    net.fund("beta", EURO, 1);
    fill("alpha", number -> net.apply("alpha", open(number)));

    assertThat(net.apply("alpha", open(0))).isEqualTo(Result.DONE);
    Handle buyer = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);

    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, 2));
    assertThat(net.apply("alpha", open(-1))).isEqualTo(Result.DONE);
  }

  @Test
  void blocksCountByTheirAllocationsAndGiveTheRoomBack() {
    IntStream.range(0, 100).forEach(number -> net.apply("beta", open(number)));
    List<Allocation> shares =
        IntStream.range(0, 100).mapToObj(n -> new Allocation(account(n), new Amount(1))).toList();
    Order block = receipt(new Split(EURO, shares));

    assertThat(fill("beta", _ -> net.submit("beta", block))).isBetween(20, 200);
    net.assertEverythingEnds();
    net.acknowledgeAll();
    assertThat(used("beta")).isLessThan(LIMIT_BYTES / 10);
  }

  @Test
  void aPriorityIsRefusedIfThereIsNoRoomForItsLien() {
    Split shares = Orders.spread(SHARE, Orders.open(net, "alpha", "f/%d", 1_000), 1);
    Order block = Orders.sale(shares, net.in(60_000), 0);
    List<Handle> sales = IntStream.range(0, 4).mapToObj(_ -> net.instruct("alpha", block)).toList();
    net.apply("alpha", new Command.RaiseLimit(Limit.MEMORY_MIB, 2));

    List<Handle> more = IntStream.range(0, 6).mapToObj(_ -> net.instruct("alpha", block)).toList();
    assertThat(prioritise(sales.getFirst(), 5)).isInstanceOf(Result.Accepted.class);
    assertThat(more.stream().map(sale -> prioritise(sale, 5)).toList()).endsWith(FULL);
    assertThat(prioritise(sales.getFirst(), 9)).isInstanceOf(Result.Accepted.class);
    net.assertEverythingEnds();
    net.acknowledgeAll();
    assertThat(used("alpha")).isLessThan(LIMIT_BYTES / 5);
  }

  private Result prioritise(Handle party, int priority) {
    Revision seen = party.now().standing().priorityRevision();
    return net.apply(
        party.ledger,
        new Control.Prioritise(TestNetwork.CLIENT, party.first.reference(), priority, seen));
  }

  @Test
  void holdingsCountAndFinishedInstructionsNeverFillALedger() {
    Order issue = new Order.Issue(MAIN, new Leg(SHARE, new Amount(1)));
    net.instruct("M", issue);
    long before = used("M");
    net.instruct("M", new Order.Issue(MAIN, new Leg(Asset.of("DE0007164600"), new Amount(1))));
    assertThat(used("M")).isGreaterThan(before);

    net.apply("M", new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    for (int i = 0; i < 400_000; i++) {
      assertThat(net.submit("M", issue)).isInstanceOf(Result.Accepted.class);
    }
  }

  @Test
  void messagesCountUntilTheyAreAcknowledged() {
    net.hold(hop -> hop.message() instanceof Message.Expect);
    net.expect("beta", EURO, 1);
    long queued = used("beta");
    net.release();
    net.run();
    net.acknowledgeAll();

    assertThat(used("beta")).isLessThan(queued);
  }

  @Test
  void oneChildsRecordsNeitherOverfillItsParentNorShutOutAnother() {
    net.fund("alpha", SHARE, 1);
    net.fund("gamma", EURO, 1);
    net.apply("C", new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    for (int i = 0; i < 8_000; i++) {
      net.submit("beta", receipt(TestNetwork.split(EURO, 1)));
      if (i % 100 == 0) {
        net.run();
        net.acknowledgeAll();
      }
    }
    Handle buyer = net.buy("gamma", net.sell("alpha", 1, 1));
    net.run();

    assertThat(used("C")).isBetween(LIMIT_BYTES / 10L, LIMIT_BYTES / 2L);
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void oneLongDeliveryTakesNoMoreLocksThanThereIsRoomFor() {
    net.fund("alpha", SHARE, 10_000);
    net.apply("cust1", new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    Terms terms =
        new Terms(Kind.TRANSFER, Scope.NETWORK, new Leg(SHARE, new Amount(1)), net.in(60_000));
    Cutoff cutoff = new Cutoff(net.nowMillis + 5_000);
    List<Message> locks =
        IntStream.range(0, 5_000)
            .<Message>mapToObj(
                _ -> new Message.Lock(new Attempt(net.drawSecret().hash(), cutoff), terms))
            .toList();
    Link link = net.ledgers.get("cust1").links().get(new LedgerName("alpha"));
    long roomBytes = LIMIT_BYTES - used("cust1");

    net.apply("cust1", new Command.Deliver(link.neighbour(), link.received() + 1, locks, 0));

    // Each is a record, and a message to the parent. A few other messages take room too.
    int most = (int) Math.ceilDiv(roomBytes, 160 + 256);
    assertThat(net.health("cust1").locks()).isBetween(most - 5, most);
  }

  @Test
  void aFundsUnmatchedSalesLeaveRoomAtAnInstitutionThatIsFullOfAccounts() {
    net.fund("alpha", SHARE, 1);
    net.fund("fund1", SHARE, 1);
    net.fund("beta", EURO, 1);
    fill("alpha", number -> net.apply("alpha", open(number)));
    for (int i = 0; i < 2_000; i++) {
      net.submit("fund1", Orders.sale(TestNetwork.split(SHARE, 1), net.in(60_000), 0));
      net.acknowledgeAll();
    }

    Handle buyer = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void theAttemptsThatARootRemembersCountAsMemory() {
    net.fund("alpha", SHARE, 500);
    net.fund("beta", EURO, 500);
    IntStream.range(0, 500).forEach(_ -> net.buy("beta", net.sell("alpha", 1, 1)));
    net.pass(500);
    net.acknowledgeAll();
    long remembering = used("C");

    net.pass(30_000);
    net.acknowledgeAll();

    assertThat(remembering - used("C")).isGreaterThan(500 * 32);
  }

  @Test
  void aLedgerPastItsShareRefusesOnlyNewWorkAndOnlyForSeconds() {
    net.fund("alpha", SHARE, 1);
    net.fund("beta", EURO, 1);
    Handle seller = net.sell("alpha", 1, 1);
    net.run();
    share("alpha", 200);
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", open(1))).isEqualTo(FULL);
    assertThat(net.submit("alpha", receipt(TestNetwork.split(EURO, 1)))).isEqualTo(FULL);
    Instruction sale = seller.first;
    Command repeat = new Command.Instruct(TestNetwork.CLIENT, sale.reference(), sale.order(), null);
    assertThat(net.apply("alpha", repeat)).isInstanceOf(Result.Accepted.class);
    net.buy("beta", seller);
    net.run();
    assertThat(seller.status()).isEqualTo(Status.SETTLED);

    net.pass(3_000);
    assertThat(net.apply("alpha", open(1))).isEqualTo(Result.DONE);
  }

  @Test
  void oneThatIsRefusedAccountsStillTrades() {
    net.fund("alpha", SHARE, 1);
    net.fund("beta", EURO, 1);
    share("alpha", 86);
    net.restoreTwin("alpha");

    assertThat(net.apply("alpha", open(1))).isEqualTo(FULL);
    Handle buyer = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aParentRefusesItsChildrensTradesOnlyInTheWorstShortage() {
    net.fund("alpha", SHARE, 2);
    net.fund("beta", EURO, 2);
    share("C", 96);
    Handle first = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    assertThat(first.status()).isEqualTo(Status.SETTLED);

    share("C", 101);
    Handle second = net.buy("beta", net.sell("alpha", 1, 1));
    net.run();
    assertThat(second.status()).isNotEqualTo(Status.SETTLED);
  }

  @Test
  void theLeastOfItsReplicasSharesCountsUntilItLapses() {
    share("alpha", 90);
    net.pass(2_000);
    share("alpha", 10);
    assertThat(net.apply("alpha", open(1))).isEqualTo(FULL);

    net.pass(1_000);

    assertThat(net.apply("alpha", open(1))).isEqualTo(Result.DONE);
  }

  /** Gives it a share of which it uses so much. Its accounts make one trade count for little. */
  private void share(String ledger, int percentUsed) {
    IntStream.range(1_000, 6_000).forEach(account -> net.apply(ledger, open(account)));
    net.apply(ledger, new Command.MemoryShare(used(ledger) * 100 / percentUsed, 0));
  }

  /** Returns how many were taken. */
  private int fill(String ledger, IntFunction<Result> add) {
    net.apply(ledger, new Command.RaiseLimit(Limit.MEMORY_MIB, 1));
    int taken = 0;
    while (!add.apply(taken).equals(FULL)) {
      assertThat(used(ledger)).isLessThan(LIMIT_BYTES);
      assertThat(taken++).isLessThan(100_000);
    }
    net.restoreTwin(ledger);
    return taken;
  }

  private long used(String ledger) {
    return net.ledgers.get(ledger).usedBytes();
  }

  private Order receipt(Split cash) {
    return new Order.Settle(Side.RECEIVE, null, cash, net.in(60_000), Scope.NETWORK, 0, null);
  }

  private static Command open(int number) {
    return new Command.Open(account(number));
  }

  private static AccountPath account(int number) {
    return new AccountPath("fund/a" + number);
  }
}
