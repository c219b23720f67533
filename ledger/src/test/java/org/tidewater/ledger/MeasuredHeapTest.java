package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.split;

import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;

/** A heap of 2.5 times the limit must hold two ledgers, so each may take 1.25 times its count. */
class MeasuredHeapTest {
  private static final int ALLOCATIONS = 1_000;

  private final TestNetwork net = TestNetwork.standard();
  private final Deadline deadline = net.in(86_400_000);

  @Test
  void holdingsFiveLevelsDeep() {
    List<AccountPath> leaves = Orders.open(net, "alpha", "f%d/region/desk/strategy/book", 60);
    for (int security = 0; security < 3_100; security++) {
      Orders.fund(net, "alpha", Orders.spread(Orders.isin(security), leaves, 1));
    }
    assertFitsItsCount();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void shortSalesThatEachHaveALineOfTheirOwn(int priority) {
    List<AccountPath> accounts = Orders.open(net, "alpha", "f/%d", ALLOCATIONS);
    for (int security = 0; security < 20; security++) {
      for (AccountPath account : accounts) {
        Split shares = Split.of(Orders.isin(security), new Amount(1), account);
        net.instruct("alpha", Orders.sale(shares, deadline, priority));
      }
    }
    assertFitsItsCount();

    // Beside a desk they all pause once they are funded, and those with a priority keep their
    // funds.
    Orders.giveADesk(net, "alpha");
    for (int security = 0; security < 20; security++) {
      Orders.fund(net, "alpha", Orders.spread(Orders.isin(security), accounts, 1));
    }
    net.idle("alpha", 500);
    assertFitsItsCount();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false"})
  void blocksThatKeepTheirFunds(int sharing, boolean raisedLater) {
    List<AccountPath> accounts = Orders.open(net, "alpha", "f/%d", ALLOCATIONS);
    for (int block = 0; block < 50; block++) {
      Split shares = Orders.spread(Orders.isin(block / sharing), accounts, 1);
      Orders.fund(net, "alpha", split(shares.asset(), ALLOCATIONS));
      Handle sale = net.instruct("alpha", Orders.sale(shares, deadline, raisedLater ? 0 : 5));
      net.apply("alpha", new Control.Prioritise(CLIENT, sale.first.reference(), 5, Revision.FIRST));
      Orders.fund(net, "alpha", shares);
      net.idle("alpha", 10);
      assertThat(sale.now().standing().cause()).isEqualTo(Standing.Cause.PAUSE);
    }
    assertFitsItsCount();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aLedgerThatRandomWorkHasFilled(long seed) {
    RandomFill fill = new RandomFill(net, seed, 16);
    fill.untilRefused();
    assertFitsItsCount();

    // What was accepted now takes its claims, pauses and records, and none can be refused.
    fill.fundEverything();
    assertFitsItsCount();
  }

  @Test
  void aRootThatRemembersAnAttemptForEachMillisecond() {
    net.fund("alpha", EURO, 40_000);
    for (int payment = 0; payment < 40_000; payment++) {
      Handle receiver = net.expect("bank2", EURO, 1);
      net.run();
      net.buy("alpha", receiver);
      net.pass(payment % 4 == 0 ? 1 : 0);
    }
    net.hops.clear();
    assertFitsItsCount("C");
  }

  private void assertFitsItsCount() {
    assertFitsItsCount("alpha");
  }

  /** It weighs a copy, which has the same tables and none of the test's own objects. */
  private void assertFitsItsCount(String name) {
    net.acknowledgeAll();
    net.restoreTwin(name);
    Ledger ledger = net.ledgers.get(name);
    List<byte[]> snapshot = ledger.snapshot();
    long before = heapBytes();
    Ledger copy = Ledger.restore(ledger.config(), snapshot, ledger.shelf(), new Salt(1));
    long measured = heapBytes() - before;
    assertThat(copy.snapshot()).containsExactlyElementsOf(snapshot);

    assertThat(measured).isBetween(copy.usedBytes() / 4, copy.usedBytes() * 5 / 4);
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
