package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tag;

/** A refusal is lost with the books, and its request is sent again with the rest. */
class LostRefusalsTest extends RebuildFixture {
  private static final Asset GILT = Asset.of("GB0002634946");
  private static final Reference ONE = new Reference("one");

  @Test
  void anIssueWaitsIfItsIsinWasListedInTheLostSpan() {
    list(SHARE);
    backUp();
    Command.Instruct early = issue("early", GILT);
    assertThat(net.apply("M", early)).isInstanceOf(Result.Refused.class);
    list(GILT);
    rebuild("M");
    net.pass(2_000);
    net.restoreTwin("M");

    assertThat(net.apply("M", early))
        .isEqualTo(new Result.Refused(Refusal.MOVE_IN_DOUBT, Field.NONE));
    assertThat(net.apply("M", issue("usual", SHARE))).isInstanceOf(Result.Accepted.class);
    assertThat(decideMove("M", early.reference(), true)).isEqualTo(Result.DONE);
    assertThat(net.balance("M", GILT)).isEqualTo(500);
  }

  @Test
  void soDoesAnInstruction() {
    list(SHARE);
    backUp();
    Command.Instruct early = request(ONE, sale(GILT));
    assertThat(net.apply("alpha", early)).isInstanceOf(Result.Refused.class);
    list(GILT);

    assertThatItWaitsForARuling(early);
  }

  @Test
  void andOneWhoseDayMayHaveBeenClosedThen() {
    int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
    publish(closedOn(today));
    backUp();
    Command.Instruct early = request(ONE, sale(SHARE).deferred(SettlementDate.ofDay(today), false));
    assertThat(net.apply("alpha", early)).isInstanceOf(Result.Refused.class);
    publish(BusinessCalendar.ALWAYS_OPEN);

    assertThatItWaitsForARuling(early);
  }

  @Test
  void andOneWhoseDeadlineWasTooFarThen() {
    Command.Instruct early =
        request(ONE, sale(SHARE).withDeadline(net.in(Ladder.HORIZON_MILLIS + 60_000)));
    assertThat(net.apply("alpha", early)).isInstanceOf(Result.Refused.class);
    net.pass(90_000);

    assertThatItWaitsForARuling(early);
  }

  @Test
  void theRulingLeavesTheHoldOfItsDesk() {
    list(SHARE);
    backUp();
    list(GILT);
    rebuild("alpha");
    net.pass(2_000);
    net.apply("alpha", request(ONE, sale(GILT).deferred(SettlementDate.NONE, true)));
    assertThat(lookUp(ONE).standing().cause()).isEqualTo(Standing.Cause.HOLD);
    goOn("alpha");
    assertThat(lookUp(ONE).standing().cause()).isEqualTo(Standing.Cause.REFUSAL_IN_DOUBT);

    Control ruling = new Control.Hold(CLIENT, ONE, false, lookUp(ONE).standing().holdRevision());
    List.of(ruling, ruling).forEach(copy -> net.apply("alpha", copy));
    assertThat(lookUp(ONE).standing().cause()).isEqualTo(Standing.Cause.HOLD);

    net.apply("alpha", new Control.Hold(CLIENT, ONE, false));
    assertThat(lookUp(ONE).standing().held()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "refused-by-older-rules-acts-after-rebuild",
      withExceptions = AssertionError.class)
  void oneWhoseAccountIsOpenedAheadOfItWaitsForARulingToo() {
    AccountPath late = new AccountPath("late");
    Command.Instruct early = request(ONE, sale(SHARE, late));
    net.apply("alpha", early);
    net.apply("alpha", new Command.Open(late));
    rebuild("alpha");

    List.of(new Command.Open(late), early, new Control.Hold(CLIENT, ONE, false))
        .forEach(request -> net.apply("alpha", request));
    goOn("alpha");

    assertThat(lookUp(ONE).status()).isEqualTo(Status.HELD);
  }

  @Test
  @ExpectedToFail(
      value = "newer-rules-refuse-confirmed-work",
      withExceptions = AssertionError.class)
  void oneThatWasTakenIsTakenAgainThoughItsDayHasBeenClosed() {
    int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
    Command.Instruct taken = request(ONE, sale(SHARE).deferred(SettlementDate.ofDay(today), false));
    var _ = (Result.Accepted) net.apply("alpha", taken);
    publish(closedOn(today));
    rebuild("alpha");
    net.pass(2_000);

    assertThat(net.apply("alpha", taken)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  @ExpectedToFail(
      value = "newer-rules-refuse-confirmed-work",
      withExceptions = AssertionError.class)
  void aMistakeThatIsNowSoundLeavesItsReferenceToItsCorrection() {
    list(SHARE);
    backUp();
    Command.Instruct mistake = request(ONE, sale(GILT));
    net.apply("alpha", mistake);
    long seen = net.ledgers.get("alpha").lastRefusal(CLIENT);
    Command correction =
        new Command.Instruct(CLIENT, ONE, sale(SHARE), net.drawSecret(), 0, Tag.NONE, seen);
    var _ = (Result.Accepted) net.apply("alpha", correction);
    list(GILT);
    rebuild("alpha");
    net.pass(2_000);

    net.apply("alpha", mistake);

    assertThat(net.apply("alpha", correction)).isInstanceOf(Result.Accepted.class);
  }

  private void assertThatItWaitsForARuling(Command.Instruct refused) {
    Command.Instruct usual = request(new Reference("usual"), sale(SHARE));
    rebuild("alpha");
    net.pass(2_000);
    net.restoreTwin("alpha");
    for (Command.Instruct one : List.of(refused, usual)) {
      net.apply("alpha", one);
      net.apply("alpha", new Control.Hold(CLIENT, one.reference(), false));
    }
    goOn("alpha");
    net.restoreTwin("alpha");

    assertThat(Stream.of(refused, usual).map(one -> lookUp(one.reference()).standing().cause()))
        .containsExactly(Standing.Cause.REFUSAL_IN_DOUBT, Standing.Cause.OTHER_SIDE);
    net.apply("alpha", new Control.Hold(CLIENT, ONE, false));
    assertThat(lookUp(ONE).status()).isIn(Status.PENDING, Status.SHORT);
  }

  private Instruction lookUp(Reference reference) {
    return net.ledgers.get("alpha").lookUp(CLIENT, reference);
  }

  private void list(Asset isin) {
    publish(new Bulletin.Listed(List.of(new Instrument(isin, false)), true));
  }

  private Command.Instruct request(Reference reference, Order order) {
    return new Command.Instruct(CLIENT, reference, order, net.drawSecret());
  }

  private static Command.Instruct issue(String reference, Asset isin) {
    Order order = new Order.Issue(MAIN, new Leg(isin, new Amount(500)));
    return new Command.Instruct(CLIENT, new Reference(reference), order, null);
  }

  private Order.Settle sale(Asset isin) {
    return sale(isin, MAIN);
  }

  private Order.Settle sale(Asset isin, AccountPath from) {
    return new Order.Settle(
        Side.DELIVER,
        Split.of(isin, new Amount(40), from),
        TestNetwork.split(TestNetwork.EURO, 400),
        net.in(600_000),
        Scope.NETWORK,
        0,
        null);
  }
}
