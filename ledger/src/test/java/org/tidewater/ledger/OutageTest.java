package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.LedgerName;

/** A stall above a fund's institution lets its attempts be matched, and then fails each of them. */
class OutageTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestNetwork net = TestNetwork.standard();
  private final SlowLinks links = new SlowLinks(net, 2);

  @BeforeEach
  void fund() {
    net.fund("beta", SHARE, 100);
    net.fund("fund1", EURO, 1_000);
    net.fund("gamma", EURO, 1_000);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 60000, false", "1, 10500, false", "1, 60000, true", "1, 10500, true",
    "3, 60000, false", "3, 60000, true", "9, 60000, false", "9, 60000, true"
  })
  void salesWhoseBuyerCannotPayMakeWay(int sales, long termMillis, boolean pauses) {
    if (pauses) {
      Orders.giveADesk(net, "beta");
    }

    assertThat(outcomeBehind(sales, termMillis)).isEqualTo(SETTLED);
  }

  @Test
  void severalForTheSameSharesMakeWayAsSoonAsOne() {
    assertThat(outcomeBehind(3, 10_500)).isEqualTo(SETTLED);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 500, 800})
  void butNotIfTheStallEndsWithinASecond(long millis) {
    stall("alpha", "bank1", true);
    Handle high = sale("beta", "fund1", 1, HOUR_MILLIS);
    links.pass(200);
    Handle low = sale("beta", "gamma", 0, HOUR_MILLIS);
    links.pass(millis);
    stall("alpha", "bank1", false);

    links.pass(10_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 25_000, 26_500, 28_000, 60_000})
  void aSaleWhoseOwnRouteFailsItsAttemptsKeepsItsShares(long millis) {
    net.fund("fund2", SHARE, 100);
    net.fund("beta", EURO, 1);
    stall("alpha", "cust1", true);
    Handle high = sale("fund2", "beta", 1, HOUR_MILLIS);
    links.pass(200);
    Handle low = sale("fund2", "gamma", 0, HOUR_MILLIS);
    for (long passed = 0; passed < millis; passed += 500) {
      links.pass(500);
      assertThat(low.status()).isEqualTo(SHORT);
    }
    stall("alpha", "cust1", false);

    links.pass(10_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  /** Of a sale on a sound route, behind so many of higher priorities that each need every share. */
  private Status outcomeBehind(int sales, long termMillis) {
    stall("alpha", "bank1", true);
    for (int priority = 1; priority <= sales; priority++) {
      sale("beta", "fund1", priority, HOUR_MILLIS);
    }
    links.pass(3_000);
    Handle low = sale("beta", "gamma", 0, termMillis);
    net.restoreTwin("beta");
    links.pass(termMillis);
    return low.status();
  }

  private Handle sale(String seller, String buyer, int priority, long termMillis) {
    Handle sale =
        net.instruct(seller, Orders.sale(split(SHARE, 100), net.in(termMillis), priority));
    net.buy(buyer, sale);
    return sale;
  }

  private void stall(String ledger, String parent, boolean stalled) {
    net.apply(ledger, new Command.LinkState(new LedgerName(parent), stalled));
  }
}
