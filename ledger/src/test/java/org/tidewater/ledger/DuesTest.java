package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.protocol.message.Message;

/** What is due is counted late, and a reader cannot tell. */
class DuesTest {
  private final TestNetwork net = TestNetwork.standard();

  @Test
  void aFirstReadCountsAllThatIsOpenHoweverManyThereAre() {
    List<Handle> sales = Stream.generate(() -> net.sell("alpha", 2, 3)).limit(34_000).toList();
    sales.subList(0, 1_000).forEach(Handle::cancel);

    assertDue(33_000);
    sales.subList(1_000, 2_000).forEach(Handle::cancel);
    assertDue(32_000);
  }

  @Test
  void aLegThatWasBookedBeforeTheFirstReadIsNotDue() {
    net.fund("alpha", SHARE, 2);
    net.fund("beta", EURO, 3);
    net.hold(hop -> hop.message() instanceof Message.Decided);
    net.buy("beta", net.sell("alpha", 2, 3));
    net.run();

    assertThat(net.holding("alpha", MAIN, EURO).expected()).isZero();
    assertThat(net.holding("alpha", MAIN, SHARE).promised()).isEqualTo(2);
    net.release();
    assertDue(0);
  }

  @Test
  void aReplicaThatIsReadRefusesNoSoonerThanOneThatIsNot() {
    net.sell("alpha", 2, 3);
    long unreadBytes = net.ledgers.get("alpha").usedBytes();
    assertDue(1);

    assertThat(net.ledgers.get("alpha").usedBytes()).isEqualTo(unreadBytes);
    net.restoreTwin("alpha");
  }

  private void assertDue(long sales) {
    assertThat(net.holding("alpha", MAIN, SHARE).promised()).isEqualTo(2 * sales);
    assertThat(net.holding("alpha", MAIN, EURO).expected()).isEqualTo(3 * sales);
  }
}
