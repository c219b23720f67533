package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Scope;

/** No neighbour saw an internal trade, so only its desk knows whether its cancel came in time. */
class DoubtfulCancelsTest extends RebuildFixture {
  private static final Reference SALE = new Reference("sale");
  private static final Reference PURCHASE = new Reference("purchase");

  private final List<Command> sent = new ArrayList<>();

  @BeforeEach
  void fundTheSeller() {
    net.fund("beta", SHARE, 40);
    backUp();
  }

  @ParameterizedTest
  @CsvSource({"sale, false", "sale, true", "purchase, false", "purchase, true"})
  void aCancelThatCameTooLateDoesNotUndoTheTrade(String side, boolean overtakesThePurchase) {
    Reference cancelled = new Reference(side);
    sell(40);
    buy(PURCHASE);
    send(new Command.Cancel(CLIENT, cancelled));
    assertThat(statusOf(cancelled)).isEqualTo(Status.SETTLED);
    if (overtakesThePurchase && cancelled.equals(SALE)) {
      sent.add(sent.remove(1));
    }

    loseAndSendAgain();
    assertThat(statusOf(cancelled)).isEqualTo(Status.HELD);
    releaseAllAndGoOn(SALE, PURCHASE);
    assertThat(statusOf(cancelled)).isEqualTo(Status.HELD);

    release(cancelled);
    assertThat(List.of(lookUp(SALE), lookUp(PURCHASE)))
        .allMatch(one -> one.status() == Status.SETTLED && !one.cancelRequested());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatCameInTimeStandsThoughAllIsReleased(boolean isConfirmed) {
    sell(50);
    buy(PURCHASE);
    send(new Command.Cancel(CLIENT, PURCHASE));
    assertThat(statusOf(PURCHASE)).isEqualTo(Status.CANCELLED);

    loseAndSendAgain();
    releaseAllAndGoOn(SALE, PURCHASE);
    net.fund("beta", SHARE, 10);
    if (isConfirmed) {
      send(new Command.Cancel(CLIENT, PURCHASE));
    } else {
      net.pass(120_000);
    }

    assertThat(statusOf(PURCHASE)).isEqualTo(Status.CANCELLED);
  }

  @Test
  void theTicketThenPassesToItsNextUse() {
    Reference next = new Reference("next");
    sell(50);
    buy(PURCHASE);
    send(new Command.Cancel(CLIENT, PURCHASE));
    buy(next);

    loseAndSendAgain();
    releaseAllAndGoOn(SALE, next);
    net.fund("beta", SHARE, 10);
    send(new Command.Cancel(CLIENT, PURCHASE));
    net.pass(10_000);

    assertThat(List.of(statusOf(PURCHASE), statusOf(next)))
        .containsExactly(Status.CANCELLED, Status.SETTLED);
  }

  private void sell(long shares) {
    Order order =
        new Order.Settle(
            Side.DELIVER,
            TestNetwork.split(SHARE, shares),
            TestNetwork.split(EURO, 400),
            net.in(120_000),
            Scope.internal(0),
            0,
            null);
    send(new Command.Instruct(CLIENT, SALE, order, net.drawSecret()));
  }

  private void buy(Reference reference) {
    Order order = TestNetwork.answer(lookUp(SALE).ticket(), Scope.internal(0), 0);
    send(new Command.Instruct(CLIENT, reference, order, null));
  }

  private void loseAndSendAgain() {
    rebuild("beta");
    List.copyOf(sent).forEach(this::send);
    net.restoreTwin("beta");
  }

  private void releaseAllAndGoOn(Reference... held) {
    List.of(held).forEach(this::release);
    goOn("beta");
    net.restoreTwin("beta");
  }

  private void release(Reference reference) {
    send(new Control.Hold(CLIENT, reference, false));
  }

  private void send(Command request) {
    sent.add(request);
    net.apply("beta", request);
    net.pass(2_000);
  }

  private Instruction lookUp(Reference reference) {
    return net.ledgers.get("beta").lookUp(CLIENT, reference);
  }

  private Status statusOf(Reference reference) {
    return lookUp(reference).status();
  }
}
