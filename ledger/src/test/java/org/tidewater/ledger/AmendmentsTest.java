package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.OpenInstructions;

/** An amendment changes only terms, and obeys its own hold. */
class AmendmentsTest extends NamedDesks {
  @Test
  void oneThatSaysHoldIsHeldThoughItsFirstVersionWasHeldAndReleased() {
    Handle sale = sale().shares(11).held().send();
    hold(sale, false);
    Handle purchase = purchase().send();
    sale().held().amend(sale, 1);
    net.pass(10_000);
    assertAll(Status.HELD, sale);

    hold(sale, false);
    net.pass(10_000);
    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void itKeepsTheTimeOfTheFirstVersionToTheEnd() {
    Handle sale = sale().shares(11).send();
    long firstMillis = sale.now().timeline().instructedMillis();
    for (int number = 1; number <= 2; number++) {
      talk();
      sale().amend(sale, number);
    }
    talk();
    assertThat(sale.now().timeline().instructedMillis()).isEqualTo(firstMillis);

    purchase().send();
    net.pass(10_000);
    assertAll(Status.SETTLED, sale);
    assertThat(sale.now().timeline().instructedMillis()).isEqualTo(firstMillis);
  }

  @Test
  void aDeadlineThatChangesBetweenTwoPagesLeavesEachInstructionOnOne() {
    List<Handle> sales = IntStream.range(0, 150).mapToObj(n -> due(100 + n).send()).toList();
    OpenInstructions first = page(null);
    due(50).amend(sales.get(140), 1);
    due(500).amend(sales.get(110), 1);
    talk();

    assertThat(Stream.of(first, page(first.next())).flatMap(page -> page.rows().stream()))
        .map(row -> row.instruction().reference())
        .containsExactlyInAnyOrderElementsOf(
            sales.stream().map(one -> one.first.reference()).toList());
    assertThat(page(null).rows().getFirst().instruction().reference())
        .as("the most urgent")
        .isEqualTo(sales.get(140).first.reference());
  }

  @Test
  void noVersionActsAgainOnceItsInstructionIsForgotten() {
    Draft first = due(20 * 86_400);
    Draft second = due(19 * 86_400);
    Handle sale = first.send();
    Handle reused = first.send();
    for (Handle each : List.of(sale, reused)) {
      second.amend(each, 1);
      sale().amend(each, 2);
    }
    for (int hour = 0; hour < 30; hour++) {
      net.tickAt(net.nowMillis + 3_600_000);
      net.apply("alpha", new Command.Tick());
    }
    due(60).send();
    assertThat(sale.now()).as("forgotten").isNull();

    Result used = new Result.Refused(Refusal.REFERENCE_USED_FOR_DATE, Field.REFERENCE);
    assertThat(first.amend(sale, 0)).isEqualTo(used);
    assertThat(due(600).amend(reused, 0)).isInstanceOf(Result.Accepted.class);
    assertThat(second.amend(reused, 1)).isEqualTo(used);
  }

  @Test
  void theFirstVersionIsARepeatWhereverTheCalendarNowEndsItsDay() {
    Order.Settle first = due(7_200).with(draft -> draft.fromMillis = net.nowMillis).order();
    Handle sale = net.instruct("alpha", first.endingWithItsDay());
    sale().amend(sale, 1);

    Order copy = first.withDeadline(net.in(3_600_000)).endingWithItsDay();
    assertThat(
            net.apply(
                "alpha",
                new Command.Instruct(
                    TestNetwork.CLIENT, sale.first.reference(), copy, net.drawSecret())))
        .isInstanceOfSatisfying(
            Result.Accepted.class, repeat -> assertThat(repeat.created()).isFalse());
  }

  private Draft due(int seconds) {
    return sale().with(draft -> draft.until = net.in(1_000L * seconds));
  }

  private OpenInstructions page(OpenInstructions.Cursor after) {
    var query =
        new OpenInstructions.Query(
            Subtree.WHOLE,
            EnumSet.allOf(OpenInstructions.Stage.class),
            null,
            null,
            null,
            null,
            after,
            120);
    return net.ledgers.get("alpha").openInstructions(query, net.nowMillis).finish();
  }
}
