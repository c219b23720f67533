package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.migration.OldAmendments;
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

  @ParameterizedTest
  @CsvSource({"0, 9", "1, 4", "-1, 4"})
  void aPriorityStaysIfTheAmendmentNamesAnEarlierRevision(long seen, int priority) {
    Handle sale = sale().shares(11).send();
    net.apply(
        "alpha",
        new Control.Prioritise(TestNetwork.CLIENT, sale.first.reference(), 9, Revision.FIRST));
    Draft next =
        sale()
            .with(draft -> {
              draft.priority = 4;
              draft.priorityRevision = new Revision(seen);
            });

    next.amend(sale, 1);
    net.restoreTwin("alpha");

    assertThat(sale.now().standing().priority()).isEqualTo(priority);
    next.priorityRevision = Revision.ANY;
    assertThat(next.amend(sale, 1)).as("a copy").isInstanceOf(Result.Accepted.class);
  }

  @Test
  void oneThatNamesNoReallocationMustKeepItsAccounts() {
    AccountPath other = new AccountPath("fund/other");
    net.apply("alpha", new Command.Open(other));
    Handle sale = sale().shares(11).send();
    Order.Settle first = (Order.Settle) sale.first.order();
    Split cash = Split.of(TestNetwork.EURO, first.cash().leg().amount(), other);
    Order.Settle stale = sale().with(draft -> draft.amendment = 1).order();
    BiFunction<Order, Long, Result> send =
        (order, afterRefusal) ->
            net.apply(
                "alpha",
                new Command.Instruct(
                    TestNetwork.CLIENT,
                    sale.first.reference(),
                    order,
                    net.drawSecret(),
                    1,
                    net.drawTag(stale),
                    afterRefusal));
    assertThat(send.apply(Reallocation.of(first, 1, first.securities(), cash), 0L))
        .isInstanceOf(Result.Accepted.class);

    assertThat(send.apply(stale, 0L))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.REALLOCATION));
    assertThat(((Order.Settle) sale.now().order()).cash()).isEqualTo(cash);

    assertThat(send.apply(Reallocation.of(first, 2, first.securities(), first.cash()), 0L))
        .isInstanceOf(Result.Accepted.class);
    assertThat(send.apply(stale, 0L)).as("a late copy").isInstanceOf(Result.Refused.class);
    assertThat(send.apply(stale, net.ledgers.get("alpha").lastRefusal(TestNetwork.CLIENT)))
        .isInstanceOf(Result.Accepted.class);
    assertThat(sale.now().order().amendment()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "second-amendment-undoes-reallocation",
      withExceptions = AssertionError.class)
  void aSecondOneMustKeepThoseAccountsToo() {
    AccountPath other = new AccountPath("fund/other");
    net.apply("alpha", new Command.Open(other));
    Handle sale = sale().shares(11).send();
    Order.Settle first = (Order.Settle) sale.first.order();
    Split cash = Split.of(TestNetwork.EURO, first.cash().leg().amount(), other);
    Order.Settle amended =
        sale().with(draft -> draft.cash = cash).with(draft -> draft.amendment = 1).order();
    Order.Settle stale = sale().with(draft -> draft.amendment = 2).order();
    Function<Order, Result> send =
        order ->
            net.apply(
                "alpha",
                new Command.Instruct(
                    TestNetwork.CLIENT,
                    sale.first.reference(),
                    order,
                    net.drawSecret(),
                    1,
                    net.drawTag(stale),
                    0L));
    var _ = send.apply(Reallocation.of(first, 1, first.securities(), cash));
    Result seeing = send.apply(amended.remarked(amended.remarks().seeingReallocation(1)));
    // Not an assertion, so that only the bug counts as the expected failure.
    if (!(seeing instanceof Result.Accepted)) {
      throw new IllegalStateException("the first amendment got " + seeing);
    }

    assertThat(send.apply(stale)).isInstanceOf(Result.Refused.class);
  }

  @Test
  void oneThatNamesAnEarlierReallocationIsRefused() {
    AccountPath other = new AccountPath("fund/other");
    net.apply("alpha", new Command.Open(other));
    Handle sale = sale().shares(11).send();
    Order.Settle first = (Order.Settle) sale.first.order();
    Split cash = Split.of(TestNetwork.EURO, first.cash().leg().amount(), other);
    Order.Settle amendment = sale().with(draft -> draft.amendment = 1).order();
    Function<Order, Result> send =
        order ->
            net.apply(
                "alpha",
                new Command.Instruct(
                    TestNetwork.CLIENT,
                    sale.first.reference(),
                    order,
                    net.drawSecret(),
                    1,
                    net.drawTag(amendment),
                    net.ledgers.get("alpha").lastRefusal(TestNetwork.CLIENT)));
    IntFunction<Order> seeing = n -> amendment.remarked(amendment.remarks().seeingReallocation(n));
    assertThat(send.apply(Reallocation.of(first, 1, first.securities(), cash)))
        .isInstanceOf(Result.Accepted.class);

    assertThat(send.apply(seeing.apply(0)))
        .isEqualTo(new Result.Refused(Refusal.REVISION_CONFLICT, Field.REALLOCATION));
    assertThat(send.apply(seeing.apply(1))).isInstanceOf(Result.Accepted.class);
    net.restoreTwin("alpha");

    assertThat(sale.now().order().amendment()).isEqualTo(1);
    assertThat(send.apply(amendment)).as("a copy").isInstanceOf(Result.Accepted.class);
    assertThat(send.apply(Reallocation.of(amendment, 1, amendment.securities(), cash)))
        .isInstanceOf(Result.Accepted.class);
    assertThat(send.apply(seeing.apply(1))).as("a late copy").isInstanceOf(Result.Accepted.class);
    assertThat(((Order.Settle) sale.now().order()).cash()).isEqualTo(cash);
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
    passHours(30);
    assertThat(sale.now()).as("forgotten").isNull();

    Result used = new Result.Refused(Refusal.REFERENCE_USED_FOR_DATE, Field.REFERENCE);
    assertThat(first.amend(sale, 0)).isEqualTo(used);
    assertThat(due(600).amend(reused, 0)).isInstanceOf(Result.Accepted.class);
    assertThat(second.amend(reused, 1)).isEqualTo(used);
  }

  @Test
  void theFirstVersionIsARepeatWhereverTheCalendarNowEndsItsDay() {
    Order.Settle first = due(7_200).with(draft -> draft.fromMillis = net.nowMillis).order();
    Handle sale = net.instruct("alpha", first.ending(new Until.EndOfDay(first.deadline())));
    sale().amend(sale, 1);

    Order copy = first.ending(new Until.EndOfDay(net.in(3_600_000)));
    assertThat(
            net.apply(
                "alpha",
                new Command.Instruct(
                    TestNetwork.CLIENT, sale.first.reference(), copy, net.drawSecret())))
        .isInstanceOfSatisfying(
            Result.Accepted.class, repeat -> assertThat(repeat.created()).isFalse());
  }

  /**
   * 0.4.0 kept no record of any version. A request with another deadline stands for such a one,
   * since these books have none of that either.
   */
  @ParameterizedTest
  @CsvSource({"0, true", "48, true", "744, true", "792, false"})
  void noVersionActsOnceALeaderHasFoundItsAmendmentAmongTheActions(int hoursAgo, boolean isBarred) {
    Handle plain = due(60).send();
    Handle amended = due(20 * 86_400).send();
    due(60).amend(amended, 1);
    net.pass(60_000);
    passHours(hoursAgo);

    List<Command.Amended.Of> found =
        OldAmendments.in(net.ledgers.get("alpha").postings(), net.nowMillis);
    net.apply("alpha", new Command.Amended(found, true));
    passHours(48);

    assertThat(amended.now()).as("it is forgotten").isNull();
    assertThat(sendUnderTheReferenceOf(plain)).isInstanceOf(Result.Accepted.class);
    assertThat(sendUnderTheReferenceOf(amended))
        .isInstanceOf(isBarred ? Result.Refused.class : Result.Accepted.class);
  }

  private Result sendUnderTheReferenceOf(Handle earlier) {
    return net.apply(
        "alpha",
        new Command.Instruct(
            TestNetwork.CLIENT, earlier.first.reference(), due(600).order(), net.drawSecret()));
  }

  /** A new instruction then makes the ledger forget what it has kept long enough. */
  private void passHours(int hours) {
    for (int hour = 0; hour < hours; hour++) {
      net.tickAt(net.nowMillis + 3_600_000);
      net.apply("alpha", new Command.Tick());
    }
    due(60).send();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void onesThatChangeNothingChangeNothingBetweenTwoDesks(int seed) {
    assertThat(storyOf(seed, true)).isEqualTo(new AmendmentsTest().storyOf(seed, false));
  }

  /** What both desks see after each round of instructions, holds, releases and cancels. */
  private List<String> storyOf(int seed, boolean amends) {
    Random random = new Random(seed);
    Random meddler = new Random(-seed);
    List<Draft> drafts = new ArrayList<>();
    for (int shares = 1; shares <= 12; shares++) {
      for (Draft draft : List.of(sale(), purchase())) {
        draft.held = random.nextInt(3) == 0;
        draft.until = net.in(random.nextBoolean() ? 600_000 : 150_000);
        drafts.add(
            draft
                .shares(shares % 4 == 0 ? 2_000L + shares : shares)
                .cents(10_000 + 150L * random.nextInt(3))
                .id(random.nextInt(3) == 0 ? null : "X" + shares));
      }
    }
    Collections.shuffle(drafts, random);
    List<Handle> sent = new ArrayList<>();
    List<String> story = new ArrayList<>();
    for (int round = 1; round <= 12; round++) {
      drafts.stream().skip(sent.size()).limit(3).forEach(draft -> sent.add(draft.send()));
      net.pass(round);
      for (int n = 0; amends && n < sent.size(); n++) {
        if (meddler.nextBoolean()) {
          drafts.get(n).with(draft -> draft.held = false).amend(sent.get(n), round);
        }
      }
      net.pass(11_000);
      hold(sent.get(random.nextInt(sent.size())), random.nextInt(3) == 0);
      sent.get(random.nextInt(sent.size())).cancel();
      talk();
      sent.stream()
          .map(Handle::now)
          .forEach(now ->
              story.add(
                  "%s %s %s %b %b %d"
                      .formatted(
                          now.reference(),
                          now.status(),
                          now.match().agreed(),
                          now.cancelRequested(),
                          now.match().counterpartyCancels(),
                          now.timeline().instructedMillis())));
    }
    return story;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOldestOfTwoEqualOnesStillMatchesFirstOnceItIsAmended(boolean sells) {
    Supplier<Draft> own = sells ? this::sale : this::purchase;
    Handle oldest = own.get().send();
    talk();
    own.get().send();
    talk();
    own.get().amend(oldest, 1);
    talk();
    (sells ? purchase() : sale()).send();
    talk();
    assertAll(Status.SETTLED, oldest);
  }

  @Test
  void itsAnswerSaysWhenItsPresentVersionWasTakenEvenOnceItHasEnded() {
    Handle sale = sale().send();
    assertThat(sale.now().takenMillis()).isEqualTo(net.nowMillis);
    talk();
    long amendedMillis = net.nowMillis;
    sale().shares(11).amend(sale, 1);
    talk();
    assertThat(sale.now().takenMillis()).isEqualTo(amendedMillis);
    sale.cancel();
    talk();
    assertThat(sale.now().takenMillis()).isEqualTo(amendedMillis);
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
