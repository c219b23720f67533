package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.PartRule.Stance;
import org.tidewater.ledger.command.Premises;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;

/** A term that a request states is used, or the request is refused. */
class StatedTermsTest extends NamedDesks {
  private Draft sale(Stance stance) {
    return sale().held().with(draft -> draft.partRule = new PartRule(null, stance));
  }

  private static boolean isWhole(Handle sale) {
    return ((Order.Settle) sale.now().order()).remarks().refusesParts();
  }

  @ParameterizedTest
  @CsvSource({
    "UNSTATED, WHOLE, true",
    "ALLOWS, WHOLE, true",
    "WHOLE, ALLOWS, true",
    "WHOLE, UNSTATED, false",
    "UNSTATED, ALLOWS, false",
    "WHOLE, WHOLE, false"
  })
  void noCopyOrReallocationSaysTheOppositeAboutParts(Stance first, Stance then, boolean isRefused) {
    Handle sale = sale(first).send();
    Order.Settle again = sale(then).order();
    List<Result> answers =
        Stream.of(again, Reallocation.of(again, 1, again.securities(), again.cash()))
            .map(order ->
                net.apply(
                    "alpha",
                    new Command.Instruct(CLIENT, sale.first.reference(), order, net.drawSecret())))
            .toList();

    if (isRefused) {
      assertThat(answers)
          .extracting("reason")
          .containsExactly(Refusal.REFERENCE_CONFLICT, Refusal.ONLY_ACCOUNTS);
    } else {
      assertThat(answers).hasOnlyElementsOfType(Result.Accepted.class);
    }
    assertThat(isWhole(sale)).isEqualTo(first == Stance.WHOLE);
  }

  @ParameterizedTest
  @CsvSource({"WHOLE, ALLOWS, false", "WHOLE, UNSTATED, true", "ALLOWS, WHOLE, true"})
  void anAmendmentKeepsWholeUnlessItSaysOtherwise(Stance first, Stance then, boolean endsWhole) {
    Handle sale = sale(first).send();
    for (int copy = 0; copy < 2; copy++) {
      assertThat(sale(then).amend(sale, 1)).isInstanceOf(Result.Accepted.class);
      talk();
    }

    assertThat(isWhole(sale)).isEqualTo(endsWhole);
  }

  @Test
  void requestsThatRestOnAReadDoNothingOnceItsTermsOrIdsHaveChanged() {
    Handle sale = sale().held().send();
    Reference reference = sale.first.reference();
    Premises premises = new Premises(CLIENT, List.of(reference), List.of("id"), true);
    Ledger books = net.ledgers.get("alpha");
    Command cancel = new Command.Cancel(CLIENT, reference);
    List<Runnable> changes =
        List.of(
            () -> sale().held().shares(11).amend(sale, 1),
            () -> net.apply("alpha", new Command.UseUp(CLIENT, "id")));

    for (Runnable change : changes) {
      Command.Provided stale = new Command.Provided(premises, books.checksumOf(premises), 1);
      change.run();
      List<Result> answers =
          books.applyAll(net.nowMillis, List.of(stale, cancel, new Command.UseUp(CLIENT, "other")));
      assertThat(answers.subList(0, 2)).extracting("reason").containsOnly(Refusal.GROUNDS_CHANGED);
      assertThat(answers.getLast()).isEqualTo(Result.DONE);
    }
    assertThat(sale.status()).isEqualTo(Status.HELD);

    books.applyAll(
        net.nowMillis,
        List.of(new Command.Provided(premises, books.checksumOf(premises), 1), cancel));
    assertThat(sale.status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void aChangeOfRulesStopsOnlyRequestsThatMayBeTurnedAway() {
    Ledger books = net.ledgers.get("alpha");
    Premises hold = new Premises(CLIENT, List.of(), List.of("id"), false);
    Premises cancel = new Premises(CLIENT, List.of(), List.of("id"), true);
    Command forHold = new Command.Provided(hold, books.checksumOf(hold), 0);
    Command forCancel = new Command.Provided(cancel, books.checksumOf(cancel), 0);

    net.apply("alpha", new Command.RequireTotals(true, Revision.ANY));

    assertThat(net.apply("alpha", forHold)).isEqualTo(Result.DONE);
    assertThat(net.apply("alpha", forCancel))
        .extracting("reason")
        .isEqualTo(Refusal.GROUNDS_CHANGED);
  }

  @Test
  void anOpenBlockIsDecodedOnceHoweverOftenItIsNamed() {
    Split shares = Orders.spread(SHARE, Orders.open(net, "alpha", "fund-%d", 100), 1);
    Reference block = net.instruct("alpha", Orders.sale(shares, deadline, 0)).first.reference();
    Ledger books = net.ledgers.get("alpha");

    assertThat(books.lookUpBriefly(CLIENT, block).order())
        .isSameAs(books.lookUpBriefly(CLIENT, block).order());
  }

  @Test
  void aReallocationAddsNoWeightAtTheLimitOfOpenInstructions() {
    Limits usual = Limits.DEFAULT;
    TestNetwork small =
        TestNetwork.standard(
            new Limits(
                usual.accounts(),
                5,
                usual.keptInstructions(),
                usual.keepMillis(),
                usual.expectsPerChild(),
                usual.locksPerChild(),
                usual.unacknowledged(),
                usual.openAttempts(),
                usual.postingsMillis(),
                usual.pageBytes(),
                usual.memoryMib()));
    Split funds = Orders.spread(SHARE, Orders.open(small, "alpha", "fund-%d", 100), 1);
    Order.Settle plain = Orders.sale(TestNetwork.split(SHARE, 100), small.in(60_000), 0);
    List<Handle> sales = List.of(small.instruct("alpha", plain), small.instruct("alpha", plain));
    Order block = Reallocation.of(plain, 1, funds, plain.cash());

    List<Result> answers =
        sales.stream()
            .map(sale ->
                small.apply(
                    "alpha",
                    new Command.Instruct(
                        CLIENT, sale.first.reference(), block, small.drawSecret())))
            .toList();
    assertThat(answers.getFirst()).isInstanceOf(Result.Accepted.class);
    assertThat(answers.getLast()).extracting("reason").isEqualTo(Refusal.OVERLOADED);
  }
}
