package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A loss at a ledger with more open instructions than one entry may visit. */
class RebuildSweepsTest extends RebuildFixture {
  private static final int CROWD = 2_100;

  /** That any one entry has allocated at the latest copy of the books. */
  private long mostBytes;

  @Test
  void theyEndAFewAtATimeAndNoneSettlesMeanwhile() {
    crowd();
    Handle sale = net.sell("alpha", 40, 400);
    Handle last =
        net.instruct(
            "beta",
            TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0)
                .deferred(net.nowMillis + 5_000, false));
    backUp();
    net.nowMillis += 6_000;
    restore("beta");
    net.apply("beta", new Command.Tick());

    assertThat(net.ledgers.get("beta").oldInstructions().ending()).isBetween(1, CROWD);
    net.restoreTwin("beta");
    net.pass(5_000);
    assertThat(last.status()).isEqualTo(Status.LOST);
    assertThat(net.health("beta").openInstructions()).isZero();
    net.restoreTwin("beta");
  }

  @Test
  void noEntryOfARestoreGrowsWithTheOpenInstructions() {
    crowd();
    long few = bytesAllocatedByARestore();
    IntStream.range(0, 9).forEach(_ -> crowd());

    assertThat(bytesAllocatedByARestore()).isLessThan(few * 3 / 2);
  }

  private long bytesAllocatedByARestore() {
    // The first time also loads classes.
    for (int round = 0; round < 2; round++) {
      Ledger books = restoredCopy();
      books.config().neighbours().forEach(one -> apply(books, new Command.Compared(one, 0, 0)));
      while (books.rebuild().needsSteps()) {
        apply(books, new Rebuilding.BookMore(2_000));
      }
      apply(books, new Command.Tick());
      assertThat(books.oldInstructions().ending()).isPositive();
    }
    return mostBytes;
  }

  @Test
  @ExpectedToFail(value = "one-entry-walks-a-table", withExceptions = AssertionError.class)
  void norOfARebuild() {
    crowd();
    long few = bytesAllocatedToBeginARebuild();
    IntStream.range(0, 9).forEach(_ -> crowd());

    assertThat(bytesAllocatedToBeginARebuild()).isLessThan(few * 3 / 2);
  }

  private long bytesAllocatedToBeginARebuild() {
    for (int round = 0; round < 2; round++) {
      apply(restoredCopy(), new Rebuilding.Begin(net.nowMillis, List.of()));
    }
    return mostBytes;
  }

  private Ledger restoredCopy() {
    Ledger live = net.ledgers.get("beta");
    Ledger books = Ledger.restore(live.config(), live.snapshot(), live.shelf(), Salt.NONE);
    books.apply(net.nowMillis, new Command.Restored());
    mostBytes = 0;
    return books;
  }

  private void apply(Ledger books, Command command) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    books.apply(net.nowMillis, command);
    mostBytes = Math.max(mostBytes, threads.getCurrentThreadAllocatedBytes() - before);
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
