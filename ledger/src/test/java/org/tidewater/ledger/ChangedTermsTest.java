package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;

/** What was worked out from an instruction's first decimals or deadline must follow them. */
class ChangedTermsTest extends NamedDesks {
  private static final Asset AS_LISTED = SHARE.withDecimals(3);

  @Test
  void aStatementOfAnIsinHasItsMovementsFromBeforeItWasListed() {
    var query = new StatementQuery(null, AS_LISTED, 0, Long.MAX_VALUE);
    assertThat(net.ledgers.get("alpha").historyOf(null).statement(query).nextMovement())
        .returns(1_000L, JournalLine.Posting::amount);
  }

  @Test
  void aListingByIsinDoesNotDependOnTheDecimalsThatItWasAskedWith() {
    sale().held().send();
    var stages = EnumSet.allOf(OpenInstructions.Stage.class);
    var query =
        new OpenInstructions.Query(Subtree.WHOLE, stages, null, AS_LISTED, null, null, null, 9);
    assertThat(net.ledgers.get("alpha").openInstructions(query, net.nowMillis).finish().rows())
        .hasSize(1);
  }

  @Test
  void aPauseEndsInTimeForADeadlineThatAMatchBringsForward() {
    AccountPath reserve = new AccountPath("reserve");
    Leg all = new Leg(SHARE, new Amount(1_000));
    net.apply("alpha", new Command.Open(reserve));
    net.pass(600_000);
    net.fund("alpha", SHARE, 1);
    Deadline near = net.in(30_000);
    net.instruct("alpha", new Order.Move(MAIN, reserve, all));
    Handle sale = sale().id("T1").with(draft -> draft.until = net.in(14_400_000)).send();
    net.instruct("alpha", new Order.Move(reserve, MAIN, all));

    purchase().id("T1").with(draft -> draft.until = near).send();
    net.pass(30_000);

    assertAll(Status.SETTLED, sale);
  }
}
