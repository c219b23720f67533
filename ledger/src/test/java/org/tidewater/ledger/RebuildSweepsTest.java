package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A loss at a ledger with more open instructions than one entry may visit. */
class RebuildSweepsTest extends RebuildFixture {
  private static final int CROWD = 2_100;

  @Test
  void theQuarantineEndsAFewAtATimeAndRivalsFarApartStillGiveWay() {
    Handle sale = net.sell("alpha", 40, 400);
    Order.Settle order = TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0);
    Handle right = net.instruct("beta", order);
    net.run();
    rebuild("beta");
    claim(right);
    crowd();
    Handle wrong = net.instruct("beta", order.deferred(SettlementDate.NONE, true));
    wrong.cancel();

    net.apply("beta", new Command.ClearAlarms(Revision.ANY));
    assertThat(wrong.status().isFinal()).isFalse();
    net.restoreTwin("beta");
    net.pass(10);

    assertThat(List.of(right.status(), wrong.status()))
        .containsExactly(Status.SETTLED, Status.CANCELLED);
    net.restoreTwin("beta");
  }

  @Test
  void aLookAlikeDoesNotSettleBeforeTheSweepReachesIt() {
    net.goBack("beta", RebuildFixture.withoutTicketMarks(net.ledgers.get("beta").snapshot()));
    net.fund("beta", TestNetwork.SHARE, 100);
    backUp();
    Handle sale = net.sell("beta", 40, 400);
    net.buy("gamma", sale);
    net.pass(5_000);
    rebuild("beta");
    goOn("beta");
    net.pass(10_000);
    crowd();
    Handle copy = net.sell("beta", 40, 400);
    net.apply("beta", new Control.Hold(CLIENT, copy.first.reference(), false));
    net.run();

    net.apply("beta", new Clearing.Allocate(sale.first.hash(), null, TestNetwork.MAIN));
    assertThat(copy.now().standing().held()).as("visited by the same entry").isFalse();
    net.restoreTwin("beta");
    net.buy("gamma", copy);
    net.pass(10);

    assertThat(copy.status()).isEqualTo(Status.HELD);
    net.restoreTwin("beta");
  }

  @Test
  @ExpectedToFail(value = "one-entry-walks-a-table", withExceptions = AssertionError.class)
  void noEntryOfARestoreGrowsWithTheOpenInstructions() {
    crowd();
    long few = bytesAllocatedByARestore();
    IntStream.range(0, 9).forEach(_ -> crowd());

    assertThat(bytesAllocatedByARestore()).isLessThan(few * 3 / 2);
  }

  private long bytesAllocatedByARestore() {
    Ledger live = net.ledgers.get("beta");
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = 0;
    // The first time also loads classes.
    for (int round = 0; round < 2; round++) {
      Ledger books = Ledger.restore(live.config(), live.snapshot(), live.shelf(), Salt.NONE);
      books.apply(net.nowMillis, new Command.Restored());
      long before = threads.getCurrentThreadAllocatedBytes();
      live.config()
          .neighbours()
          .forEach(one -> books.apply(net.nowMillis, new Command.Compared(one, 0, 0)));
      bytes = threads.getCurrentThreadAllocatedBytes() - before;
    }
    return bytes;
  }

  private void crowd() {
    Order.Settle receipt =
        new Order.Settle(
            Side.RECEIVE,
            null,
            TestNetwork.split(TestNetwork.EURO, 1),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null);
    IntStream.range(0, CROWD)
        .forEach(_ -> net.instruct("beta", receipt.deferred(SettlementDate.NONE, true)));
  }
}
