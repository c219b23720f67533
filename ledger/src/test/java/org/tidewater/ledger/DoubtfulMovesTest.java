package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** The same moves come again after a loss, whichever of them had been refused. */
class DoubtfulMovesTest extends RebuildFixture {
  private static final AccountPath OTHER = new AccountPath("other");
  private static final AccountPath THIRD = new AccountPath("third");
  private static final Result IN_DOUBT = new Result.Refused(Refusal.MOVE_IN_DOUBT, Field.NONE);

  private final Command.Instruct early = move("early", SHARE, 20);
  private final Command.Instruct later = move("later", SHARE, 20);

  @BeforeEach
  void open() {
    net.apply("beta", new Command.Open(OTHER));
    backUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachKeepsItsFirstAnswerThoughTheRebuildBooksThePurchaseFirst(boolean wasRefused) {
    Handle sale = net.sell("alpha", 40, 400);
    net.buy("beta", sale);
    backups.put("beta", net.ledgers.get("beta").snapshot());
    if (!wasRefused) {
      net.run();
    }
    assertThat(net.apply("beta", early) instanceof Result.Refused).isEqualTo(wasRefused);
    net.run();
    net.apply("beta", later);
    long before = sharesOfOther();
    rebuild("beta");

    assertThat(List.of(net.apply("beta", early), net.apply("beta", later))).containsOnly(IN_DOUBT);
    net.restoreTwin("beta");
    goOn("beta");
    assertThat(net.apply("beta", early)).as("a late copy").isEqualTo(IN_DOUBT);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);

    decideMove("beta", early.reference(), !wasRefused);
    decideMove("beta", later.reference(), true);
    assertThat(net.apply("beta", early) instanceof Result.Refused).isEqualTo(wasRefused);
    assertThat(sharesOfOther()).isEqualTo(before);
  }

  @Test
  void oneThatIsShortWaitsAndNeitherALateCopyNorAnEarlyApprovalEndsThat() {
    Handle purchase = trade("beta", 40, 400);
    rebuild("beta");
    sendAgain(purchase);

    assertThat(net.apply("beta", later)).isEqualTo(IN_DOUBT);
    assertThat(decideMove("beta", later.reference(), true))
        .extracting("reason")
        .isEqualTo(Refusal.INSUFFICIENT_BALANCE);
    goOn("beta");

    assertThat(net.apply("beta", later)).isEqualTo(IN_DOUBT);
    assertThat(decideMove("beta", later.reference(), true)).isEqualTo(Result.DONE);
    assertThat(sharesOfOther()).isEqualTo(20);
  }

  @Test
  void onlyOneThatWasFundedAtEveryMomentIsBookedAtOnce() {
    trade("beta", 40, 400);
    rebuild("beta");

    assertThat(net.apply("beta", move("ample", EURO, 600))).isInstanceOf(Result.Accepted.class);
    assertThat(net.apply("beta", move("spent", EURO, 1))).isEqualTo(IN_DOUBT);
  }

  @Test
  void oneWaitsIfAPurchaseThatIsNowTooLateMayHaveHadItsFundsLocked() {
    Handle sale = net.sell("alpha", 101, 950);
    Handle purchase = net.buy("beta", sale);
    net.pass(70_000);
    rebuild("beta");
    assertThat(sendAgain(purchase)).isInstanceOf(Result.Refused.class);

    assertThat(net.apply("beta", move("beaten", EURO, 100))).isEqualTo(IN_DOUBT);
  }

  @Test
  void noReleasedInstructionTakesTheFundsOfOneThatWaits() {
    rebuild("beta");
    Handle purchase = trade("beta", 40, 400);
    Command.Instruct away = move("away", EURO, 1_000);
    net.apply("beta", away);
    net.apply("beta", new Control.Hold(TestNetwork.CLIENT, purchase.first.reference(), false));

    goOn("beta");
    net.pass(10_000);

    assertThat(decideMove("beta", away.reference(), true)).isEqualTo(Result.DONE);
  }

  @Test
  @ExpectedToFail(
      value = "refused-move-is-booked-after-rebuild",
      withExceptions = AssertionError.class)
  void oneIsNotBookedIfItIsSentAheadOfTheMoveThatHadBeatenIt() {
    net.apply("beta", move("winner", EURO, 600));
    net.apply("beta", move("loser", EURO, 600));
    rebuild("beta");

    assertThat(net.apply("beta", move("loser", EURO, 600))).isInstanceOf(Result.Refused.class);
  }

  @Test
  void twoThatFundEachOtherCanBeApproved() {
    Command.Instruct out = move("out", EURO, 1_000);
    Command.Instruct back =
        new Command.Instruct(
            TestNetwork.CLIENT,
            new Reference("back"),
            new Order.Move(OTHER, TestNetwork.MAIN, new Leg(EURO, new Amount(400))),
            null);
    List.of(out, back).forEach(one -> net.apply("beta", one));
    Handle purchase = trade("beta", 40, 400);
    rebuild("beta");
    List.of(out, back).forEach(one -> net.apply("beta", one));
    sendAgain(purchase);
    goOn("beta");

    List.of(out, back).forEach(one -> decideMove("beta", one.reference(), true));

    assertThat(net.balance("beta", EURO)).isZero();
  }

  @Test
  void theLastApprovalOfARingThatDoesNotFitIsRefused() {
    Command.Instruct out = move("out", EURO, 1_500);
    Command.Instruct back = fromOther("back", TestNetwork.MAIN, 400);
    rebuild("beta");
    List.of(out, back).forEach(one -> net.apply("beta", one));

    assertThat(decideMove("beta", out.reference(), true)).isEqualTo(Result.DONE);
    assertThat(decideMove("beta", back.reference(), true))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Refusal.INSUFFICIENT_BALANCE));
    assertThat(net.apply("beta", back)).isEqualTo(IN_DOUBT);
  }

  @Test
  void aBatchCanBeApprovedThoughAnotherMoveStandsInItsRing() {
    approveInOrder(
        List.of(
            move("out", EURO, 1_400),
            fromOther("aside", THIRD, 100),
            fromOther("back", TestNetwork.MAIN, 400)));

    assertThat(net.balance("beta", EURO)).isZero();
  }

  @Test
  void soCanOneWhoseFirstMoveIsNowFundedOnlyByItsLast() {
    net.apply("beta", new Command.Open(THIRD));
    net.apply("beta", move("before", EURO, 400));
    backUp();

    approveInOrder(
        List.of(
            new Command.Instruct(
                TestNetwork.CLIENT,
                new Reference("first"),
                new Order.Move(TestNetwork.MAIN, THIRD, new Leg(EURO, new Amount(1_000))),
                null),
            fromOther("last", TestNetwork.MAIN, 400)));

    assertThat(net.holding("beta", THIRD, EURO).balance().units()).isEqualTo(1_000);
  }

  private void approveInOrder(List<Command.Instruct> batch) {
    rebuild("beta");
    net.apply("beta", new Command.Open(THIRD));
    List<Command> entry = new ArrayList<>(batch);
    entry.addFirst(new Command.InOrder(batch.size(), TestNetwork.CLIENT, null));
    net.withTwin("beta").forEach(ledger -> ledger.applyAll(net.in(0).epochMillis(), entry));

    batch.forEach(one -> decideMove("beta", one.reference(), true));
  }

  private static Command.Instruct fromOther(String reference, AccountPath to, long cents) {
    Order order = new Order.Move(OTHER, to, new Leg(EURO, new Amount(cents)));
    return new Command.Instruct(TestNetwork.CLIENT, new Reference(reference), order, null);
  }

  @Test
  void neitherIsBookedIfTheOtherIsRejected() {
    Command.Instruct back =
        new Command.Instruct(
            TestNetwork.CLIENT,
            new Reference("back"),
            new Order.Move(OTHER, TestNetwork.MAIN, new Leg(EURO, new Amount(400))),
            null);
    Command.Instruct out = move("out", EURO, 1_400);
    rebuild("beta");
    List.of(out, back).forEach(one -> net.apply("beta", one));

    assertThat(decideMove("beta", out.reference(), true)).isEqualTo(Result.DONE);
    net.restoreTwin("beta");
    decideMove("beta", back.reference(), false);

    assertThat(net.apply("beta", out)).isEqualTo(IN_DOUBT);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noTraderCanDecideIt(boolean approves) {
    rebuild("beta");
    net.apply("beta", early);
    String id =
        net.ledgers
            .get("beta")
            .proposals()
            .waiting("", net.nowMillis)
            .findFirst()
            .orElseThrow()
            .id();

    assertThat(
            net.apply(
                "beta",
                new Access.FromFile(
                    new ClientId("colleague"), Rights.TRADER, new Approving.Decide(id, approves))))
        .extracting("reason")
        .isEqualTo(Refusal.FORBIDDEN);
  }

  private long sharesOfOther() {
    return net.holding("beta", OTHER, SHARE).balance().units();
  }

  private static Command.Instruct move(String reference, Asset asset, long units) {
    Order order = new Order.Move(TestNetwork.MAIN, OTHER, new Leg(asset, new Amount(units)));
    return new Command.Instruct(TestNetwork.CLIENT, new Reference(reference), order, null);
  }
}
