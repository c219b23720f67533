package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;

/** The network starts on a Friday at 08:00 UTC, and is open on weekdays from 07:00 to 16:00 UTC. */
class BusinessDaysTest extends NamedDesks {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int FRIDAY = (int) LocalDate.parse("2027-01-15").toEpochDay();
  private static final int MONDAY = FRIDAY + 3;

  BusinessDaysTest() {
    net.acknowledgeAll();
    publish(17);
  }

  /** Local time is an hour ahead. Free deliveries go on for an hour after trades. */
  private void publish(int localCutOff, Integer... holidays) {
    int second = 3_600 * localCutOff;
    BusinessCalendar calendar =
        new BusinessCalendar(
            "Europe/Paris",
            List.of(new BusinessCalendar.Offset(0, 3_600)),
            0x1f,
            List.of(holidays),
            new BusinessCalendar.Hours(8 * 3_600, second, second + 3_600, second));
    assertThat(net.apply("M", new Command.Publish(calendar, Revision.ANY))).isEqualTo(Result.DONE);
    net.pass(100);
  }

  private static Draft on(int day, Draft draft) {
    draft.fromMillis = at(day, 0);
    draft.until = SettlementDate.ofDay(day).nominalDeadline();
    return draft;
  }

  private static long at(int day, int hour) {
    return (24L * day + hour) * HOUR_MILLIS;
  }

  /** The seconds on either side of the hour pass as they would. */
  private void goPast(int day, int hour) {
    net.tickAt(at(day, hour) - 12_000);
    net.pass(15_000);
    talk();
  }

  private List<String> fails(String ledger) {
    return Fail.standing(() ->
            net.ledgers
                .get(ledger)
                .postings()
                .actions(0, Long.MAX_VALUE)
                .map(JournalLine.Acted::action))
        .map(Fail::of)
        .map(fail -> (fail.day() - FRIDAY) + " " + fail.cause())
        .toList();
  }

  private static Schedule schedule(Handle instruction) {
    return instruction.now().standing().schedule();
  }

  @Test
  void aSaturdayOrAHolidayIsRefusedButAnUndatedTradeSettlesOnOne() {
    publish(17, MONDAY);
    for (int day : List.of(FRIDAY + 1, MONDAY)) {
      assertThat(net.submit("alpha", on(day, sale()).order()))
          .isEqualTo(new Result.Refused(Refusal.NOT_A_BUSINESS_DAY, Field.SETTLEMENT_DATE));
    }
    goPast(FRIDAY + 1, 3);
    Handle undated = net.buy("beta", net.sell("alpha", 1, 1));
    talk();
    assertAll(Status.SETTLED, undated);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "X")
  void aFailIsTriedOnTheNextBusinessDayAndEachSideKnowsOnlyItsOwnPart(String id) {
    Handle sale = on(FRIDAY, sale()).id(id).shares(1_001).send();
    Handle purchase = on(FRIDAY, purchase()).id(id).shares(1_001).send();
    net.pass(10_000);
    goPast(FRIDAY, 16);
    assertThat(fails("alpha")).containsExactly("0 OWN_SECURITIES");
    assertThat(fails("beta")).containsExactly("0 OTHER_SIDE");
    assertThat(schedule(purchase))
        .isEqualTo(
            new Schedule(
                MONDAY, at(MONDAY, 7), at(MONDAY, 16), FRIDAY + 84, FRIDAY, FailCause.OTHER_SIDE));

    net.fund("alpha", SHARE, 1);
    goPast(MONDAY, 6);
    assertAll(Status.SCHEDULED, sale, purchase);
    goPast(MONDAY, 7);
    assertAll(Status.SETTLED, sale, purchase);
    assertThat(sale.now().match().agreed())
        .isEqualTo(purchase.now().match().agreed())
        .returns(SettlementDate.ofDay(FRIDAY), Match.Agreed::date);
    assertThat(net.balance("beta", SHARE)).isEqualTo(1_001);
    assertNothingIsLeft();
  }

  @Test
  void aSaleInPartsThatLacksItsRestFailsForThatThoughItsNextPartIsCovered() {
    for (String ledger : List.of("alpha", "beta")) {
      net.apply(ledger, new Command.SetPartials(Subtree.WHOLE, true, Revision.ANY));
    }
    Handle sale = on(FRIDAY, sale()).shares(1_600).leastPart(300).send();
    Handle purchase = on(FRIDAY, purchase()).shares(1_600).leastPart(300).send();
    net.pass(10_000);
    assertThat(sale.now().parts().quantity()).isEqualTo(900);
    hold(purchase, true);
    net.fund("alpha", SHARE, 200);
    goPast(FRIDAY, 16);

    assertThat(fails("alpha")).containsExactly("0 OWN_SECURITIES");
  }

  @Test
  void aPauseIsDrawnAgainIfTheDayClosesBeforeItsEnd() {
    AccountPath empty = new AccountPath("empty");
    net.apply("alpha", new Command.Open(empty));
    net.fund("alpha", SHARE, 1);
    Handle sale =
        on(FRIDAY, sale())
            .with(draft -> draft.shares = Orders.spread(SHARE, List.of(empty), 10))
            .send();
    on(FRIDAY, purchase()).with(draft -> draft.until = new Deadline(at(FRIDAY, 15))).send();
    talkLater();
    net.tickAt(at(FRIDAY, 9) - 60_000);
    net.submit("alpha", new Order.Move(TestNetwork.MAIN, empty, new Leg(SHARE, new Amount(10))));
    assertThat(sale.now().standing().pausedUntilMillis()).isGreaterThan(at(FRIDAY, 9));

    publish(10);
    net.pass(59_000);

    assertAll(Status.SETTLED, sale);
  }

  @Test
  void anUnmatchedOneEndsAfterTwentyBusinessDaysAndAMatchedOneAfterSixty() {
    Handle alone = on(FRIDAY, new Draft("gamma", Side.RECEIVE, "alpha")).send();
    Handle sale = on(FRIDAY, sale()).send();
    Handle purchase = on(FRIDAY, purchase()).held().send();
    talk();
    goPast(FRIDAY + 28, 15);
    assertAll(Status.PENDING, alone);
    assertThat(allegements("alpha").getFirst().terms().statedDeadline()).isNull();
    goPast(FRIDAY + 28, 16);
    assertAll(Status.EXPIRED, alone);
    assertThat(allegements("alpha")).isEmpty();

    goPast(FRIDAY + 84, 15);
    assertAll(Status.PENDING, sale);
    goPast(FRIDAY + 84, 16);
    assertAll(Status.EXPIRED, sale, purchase);
    assertThat(fails("gamma")).hasSize(21).allMatch(one -> one.endsWith("UNMATCHED"));
    assertThat(fails("beta"))
        .hasSize(61)
        .doesNotHaveDuplicates()
        .allMatch(one -> one.endsWith("HOLD"));
    assertNothingIsLeft();
  }

  @Test
  void aMatchedOneHasSixtyBusinessDaysHoweverFewAreOpen() {
    openOnlyOnFridays();
    Handle sale = on(FRIDAY, sale()).held().send();
    Handle purchase = on(FRIDAY, purchase()).send();
    net.pass(10_000);
    assertThat(schedule(sale).lastDay()).isEqualTo(FRIDAY + 420);

    goPast(FRIDAY + 420, 9);
    hold(sale, false);
    net.pass(10_000);
    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aFailNeedsItsApprovalHoweverLongItLasts() {
    openOnlyOnFridays();
    var anyTrade = List.of(new ApprovalRule.Ceiling(TestNetwork.EURO, Amount.ZERO));
    net.apply(
        "alpha",
        new Approving.SetRule(new ApprovalRule(true, false, false, anyTrade), Revision.ANY));
    Handle sale = on(FRIDAY, sale()).send();
    on(FRIDAY, purchase()).send();
    net.pass(10_000);

    goPast(FRIDAY + 413, 9);
    hold(sale, false);
    net.pass(10_000);
    assertAll(Status.HELD, sale);
    goPast(FRIDAY + 420, 9);
    assertThat(net.ledgers.get("alpha").proposals().waiting("", net.nowMillis)).hasSize(1);

    goPast(FRIDAY + 420, 17);
    assertAll(Status.EXPIRED, sale);
    assertThat(net.ledgers.get("alpha").proposals().heapBytes()).isZero();
  }

  private void openOnlyOnFridays() {
    BusinessCalendar usual = net.ledgers.get("M").rulebook().calendar();
    var fridays =
        new BusinessCalendar(usual.zone(), usual.offsets(), 0x10, List.of(), usual.hours());
    net.apply("M", new Command.Publish(fridays, Revision.ANY));
  }

  @Test
  void yesterdaysDateIsDueTodayButNotTwiceUnderOneReference() {
    Handle sale = on(FRIDAY - 1, sale()).send();
    Handle purchase = on(FRIDAY - 1, purchase()).send();
    talk();
    talk();
    assertAll(Status.SETTLED, sale, purchase);
    assertThat(fails("alpha")).containsExactly("-1 LATE_INSTRUCTION");
    assertThat(net.submit("alpha", on(FRIDAY - 29, sale()).order()))
        .isEqualTo(new Result.Refused(Refusal.DEADLINE_TOO_NEAR, Field.DEADLINE));

    for (int hour = 0; hour < 30; hour++) {
      net.tickAt(net.nowMillis + HOUR_MILLIS);
      net.apply("alpha", new Command.Tick());
    }
    on(MONDAY, sale()).send();
    assertThat(sale.now()).as("forgotten").isNull();
    assertThat(on(FRIDAY - 1, sale()).amend(sale, 0))
        .isEqualTo(new Result.Refused(Refusal.REFERENCE_USED_FOR_DATE, Field.REFERENCE));
  }

  @Test
  void anAmendmentRecordsNoDayTwice() {
    Handle sale = on(FRIDAY, sale()).send();
    goPast(FRIDAY, 16);
    assertThat(on(FRIDAY, sale()).shares(11).amend(sale, 1)).isInstanceOf(Result.Accepted.class);
    goPast(MONDAY, 16);
    assertThat(fails("alpha")).containsExactly("0 UNMATCHED", "3 UNMATCHED");
  }

  @Test
  void anAmendmentToAnEarlierDateRecordsOnlyTheDaysThatItLacked() {
    Handle sale = on(FRIDAY - 1, sale()).send();
    on(MONDAY, sale()).amend(sale, 1);
    talk();
    assertThat(schedule(sale).cause()).isNull();

    on(FRIDAY - 3, sale()).amend(sale, 2);
    talk();
    assertThat(fails("alpha"))
        .containsExactly("-1 LATE_INSTRUCTION", "-3 LATE_INSTRUCTION", "-2 LATE_INSTRUCTION");
    assertThat(schedule(sale))
        .returns(FRIDAY - 1, Schedule::failedDay)
        .returns(FailCause.LATE_INSTRUCTION, Schedule::cause);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void amendmentsThatChangeNothingChangeNothing(long seed) {
    assertThat(storyOf(seed, true)).isEqualTo(new BusinessDaysTest().storyOf(seed, false));
  }

  /** What a seller sees after each of a seed's holds, releases and days, and then a purchase. */
  private List<String> storyOf(long seed, boolean amends) {
    SplittableRandom random = new SplittableRandom(seed);
    int date = FRIDAY - random.nextInt(4);
    Handle sale = on(date, sale()).with(draft -> draft.held = random.nextBoolean()).send();
    List<String> story = new ArrayList<>();
    int today = FRIDAY;
    for (int step = 1; step <= 10; step++) {
      if (step == 8) {
        on(date, purchase()).send();
        net.pass(10_000);
      } else if (random.nextBoolean()) {
        hold(sale, random.nextBoolean());
      } else {
        goPast(++today, random.nextInt(24));
      }
      if (amends) {
        on(date, sale()).amend(sale, step);
      }
      talk();
      Instruction now = sale.now();
      story.add(
          "%s %s %d %s"
              .formatted(
                  now.status(), now.standing(), now.timeline().instructedMillis(), fails("alpha")));
    }
    // An amendment states a priority, so it overtakes a change of priority that is on its way.
    return story.stream().map(seen -> seen.replaceAll("priorityRevision=\\S+", "")).toList();
  }

  @Test
  void aDeadlineThatEitherSideStatesIsFinal() {
    Handle sale = on(FRIDAY, sale()).held().send();
    Handle purchase = purchase().send();
    net.pass(60_000);
    assertAll(Status.EXPIRED, sale, purchase);
    assertThat(fails("alpha")).isEmpty();
  }

  @Test
  void aTicketHasItsDaysHoursAndIsNotCarriedOver() {
    Order.Settle order = on(MONDAY, sale()).order().named(PartyNames.NONE);
    Handle settling = net.buy("beta", net.instruct("alpha", order));
    Handle held = net.instruct("alpha", order.deferred(order.date(), true));
    Handle failing = net.buy("beta", held);
    goPast(MONDAY, 6);
    publish(15);
    assertAll(Status.PENDING, settling);
    goPast(MONDAY, 7);
    assertAll(Status.SETTLED, settling);
    goPast(MONDAY, 14);
    assertAll(Status.EXPIRED, held, failing);
    assertThat(held.now().order()).isEqualTo(held.first.order());
    assertThat(held.now().finishedMillis()).isBetween(at(MONDAY, 14) - 10_000, at(MONDAY, 14));
  }

  @Test
  void aFreeDeliveryHasACutOffOfItsOwn() {
    goPast(FRIDAY, 16);
    Handle delivery = on(FRIDAY, sale()).cents(0).send();
    on(FRIDAY, purchase()).cents(0).send();
    Handle sale = on(FRIDAY, sale()).id("X").send();
    on(FRIDAY, purchase()).id("X").send();
    talk();
    talk();
    assertAll(Status.SETTLED, delivery);
    assertAll(Status.SCHEDULED, sale);
    assertThat(isMatched(sale)).isTrue();
  }

  @Test
  void sidesThatHearOfAChangeAtDifferentTimesStillMeet() {
    Handle sale = on(FRIDAY, sale()).held().send();
    Handle purchase = on(FRIDAY, purchase()).send();
    talk();
    talk();
    net.hold(hop -> hop.to().equals("beta") && hop.from().equals("cust2"));
    publish(18);
    hold(sale, false);
    net.pass(15_000);
    assertThat(sale.status().isFinal()).isFalse();

    net.release();
    net.pass(30_000);
    assertAll(Status.SETTLED, sale, purchase);
    assertNothingIsLeft();
  }

  @Test
  void aDayThatBecomesAHolidayIsNoFail() {
    Handle sale = on(MONDAY, sale()).send();
    on(MONDAY, purchase()).send();
    talk();
    publish(17, MONDAY);
    goPast(MONDAY, 16);
    assertAll(Status.SCHEDULED, sale);
    goPast(MONDAY + 1, 7);
    assertAll(Status.SETTLED, sale);
    assertThat(fails("alpha")).isEmpty();
  }

  @Test
  void whatIsNotCarriedOverDoesNotSettleOnADayThatBecomesAHoliday() {
    Handle byTicket =
        net.buy("beta", net.instruct("alpha", on(MONDAY, sale()).order().named(PartyNames.NONE)));
    Deadline tuesday = new Deadline(at(MONDAY + 1, 12));
    Handle withDeadline = on(MONDAY, sale()).with(draft -> draft.until = tuesday).send();
    on(MONDAY, purchase()).send();
    net.pass(10_000);
    publish(17, MONDAY);
    goPast(MONDAY, 7);
    assertAll(Status.SCHEDULED, withDeadline);
    goPast(MONDAY, 16);
    assertAll(Status.EXPIRED, byTicket);
    goPast(MONDAY + 1, 7);
    assertAll(Status.SETTLED, withDeadline);
    assertThat(net.balance("beta", SHARE)).isEqualTo(10);
  }

  @Test
  void aTimeOnADayThatBecomesAHolidayWaitsForTheNextOpening() {
    Consumer<Draft> timed =
        draft -> {
          draft.fromMillis = at(MONDAY, 10);
          draft.until = new Deadline(at(MONDAY + 1, 12));
        };
    Handle byTicket =
        net.buy("beta", net.instruct("alpha", sale().with(timed).order().named(PartyNames.NONE)));
    Handle byName = sale().with(timed).send();
    purchase().with(timed).send();
    net.pass(10_000);
    publish(17, MONDAY);

    goPast(MONDAY, 10);
    assertThat(net.balance("beta", SHARE)).isZero();
    goPast(MONDAY + 1, 7);
    assertAll(Status.SETTLED, byTicket, byName);
  }

  @Test
  void aLaterCutOffMatchesThoseThatItGivesTime() {
    goPast(FRIDAY, 16);
    Handle sale = on(FRIDAY, sale()).send();
    Handle purchase = purchase().with(draft -> draft.until = new Deadline(at(FRIDAY, 18))).send();
    net.pass(10_000);
    assertThat(isMatched(sale)).isFalse();

    publish(20);
    net.pass(10_000);
    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aPauseEndsBeforeTheCutOffThoughTheDeadlineIsLater() {
    AccountPath reserve = new AccountPath("reserve");
    net.apply("alpha", new Command.Open(reserve));
    net.fund("alpha", SHARE, 5_000);
    net.instruct(
        "alpha", new Order.Move(TestNetwork.MAIN, reserve, new Leg(SHARE, new Amount(5_000))));
    net.tickAt(at(FRIDAY, 16) - 35_000);
    Handle sale = on(FRIDAY, sale()).shares(1_001).send();
    Handle purchase =
        on(FRIDAY, purchase())
            .shares(1_001)
            .with(draft -> draft.until = new Deadline(at(FRIDAY, 18)))
            .send();
    net.pass(10_000);
    net.fund("alpha", SHARE, 1_000);
    net.pass(20_000);

    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aPaymentWhoseLockComesAfterTheLastStartFailsForBothSides() {
    Consumer<Draft> cashOnly = draft -> draft.shares = null;
    Handle receipt = on(FRIDAY, new Draft("alpha", Side.RECEIVE, "beta")).with(cashOnly).send();
    Handle payment =
        on(FRIDAY, new Draft("beta", Side.DELIVER, "alpha")).with(cashOnly).held().send();
    net.pass(10_000);
    net.tickAt(receipt.now().timeline().expiryMillis() - 100);
    net.hold(hop -> hop.to().equals("alpha"));
    hold(payment, false);
    net.pass(200);
    net.release();
    net.pass(10_000);

    assertAll(Status.SCHEDULED, receipt, payment);
    assertThat(List.of(fails("alpha"), fails("beta"))).containsOnly(List.of("0 OTHER_SIDE"));
  }

  @Test
  void aDayThatIsOpenedOnceItHasPassedIsNoFail() {
    publish(17, MONDAY);
    on(FRIDAY, sale()).held().send();
    goPast(FRIDAY, 16);
    goPast(MONDAY + 1, 9);
    on(FRIDAY, purchase()).send();
    net.pass(10_000);
    publish(17);
    goPast(MONDAY + 1, 16);
    assertThat(fails("alpha")).containsExactly("0 UNMATCHED", "4 HOLD");
    assertThat(fails("beta")).containsExactly("0 LATE_INSTRUCTION", "4 OTHER_SIDE");
  }

  @Test
  void aSideThatIsCutOffWithItsLockDoesNotTradeAgainTheNextDay() {
    net.hold(hop -> hop.to().equals("beta") && hop.message() instanceof Message.Settled);
    on(FRIDAY, sale()).id("X").send();
    Handle purchase = on(FRIDAY, purchase()).id("X").send();
    talk();
    goPast(MONDAY, 7);
    assertAll(Status.LOCKED, purchase);
    net.release();
    assertAll(Status.SETTLED, purchase);
    assertThat(net.balance("beta", SHARE)).isEqualTo(10);
    assertThat(fails("beta")).isEmpty();
  }

  @Test
  void aPayerLocksNothingBeforeADateThatOnlyItsTicketHas() {
    Order.Settle receipt = on(MONDAY, purchase()).cents(0).order().named(PartyNames.NONE);
    Handle payer = net.buy("alpha", net.instruct("beta", receipt));
    goPast(MONDAY, 6);
    assertThat(payer.now().timeline().attempts()).isZero();
    assertAll(Status.SCHEDULED, payer);
    goPast(MONDAY, 7);
    assertAll(Status.SETTLED, payer);
  }

  @Test
  void aDayThatIsClosedLaterStopsNoAmendmentOrAcceptance() {
    Handle sale = on(MONDAY, sale()).shares(11).send();
    publish(17, MONDAY, MONDAY + 2);
    assertThat(on(MONDAY + 2, sale()).amend(sale, 1))
        .isEqualTo(new Result.Refused(Refusal.NOT_A_BUSINESS_DAY, Field.SETTLEMENT_DATE));
    assertThat(on(MONDAY, sale()).amend(sale, 2)).isInstanceOf(Result.Accepted.class);
    talk();
    Handle purchase =
        on(MONDAY, purchase())
            .with(draft -> draft.allegement = allegements("beta").getFirst().id())
            .send();
    goPast(MONDAY, 9);
    assertAll(Status.SCHEDULED, sale, purchase);
    goPast(MONDAY + 1, 7);
    assertAll(Status.SETTLED, sale, purchase);
  }

  @Test
  void aCutOffThatIsMovedIntoThePastLeavesNoCrowdsExpectsOpen() {
    Order.Settle sale = on(FRIDAY, sale()).order().named(PartyNames.NONE);
    IntStream.range(0, 3_000).forEach(_ -> net.instruct("alpha", sale));
    goPast(FRIDAY, 12);
    publish(12);
    net.pass(5_000);
    assertThat(net.health("alpha").expects()).isZero();
  }

  @Test
  void aDayThatIsExtendedAfterItsCutOffTakesItsFailsBack() {
    Handle sale = on(FRIDAY - 1, sale()).held().send();
    on(FRIDAY - 1, purchase()).send();
    Handle unmatched = on(FRIDAY, sale()).shares(11).send();
    talk();
    goPast(FRIDAY, 16);
    on(FRIDAY, sale()).shares(12).amend(unmatched, 1);
    publish(18);
    talk();
    assertThat(schedule(sale))
        .returns(FRIDAY - 1, Schedule::failedDay)
        .returns(FailCause.LATE_INSTRUCTION, Schedule::cause);
    hold(sale, false);
    talk();
    goPast(FRIDAY, 17);
    assertAll(Status.SETTLED, sale);
    assertThat(fails("alpha")).containsExactly("-1 LATE_INSTRUCTION", "0 UNMATCHED");
  }

  @Test
  void evenIfTheSaleHasSinceMatchedAPurchaseWithADeadline() {
    Handle sale = on(FRIDAY, sale()).send();
    goPast(FRIDAY, 16);
    on(FRIDAY, purchase()).with(draft -> draft.until = net.in(5 * 86_400_000L)).send();
    talkLater();
    assertThat(isMatched(sale)).isTrue();
    publish(18);
    talk();
    assertAll(Status.SETTLED, sale);
    assertThat(fails("alpha")).isEmpty();
  }

  @Test
  void orHasBeenMovedToAnotherDayAndBack() {
    Handle sale = on(FRIDAY, sale()).send();
    talk();
    goPast(FRIDAY, 16);
    on(FRIDAY + 7, sale()).amend(sale, 1);
    publish(18);
    talk();
    on(FRIDAY, sale()).amend(sale, 2);
    Handle purchase = on(FRIDAY, purchase()).send();
    talkLater();
    assertAll(Status.SETTLED, sale, purchase);
    assertThat(fails("alpha")).isEmpty();
  }
}
