package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.SettlementDate;

/** Two sales wait for the next day with shares for one, and the depository extends today. */
class ExtensionPriorityTest extends NamedDesks {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int OTHERS = 10_000;

  private final long today = net.nowMillis / SettlementDate.DAY_MILLIS + 1;

  @Test
  void theHigherPriorityTakesTheShares() {
    assertThat(urgentSaleAfter(0).status()).isEqualTo(Status.SETTLED);
  }

  @Test
  @ExpectedToFail(value = "extension-loses-priority", withExceptions = AssertionError.class)
  void evenIfThousandsOfDatedInstructionsCameBetweenTheTwo() {
    assertThat(urgentSaleAfter(OTHERS).status()).isEqualTo(Status.SETTLED);
  }

  private Handle urgentSaleAfter(int others) {
    net.acknowledgeAll();
    closeAt(16);
    net.tickAt(today * SettlementDate.DAY_MILLIS + 17 * HOUR_MILLIS);
    net.pass(15_000);
    Handle routine = trade("routine", 0);
    Order later = on(today + 2, sale()).order().named(PartyNames.NONE);
    for (int i = 0; i < others; i++) {
      net.instruct("alpha", later);
    }
    Handle urgent = trade("urgent", 9);
    net.pass(10_000);
    assertAll(Status.SCHEDULED, routine, urgent);

    closeAt(18);
    net.pass(10_000);

    assertThat(List.of(routine.status(), urgent.status())).containsOnlyOnce(Status.SETTLED);
    return urgent;
  }

  private Handle trade(String id, int priority) {
    on(today, purchase()).id(id).shares(1_000).send();
    return on(today, sale()).id(id).shares(1_000).with(draft -> draft.priority = priority).send();
  }

  private static Draft on(long day, Draft draft) {
    draft.fromMillis = day * SettlementDate.DAY_MILLIS;
    draft.until = SettlementDate.ofDay(day).nominalDeadline();
    return draft;
  }

  private void closeAt(int hour) {
    BusinessCalendar usual = BusinessCalendar.ALWAYS_OPEN;
    int second = 3_600 * hour;
    var hours = new BusinessCalendar.Hours(0, second, second, second);
    var calendar =
        new BusinessCalendar(usual.zone(), usual.offsets(), usual.weekdays(), List.of(), hours);
    assertThat(net.apply("M", new Command.Publish(calendar, Revision.ANY))).isEqualTo(Result.DONE);
    net.pass(100);
  }
}
