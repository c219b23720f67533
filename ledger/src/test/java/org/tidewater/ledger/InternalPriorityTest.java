package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;
import static org.tidewater.ledger.command.Status.SETTLED;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;

/** A fund's sale to its institution opens at one date with a lower transfer inside the fund. */
class InternalPriorityTest {
  private static final long TERM_MILLIS = 90_000;
  private static final long DATE_MILLIS = 1_000;

  private final TestNetwork net =
      new TestNetwork(Limits.DEFAULT, "alpha M C", "fund alpha alpha", "subfund fund fund");

  @BeforeEach
  void fund() {
    net.fund("alpha", EURO, 1);
    net.fund("fund", SHARE, 100);
    net.fund("subfund", SHARE, 100);
    net.hops.clear();
  }

  @ParameterizedTest
  @CsvSource({
    "400, false",
    "1900, false",
    "2400, false",
    "6000, false",
    "25000, false",
    "6000, true",
    "9990, true",
    "40000, true"
  })
  void itKeepsItsSharesWhileItsLinkIsCut(long millis, boolean isCalledStalled) {
    Handle high = sale("fund", 1);
    buy(high);
    Handle low = transfer("fund");
    net.pass(DATE_MILLIS - 10);

    cut("fund", "alpha");
    net.pass(millis / 2);
    stall("fund", "alpha", isCalledStalled);
    stall("alpha", "fund", isCalledStalled);
    net.restoreTwin("fund");
    net.pass(millis / 2);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    net.pass(100);
    stall("fund", "alpha", false);
    stall("alpha", "fund", false);
    net.pass(10_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
    assertNothingWentAbove("alpha");
  }

  @Test
  void andIfTheCutComesWhileItWaitsForItsBuyer() {
    Handle high = sale("fund", 1);
    Handle low = transfer("fund");
    net.pass(DATE_MILLIS + 800);

    cut("fund", "alpha");
    buy(high);
    net.pass(6_000);
    net.release();
    net.pass(10_000);

    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoBuyerItMakesWayWhateverHappensAboveTheInstitution(boolean isStalledAbove) {
    stall("alpha", "C", isStalledAbove);
    sale("fund", 1);
    Handle low = transfer("fund");

    net.pass(DATE_MILLIS + 2_000);

    assertThat(low.status()).isNotEqualTo(SHORT);
    assertNothingWentAbove("alpha");
  }

  @Test
  void andSoonAfterACutAndThenItSendsNothing() {
    sale("fund", 1);
    Handle low = transfer("fund");
    cut("fund", "alpha");
    net.pass(DATE_MILLIS + 6_000);
    net.release();
    net.pass(5_000);
    assertThat(low.status()).isNotEqualTo(SHORT);

    net.hops.clear();
    net.pass(20_000);

    assertThat(net.hops).noneMatch(hop -> hop.message() instanceof Message.Ping);
  }

  @Test
  void aFundThatDecidesATradeTellsItsInstitutionNothing() {
    sale("subfund", 1);

    net.pass(10_000);

    assertNothingWentAbove("fund");
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_900, 2_400, 6_000, 25_000})
  void itKeepsItsSharesWhileALinkFurtherUpIsCut(long millis) {
    Handle high = sale("subfund", 2);
    buy(high);
    Handle low = transfer("subfund");
    cut("fund", "alpha");
    net.pass(DATE_MILLIS + millis / 2);
    net.ledgers.keySet().forEach(net::restoreTwin);
    net.pass(millis / 2);
    assertThat(low.status()).isEqualTo(SHORT);
    net.release();
    net.pass(10_000);
    assertThat(List.of(high.status(), low.status())).containsExactly(SETTLED, SHORT);
    assertNothingWentAbove("alpha");
  }

  @ParameterizedTest
  @CsvSource({"1, fund, alpha", "2, alpha, C"})
  void aStallBeyondTheLedgerThatDecidesExcusesNoAbsentBuyer(int stepsUp, String from, String to) {
    stall(from, to, true);
    sale("subfund", stepsUp);
    Handle low = transfer("subfund");
    net.pass(DATE_MILLIS + 2_000);
    assertThat(low.status()).isNotEqualTo(SHORT);
    assertNothingWentAbove(from);
  }

  private Handle sale(String seller, int stepsUp) {
    Order.Settle sale =
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, 100),
            split(EURO, 1),
            net.in(TERM_MILLIS),
            new Scope(stepsUp),
            9,
            null);
    return net.instruct(seller, sale.deferred(net.nowMillis + DATE_MILLIS, false));
  }

  private void buy(Handle sale) {
    net.instruct("alpha", TestNetwork.answer(sale.ticket(), new Scope(0), 0));
  }

  private Handle transfer(String ledger) {
    Order receipt =
        new Order.Settle(
            Side.RECEIVE,
            Orders.spread(SHARE, Orders.open(net, ledger, "other/%d", 1), 100),
            null,
            net.in(TERM_MILLIS),
            new Scope(0),
            0,
            null);
    Order.Settle payment =
        TestNetwork.answer(net.instruct(ledger, receipt).ticket(), new Scope(0), 0);
    return net.instruct(ledger, payment.deferred(net.nowMillis + DATE_MILLIS, false));
  }

  private void cut(String one, String other) {
    net.hold(hop -> Set.of(hop.from(), hop.to()).equals(Set.of(one, other)));
  }

  private void stall(String ledger, String neighbour, boolean stalled) {
    net.apply(ledger, new Command.LinkState(new LedgerName(neighbour), stalled));
  }

  private void assertNothingWentAbove(String ledger) {
    List<String> names = List.copyOf(net.ledgers.keySet());
    assertThat(net.hops).allMatch(hop -> names.indexOf(hop.to()) >= names.indexOf(ledger));
  }
}
