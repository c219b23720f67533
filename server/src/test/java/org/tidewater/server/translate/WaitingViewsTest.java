package org.tidewater.server.translate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Waiting;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

class WaitingViewsTest {
  private static final long DUE_MILLIS = 10_000;

  @ParameterizedTest
  @CsvSource({
    "SECURITIES, 9000, 'its cash leg is booked, and its securities leg is still to come.'",
    "CASH, 15000, 'its securities leg is booked, and its cash leg is still to come, 5 s overdue.'"
  })
  void aDecidedTradeNamesTheLegToComeAndIsNotSaidToBeStoppable(
      Tree toCome, long nowMillis, String text) {
    Order order =
        new Order.Settle(
            Side.DELIVER,
            one("US0378331005"),
            one("EUR"),
            new Deadline(60_000),
            Scope.NETWORK,
            0,
            null);
    Standing held =
        new Standing(Standing.Cause.NETWORK, true, Revision.FIRST, 0, Revision.FIRST, toCome, 0);
    Instruction sale =
        new Instruction(
            new Reference("sale"),
            order,
            null,
            Status.LOCKED,
            true,
            DUE_MILLIS,
            0,
            0,
            new Milestones(1, 50_000, 0, 0, 0, 0, 0),
            held);

    Waiting waiting = WaitingViews.of(sale, nowMillis);

    assertThat(waiting.text()).isEqualTo("The trade has settled: " + text);
    assertThat(Json.name(waiting.legToCome())).isEqualTo(Json.name(toCome));
  }

  private static Split one(String asset) {
    return Split.of(Asset.of(asset), new Amount(1), new AccountPath("a"));
  }
}
