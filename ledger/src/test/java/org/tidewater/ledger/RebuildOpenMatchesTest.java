package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;

/** A trade by name goes on after a rebuild, whatever has changed since it was first sent. */
class RebuildOpenMatchesTest extends RebuildFixture {
  private static final Reference TRADE = new Reference("trade");

  private final Deadline deadline = net.in(600_000);

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    backUp();
  }

  @Test
  void anAcceptanceGetsItsMatchBack() {
    send("alpha", held(side("alpha", deadline, 0, 0)));
    backUp();
    long allegement = net.ledgers.get("beta").allegements(0, 1).getFirst().id();
    Command.Instruct purchase = send("beta", side("beta", deadline, 0, allegement));
    rebuildTogether(List.of("beta"));
    net.pass(10_000);

    assertThat(net.apply("beta", purchase)).isInstanceOf(Result.Accepted.class);
    assertItSettlesOnceReleased("beta");
  }

  @Test
  void evenIfAnotherAllegementWouldNowHaveItsId() {
    Order sale = held(side("alpha", deadline, 0, 0));
    TestNetwork.Handle withdrawn = net.instruct("alpha", sale);
    net.pass(2_000);
    withdrawn.cancel();
    send("alpha", sale);
    long allegement = net.ledgers.get("beta").allegements(0, 1).getFirst().id();
    net.instruct("alpha", side("alpha", deadline, 0, 0));
    Command.Instruct purchase = send("beta", side("beta", deadline, 0, allegement));
    rebuildTogether(List.of("beta"));
    net.pass(10_000);

    assertThat(net.ledgers.get("beta").allegements(0, 9))
        .hasSize(2)
        .noneMatch(one -> one.id() == allegement);
    assertThat(net.apply("beta", purchase)).isInstanceOf(Result.Accepted.class);
    assertItSettlesOnceReleased("beta");
  }

  @Test
  void anAmendmentGetsItsMatchBackThoughItsFirstVersionIsTooLate() {
    Command.Instruct first = send("alpha", side("alpha", net.in(30_000), 0, 0));
    Command.Instruct amended = send("alpha", side("alpha", deadline, 1, 0));
    send("beta", held(side("beta", deadline, 0, 0)));
    rebuildTogether(List.of("alpha"));
    net.pass(30_000);

    net.apply("alpha", first);
    assertThat(net.apply("alpha", amended)).isInstanceOf(Result.Accepted.class);
    assertItSettlesOnceReleased("alpha");
  }

  @Test
  void anAmendmentDoesNotReviveWhatItsCancelHasOvertaken() {
    send("alpha", side("alpha", deadline, 0, 0));
    Command.Instruct amended = send("alpha", side("alpha", deadline, 1, 0));
    rebuildTogether(List.of("alpha"));
    net.apply("alpha", new Command.Cancel(CLIENT, TRADE));

    assertThat(net.apply("alpha", amended)).isInstanceOf(Result.Refused.class);
  }

  @Test
  void anAcceptanceTakesItsOwnSaleThoughItsNumberNowMeansAnother() {
    send("alpha", held(side("alpha", deadline, 0, 0)));
    Command.Instruct purchase = send("beta", side("beta", deadline, 0, 0));
    net.apply(
        "alpha",
        new Command.Instruct(
            CLIENT, new Reference("twin"), side("alpha", deadline, 0, 0), net.drawSecret()));
    rebuildTogether(List.of("beta"));
    net.pass(10_000);
    long twins = net.ledgers.get("beta").allegements(0, 2).getLast().id();

    net.apply("beta", purchase.with(side("beta", deadline, 0, twins)));
    assertItSettlesOnceReleased("beta");
  }

  @Test
  void aCancelEndsWhatItsCounterpartyHasEndedLongAgo() {
    send("alpha", held(side("alpha", deadline, 0, 0)));
    send("beta", side("beta", deadline, 0, 0));
    backUp();
    List.of("alpha", "beta").forEach(one -> net.apply(one, new Command.Cancel(CLIENT, TRADE)));
    net.pass(5_000);
    rebuildTogether(List.of("beta"));
    net.pass(10_000);

    net.apply("beta", new Command.Cancel(CLIENT, TRADE));
    goOn("beta");

    assertThat(status("beta")).isEqualTo(Status.CANCELLED);
  }

  @ParameterizedTest
  @CsvSource({
    "alpha, false, false", "alpha, false, true", "alpha, true, false", "alpha, true, true",
    "beta, false, false", "beta, false, true", "beta, true, false", "beta, true, true"
  })
  void aCancelWaitsForTheSideThatLostTheMatch(
      String lost, boolean isInTheBackup, boolean cancelsFirst) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, held(side(lost, deadline, 0, 0)));
    if (isInTheBackup) {
      backUp();
    }
    send(other, side(other, deadline, 0, 0));
    if (cancelsFirst) {
      cancel(other);
    }
    rebuildTogether(List.of(lost));
    net.pass(10_000);
    cancel(other);
    assertThat(status(other)).isNotEqualTo(Status.CANCELLED);

    net.apply(lost, own);
    net.restoreTwin(lost);
    goOn(lost);
    assertThat(status(other)).isNotEqualTo(Status.CANCELLED);
    assertThat(net.ledgers.get(lost).lookUp(CLIENT, TRADE).match())
        .matches(match -> match.isMatched() && match.counterpartyCancels());

    cancel(lost);
    assertThat(List.of(status(lost), status(other))).containsOnly(Status.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void itEndsWithTheQuarantineIfThatSideIsNotSentAgain(String lost) {
    String other = otherThan(lost);
    send(lost, held(side(lost, deadline, 0, 0)));
    send(other, side(other, deadline, 0, 0));
    rebuildTogether(List.of(lost));
    net.pass(10_000);
    cancel(other);
    assertThat(status(other)).isNotEqualTo(Status.CANCELLED);
    net.restoreTwin(lost);
    goOn(lost);
    assertThat(status(other)).isEqualTo(Status.CANCELLED);
    assertThat(net.ledgers.get(lost).allegements(0, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void anAmendmentGetsItsMatchBackThoughTheBackupsVersionIsTooLate(String lost) {
    send(lost, side(lost, net.in(30_000), 0, 0));
    backUp();
    Command.Instruct amended = send(lost, side(lost, deadline, 1, 0));
    send(otherThan(lost), held(side(otherThan(lost), deadline, 0, 0)));
    rebuildTogether(List.of(lost));
    net.pass(30_000);
    net.restoreTwin(lost);

    assertThat(net.apply(lost, amended)).isInstanceOf(Result.Accepted.class);
    assertItSettlesOnceReleased(lost);
  }

  @Test
  void thatVersionExpiresWithTheQuarantineIfNoAmendmentComes() {
    send("alpha", side("alpha", net.in(30_000), 0, 0));
    backUp();
    net.pass(30_000);
    rebuildTogether(List.of("alpha"));
    assertThat(net.ledgers.get("alpha").lookUp(CLIENT, TRADE))
        .extracting("standing.cause")
        .isEqualTo(Standing.Cause.REBUILD);
    goOn("alpha");
    assertThat(status("alpha")).isEqualTo(Status.EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({"alpha, false", "alpha, true", "beta, false", "beta, true"})
  void aCancelThatIsSentAgainStillNeedsTheOtherSide(String lost, boolean isOtherAway) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, side(lost, deadline, 0, 0));
    send(other, held(side(other, deadline, 0, 0)));
    cancel(lost);
    net.hold(hop -> isOtherAway && hop.from().equals(other));
    rebuildTogether(List.of(lost));
    net.pass(10_000);
    net.apply(lost, own);
    cancel(lost);
    net.restoreTwin(lost);
    goOn(lost);
    net.release();
    net.pass(60_000);
    assertItSettlesOnceReleased(lost);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void oneThatHadNoMatchEndsOnceTheOtherSideIsHeardAndMatchesNothing(String lost) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, side(lost, deadline, 0, 0));
    cancel(lost);
    send(other, side(other, deadline, 0, 0));
    net.hold(hop -> hop.from().equals(other));
    rebuildTogether(List.of(lost));
    net.apply(lost, own);
    cancel(lost);
    goOn(lost);
    net.release();
    net.pass(60_000);
    assertThat(status(lost)).isEqualTo(Status.CANCELLED);
    assertThat(net.ledgers.get(other).lookUp(CLIENT, TRADE).isUnmatched()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void anAmendmentOfAMatchedTradeIsRefusedAgain(String lost) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, side(lost, deadline, 0, 0));
    send(other, held(side(other, deadline, 0, 0)));
    Command.Instruct amended =
        new Command.Instruct(CLIENT, TRADE, side(lost, deadline, 1, 0), net.drawSecret());
    Result first = net.apply(lost, amended);
    net.hold(hop -> hop.from().equals(other));
    rebuildTogether(List.of(lost));
    net.apply(lost, own);
    assertThat(net.apply(lost, amended))
        .matches(answer -> answer instanceof Result.Refused no && no.reason().putsOff());
    net.release();
    net.pass(10_000);
    assertThat(net.apply(lost, amended)).isEqualTo(first);
    assertItSettlesOnceReleased(lost);
  }

  @ParameterizedTest
  @CsvSource({"alpha, false", "alpha, true", "beta, false", "beta, true"})
  void oneWhoseTradeHasExpiredSinceMatchesNothingUntilTheOperatorRules(
      String lost, boolean wasTaken) {
    String other = otherThan(lost);
    Command.Instruct own = send(lost, side(lost, deadline, 0, 0));
    if (!wasTaken) {
      send(other, held(side(other, net.in(30_000), 0, 0)));
    }
    Command.Instruct amended =
        new Command.Instruct(CLIENT, TRADE, side(lost, deadline, 1, 0), net.drawSecret());
    assertThat(net.apply(lost, amended) instanceof Result.Accepted).isEqualTo(wasTaken);
    net.pass(40_000);
    rebuildTogether(List.of(lost));
    net.pass(10_000);
    TestNetwork.Handle another = net.instruct(other, side(other, deadline, 0, 0));

    List.of(own, amended, new Control.Hold(CLIENT, TRADE, false))
        .forEach(request -> net.apply(lost, request));
    net.restoreTwin(lost);
    goOn(lost);
    net.restoreTwin(lost);
    assertThat(another.now().isUnmatched()).isTrue();

    net.apply(
        lost,
        wasTaken ? new Control.Hold(CLIENT, TRADE, false) : new Command.Cancel(CLIENT, TRADE));
    net.pass(10_000);
    assertThat(status(lost)).isEqualTo(wasTaken ? Status.SETTLED : Status.CANCELLED);
  }

  @Test
  void theRulingOnAnAmendmentLeavesAHoldThatIsOlderThanTheBackup() {
    send("alpha", held(side("alpha", deadline, 0, 0)));
    backUp();
    Command.Instruct amended = send("alpha", side("alpha", deadline, 1, 0));
    rebuildTogether(List.of("alpha"));
    net.pass(10_000);
    net.apply("alpha", amended);
    goOn("alpha");

    net.apply("alpha", new Control.Hold(CLIENT, TRADE, false));
    send("beta", side("beta", deadline, 0, 0));
    assertThat(status("alpha")).isEqualTo(Status.HELD);

    net.apply("alpha", new Control.Hold(CLIENT, TRADE, false));
    net.pass(10_000);
    assertThat(status("alpha")).isEqualTo(Status.SETTLED);
  }

  @Test
  @ExpectedToFail(
      value = "newer-rules-refuse-confirmed-work",
      withExceptions = AssertionError.class)
  void theHeldFirstVersionOfAMatchedAmendmentOutlivesTheClosingOfItsDay() {
    int day = (int) (net.nowMillis / SettlementDate.DAY_MILLIS) + 3;
    SettlementDate date = SettlementDate.ofDay(day);
    Command.Instruct first = send("alpha", held(onDay("alpha", date)));
    send(
        "alpha",
        side("alpha", date.nominalDeadline(), 1, 0)
            .deferred(date, false)
            .ending(new Until.CutOff(date)));
    send("beta", onDay("beta", date));
    publish(closedOn(day));
    rebuildTogether(List.of("alpha"));
    net.pass(10_000);

    assertThat(net.apply("alpha", first)).isInstanceOf(Result.Accepted.class);
  }

  /** A quarantine keeps it waiting, as an overload does. */
  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void anAcceptanceThatWaitsForItsTurnKeepsItsAllegement(String lost) {
    rebuildTogether(List.of(lost));
    send(otherThan(lost), side(otherThan(lost), deadline, 0, 0));
    net.pass(10_000);
    long allegement = net.ledgers.get(lost).allegements(0, 1).getFirst().id();
    Command.Instruct first = send(lost, side(lost, deadline, 0, allegement));
    net.restoreTwin(lost);

    assertThat(net.submit(lost, first.order()))
        .isEqualTo(new Result.Refused(Refusal.UNKNOWN_ALLEGEMENT, Field.ALLEGEMENT));
    assertItSettlesOnceReleased(lost);
  }

  @Test
  void aSecondAcceptanceOfOneAllegementIsRefusedAgain() {
    send("alpha", held(side("alpha", deadline, 0, 0)));
    long allegement = net.ledgers.get("beta").allegements(0, 1).getFirst().id();
    net.instruct("alpha", side("alpha", deadline, 0, 0));
    Command.Instruct purchase = send("beta", side("beta", deadline, 0, allegement));
    Command.Instruct second =
        new Command.Instruct(CLIENT, new Reference("second"), purchase.order(), net.drawSecret());
    Result first = net.apply("beta", second);
    rebuildTogether(List.of("beta"));
    net.pass(10_000);
    net.apply("beta", purchase);
    assertThat(net.apply("beta", second)).isInstanceOf(Result.Refused.class).isEqualTo(first);
    assertItSettlesOnceReleased("beta");
  }

  @Test
  void aVersionThatWasAmendedClaimsNoOtherTradesLegs() {
    Command.Instruct first = send("alpha", withAnId(side("alpha", deadline, 0, 0)));
    Command.Instruct amended = send("alpha", side("alpha", deadline, 1, 0));
    send("beta", side("beta", deadline, 0, 0));
    Command.Instruct namesake =
        new Command.Instruct(CLIENT, new Reference("namesake"), first.order(), net.drawSecret());
    net.apply("alpha", namesake);
    net.instruct("beta", withAnId(side("beta", deadline, 0, 0)));
    net.pass(5_000);
    rebuild("alpha");
    List.of(first, amended, namesake).forEach(again -> net.apply("alpha", again));
    goOn("alpha");
    assertThat(status("alpha")).isEqualTo(Status.SETTLED);
    assertThat(net.ledgers.get("alpha").rebuild().suspense().size()).isZero();
  }

  @Test
  void aSaleClaimsItsLegsThoughItsBuyerWasRevokedAfterwards() {
    Command.Instruct sale = send("alpha", side("alpha", deadline, 0, 0));
    send("beta", side("beta", deadline, 0, 0));
    rebuild("alpha");
    net.apply("alpha", new Carding.Revoke(new PartyName("beta"), 1));

    assertThat(net.apply("alpha", sale)).isInstanceOf(Result.Accepted.class);
    goOn("alpha");

    assertThat(status("alpha")).isEqualTo(Status.SETTLED);
    assertThat(net.ledgers.get("alpha").rebuild().suspense().size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "settled, in the backup",
        "settled, sent again",
        "open, in the backup",
        "open, sent again"
      })
  void onlyATradeThatMissedItsCutOffIsAFail(String story) {
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Deadline none = today.nominalDeadline();
    Command.Instruct sale =
        new Command.Instruct(
            CLIENT,
            TRADE,
            withAnId(side("alpha", none, 0, 0))
                .deferred(today, false)
                .ending(new Until.CutOff(today)),
            net.drawSecret());
    net.apply("alpha", sale);
    if (story.endsWith("backup")) {
      backUp();
    }
    send(
        "beta",
        withAnId(side("beta", none, 0, 0))
            .deferred(today, story.startsWith("open"))
            .ending(new Until.CutOff(today)));
    net.nowMillis = none.epochMillis() + 60_000;
    rebuild("alpha");
    net.apply("alpha", sale);
    goOn("alpha");

    assertThat(
            net.ledgers
                .get("alpha")
                .postings()
                .actions(0, Long.MAX_VALUE)
                .filter(acted -> Fail.isIn(acted.action())))
        .hasSize(story.startsWith("open") ? 1 : 0)
        .allMatch(acted -> Fail.of(acted.action()).cause() == FailCause.LOST_WORK);
  }

  @Test
  void norIsOneWhoseLegsAreStillInAParentsSuspense() {
    Cards.add(net, "fund1", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("fund1", 1, NamedDesks.bicOf("fund1")));
    net.fund("fund1", SHARE, 40);
    net.pass(3_000);
    backUp();
    SettlementDate today = SettlementDate.ofDay(net.nowMillis / SettlementDate.DAY_MILLIS);
    Command.Instruct sale = send("fund1", onDay("alpha", today));
    Order.Settle purchase = onDay("beta", today);
    send("beta", purchase.named(new PartyNames(null, new PartyName("fund1"), purchase.byName())));
    net.nowMillis = today.nominalDeadline().epochMillis() + 60_000;
    rebuildTogether(List.of("fund1", "alpha"));

    net.apply("fund1", sale);
    net.pass(5_000);
    List.of("alpha", "fund1").forEach(this::goOn);

    assertThat(status("fund1")).isEqualTo(Status.SETTLED);
    assertThat(
            Fail.standing(() ->
                net.ledgers
                    .get("fund1")
                    .postings()
                    .actions(0, Long.MAX_VALUE)
                    .map(acted -> acted.action())))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void aMatchOutlivesTheClosingOfItsDayButNoOtherInstructionIsTakenForIt(String lost) {
    int day = (int) (net.nowMillis / SettlementDate.DAY_MILLIS) + 3;
    Command.Instruct own = send(lost, onDay(lost, SettlementDate.ofDay(day)));
    send(otherThan(lost), onDay(otherThan(lost), SettlementDate.ofDay(day)));
    publish(closedOn(day));
    rebuildTogether(List.of(lost));
    net.pass(10_000);

    assertThat(net.apply(lost, own)).isInstanceOf(Result.Accepted.class);
    assertThat(net.submit(lost, own.order()))
        .isEqualTo(new Result.Refused(Refusal.NOT_A_BUSINESS_DAY, Field.SETTLEMENT_DATE));
    goOn(lost);
    assertThat(net.ledgers.get(lost).lookUp(CLIENT, TRADE).match().isMatched()).isTrue();
  }

  private static Order.Settle onDay(String ledger, SettlementDate day) {
    return side(ledger, day.nominalDeadline(), 0, 0)
        .deferred(day, false)
        .ending(new Until.CutOff(day));
  }

  private void assertItSettlesOnceReleased(String lost) {
    List.of("alpha", "beta").forEach(one -> net.apply(one, new Control.Hold(CLIENT, TRADE, false)));
    goOn(lost);
    net.pass(10_000);
    assertThat(List.of(status("alpha"), status("beta"))).containsOnly(Status.SETTLED);
  }

  private void cancel(String ledger) {
    net.apply(ledger, new Command.Cancel(CLIENT, TRADE));
    net.pass(5_000);
  }

  private static String otherThan(String ledger) {
    return ledger.equals("beta") ? "alpha" : "beta";
  }

  private Status status(String ledger) {
    return net.ledgers.get(ledger).lookUp(CLIENT, TRADE).status();
  }

  private Command.Instruct send(String ledger, Order order) {
    Command.Instruct request = new Command.Instruct(CLIENT, TRADE, order, net.drawSecret());
    assertThat(net.apply(ledger, request)).isInstanceOf(Result.Accepted.class);
    net.pass(5_000);
    return request;
  }

  private static Order.Settle withAnId(Order.Settle order) {
    return order.named(
        new PartyNames(null, order.names().counterparty(), new ByName(new CommonId("T"), 0, 0, 0)));
  }

  private static Order held(Order.Settle order) {
    return order.deferred(order.date(), true);
  }

  private static Order.Settle side(String ledger, Deadline until, int amendment, long allegement) {
    boolean sells = ledger.equals("alpha");
    return new Order.Settle(
            sells ? Side.DELIVER : Side.RECEIVE,
            Split.of(SHARE, new Amount(40), MAIN),
            Split.of(EURO, new Amount(400), MAIN),
            until,
            Scope.NETWORK,
            0,
            null)
        .named(
            new PartyNames(
                null,
                new PartyName(sells ? "beta" : "alpha"),
                new ByName(null, 0, amendment, allegement)));
  }
}
