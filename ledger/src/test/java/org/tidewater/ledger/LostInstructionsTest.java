package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.archive.FinishedListing;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Rebuilding;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.operate.Recovery;
import org.tidewater.ledger.oversight.Proposal;
import org.tidewater.ledger.view.OldInstructions;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/** What was open in the backup ends as settled if that is proved, and otherwise as lost. */
class LostInstructionsTest extends LostSpanFixture {
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void oneThatWasOpenNeverSettlesAfterwards(boolean isRebuilt, boolean byTicket) {
    Handle sale =
        net.instruct(
            "alpha", held(byTicket ? order(Side.DELIVER, MAIN) : byName(Side.DELIVER, MAIN, null)));
    Command.Instruct purchase =
        instruct(
            "one",
            byTicket
                ? order(Side.RECEIVE, MAIN).withTicket(sale.ticket())
                : byName(Side.RECEIVE, MAIN, null));
    net.pass(10_000);
    backUp();
    goBack("beta", isRebuilt);
    net.pass(10_000);
    net.apply("alpha", new Control.Hold(CLIENT, sale.first.reference(), false));
    net.pass(10_000);

    assertThat(statusOf(purchase)).isEqualTo(Status.LOST);
    assertThat(claim(purchase)).isEqualTo(new Result.Accepted(lookUp(purchase), false));
    assertThat(sale.status()).isEqualTo(byTicket ? Status.PENDING : Status.CANCELLED);
    assertThat(holdings()).containsExactly(0L, 0L, 1_000L);
    assertThat(lostList()).containsExactly("one");
    assertThat(beta().oldInstructions()).isEqualTo(new OldInstructions(0, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsOfferIsGoneAndANewInstructionTakesItsPlace(boolean isRebuilt) {
    Command.Instruct purchase = instruct("one", byName(Side.RECEIVE, MAIN, null));
    net.pass(10_000);
    assertThat(net.ledgers.get("alpha").allegements(0, 9)).hasSize(1);
    backUp();
    goBack("beta", isRebuilt);
    net.pass(10_000);
    assertThat(net.ledgers.get("alpha").allegements(0, 9)).isEmpty();

    Handle sale = net.instruct("alpha", byName(Side.DELIVER, MAIN, null));
    Command.Instruct anew = instruct("anew", purchase.order());
    net.pass(10_000);
    assertThat(List.of(statusOf(purchase), statusOf(anew), sale.status()))
        .containsExactly(Status.LOST, Status.SETTLED, Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsTicketCanBeUsedAgain(boolean isRebuilt) {
    Order.Settle order = order(Side.RECEIVE, MAIN).withTicket(alphasTicket());
    instruct("one", held(order));
    backUp();
    goBack("beta", isRebuilt);
    net.pass(6_000);

    assertThat(statusOf(instruct("anew", order))).isEqualTo(Status.SETTLED);
  }

  /** The backup is taken after so many messages of the trade, and nothing follows it. */
  @ParameterizedTest
  @CsvSource({"alpha, true", "alpha, false", "beta, true", "beta, false"})
  void anAttemptUnderWayEndsAlikeOnBothSides(String lost, boolean isRebuilt) {
    net.fund("beta", EURO, 10_000);
    List<Status> outcomes = new ArrayList<>();
    for (int messages = 0; messages < 22; messages++) {
      long shares = net.balance("beta", SHARE);
      Handle sale = net.sell("alpha", 1, 10);
      net.run();
      Handle purchase = net.buy("beta", sale);
      int last = net.hops.size() + messages;
      net.hold(_ -> net.hops.size() >= last);
      net.run();
      backups.put(lost, net.ledgers.get(lost).snapshot());
      if (isRebuilt) {
        rebuildTogetherOnceReleased(lost);
      } else {
        restore(lost);
        net.apply(lost, new Command.Tick());
      }
      net.release();
      net.pass(61_000);

      Handle own = lost.equals("alpha") ? sale : purchase;
      if (own.status() == Status.PENDING) {
        assertSettled(claim(own));
      }
      boolean hasSettled = own.status() == Status.SETTLED;
      assertThat(own.status()).isIn(Status.SETTLED, Status.LOST);
      assertThat((own == sale ? purchase : sale).status())
          .isEqualTo(hasSettled ? Status.SETTLED : Status.EXPIRED);
      assertThat(net.balance("beta", SHARE)).isEqualTo(shares + (hasSettled ? 1 : 0));
      outcomes.add(own.status());
      goOn(lost);
      net.assertAtRest();
    }
    assertThat(outcomes).contains(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "beta"})
  void soDoesAGuessInBooksThatEveryNeighbourConfirms(String lost) {
    List<Status> outcomes = new ArrayList<>();
    for (int messages = 0; messages < 22; messages++) {
      net.bids = messages % 2 == 0;
      int last = net.hops.size() + messages;
      net.hold(_ -> net.hops.size() >= last);
      Handle sale = net.instruct("alpha", guess(Side.DELIVER, messages));
      Handle purchase = net.instruct("beta", guess(Side.RECEIVE, messages));
      net.run();
      backups.put(lost, net.ledgers.get(lost).snapshot());
      restore(lost);
      net.apply(lost, new Command.Tick());
      net.release();
      net.pass(61_000);

      Handle own = lost.equals("alpha") ? sale : purchase;
      assertThat(List.of(own.status(), (own == sale ? purchase : sale).status()))
          .isIn(List.of(Status.SETTLED, Status.SETTLED), List.of(Status.LOST, Status.EXPIRED));
      outcomes.add(own.status());
      goOn(lost);
      net.assertAtRest();
    }
    assertThat(outcomes).contains(Status.SETTLED, Status.LOST);
  }

  private Order guess(Side side, int number) {
    return new Order.Settle(
            side,
            TestNetwork.split(SHARE, 1),
            TestNetwork.split(EURO, 10),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null)
        .named(byName(side, MAIN, new CommonId("exec-" + number)).names());
  }

  @Test
  void oneWithALegHereWaitsForTheOtherHoweverLong() {
    Handle sale = net.sell("alpha", 40, 400);
    backUp();
    net.buy("beta", sale);
    net.run();
    lies.put("cust1", _ -> List.of());
    rebuild("alpha");
    net.pass(200_000);

    assertThat(sale.now().standing().cause()).isEqualTo(Standing.Cause.REBUILD);
    assertThat(net.ledgers.get("alpha").oldInstructions()).isEqualTo(new OldInstructions(1, 0));
  }

  private void rebuildTogetherOnceReleased(String lost) {
    begin(lost);
    net.release();
    askAgain(List.of(lost));
    while (!net.ledgers.get(lost).recovery().isServing()) {
      askAgain(List.of(lost));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noClientsTradeEndsBecauseTheCashRootAcceptsALoss(boolean isRebuilt) {
    net.fund("beta", EURO, 400);
    Handle namedSale = net.instruct("alpha", held(byName(Side.DELIVER, MAIN, null)));
    Command.Instruct named = instruct("named", byName(Side.RECEIVE, MAIN, null));
    Handle waiting = net.sell("alpha", 5, 50);
    Handle sale = net.sell("alpha", 10, 100);
    net.run();
    net.hold(hop -> hop.to().equals("C") && hop.message() instanceof Message.Claim);
    Handle locked = net.buy("gamma", sale);
    net.run();
    assertThat(locked.status()).isEqualTo(Status.LOCKED);
    backups.put("C", net.ledgers.get("C").snapshot());
    goBack("C", isRebuilt);
    net.release();
    net.apply("alpha", new Control.Hold(CLIENT, namedSale.first.reference(), false));
    Handle late = net.buy("gamma", waiting);
    net.pass(30_000);

    assertThat(
            List.of(
                namedSale.status(),
                statusOf(named),
                sale.status(),
                locked.status(),
                waiting.status(),
                late.status()))
        .containsOnly(Status.SETTLED);
    assertThat(net.ledgers.keySet())
        .filteredOn(one -> net.ledgers.get(one).loss().epoch() != 0)
        .containsExactly("C");
  }

  @Test
  void oneWithItsOwnMarkSettlesWithNoClaim() {
    Command.Instruct purchase = loseAPurchaseThatTheBackupHasOpen("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  @Test
  void butNotIfNoParentCanShowThatItKeptItsAccounts() {
    Command.Instruct purchase = loseAPurchaseThatTheBackupHasOpen("beta bank2 cust2");

    assertThat(beta().oldInstructions().unclaimed()).isEqualTo(1);
    assertSettled(claim(purchase));
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  private Command.Instruct loseAPurchaseThatTheBackupHasOpen(String lost) {
    Command.Instruct purchase = instruct("one", byName(Side.RECEIVE, OTHER, null));
    backUp();
    net.instruct("alpha", byName(Side.DELIVER, MAIN, null));
    net.pass(10_000);
    lose(lost);
    return purchase;
  }

  @Test
  void soDoesATakerThatHadLockedForThatVeryAttempt() {
    Ticket ticket = alphasTicket();
    net.run();
    Command.Instruct purchase = request("one", order(Side.RECEIVE, MAIN).withTicket(ticket));
    net.apply("beta", purchase);
    backups.put("beta", beta().snapshot());
    net.run();
    lose("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anyOtherTakerWaitsForItsClaimOrTheOperatorsWord(boolean isAllocatedToIt) {
    Ticket ticket = alphasTicket();
    Command.Instruct purchase = instruct("one", held(order(Side.RECEIVE, MAIN).withTicket(ticket)));
    instruct("move", move(400));
    backUp();
    send(new Control.Hold(CLIENT, purchase.reference(), false));
    lose("beta");
    net.pass(200_000);

    assertThat(lookUp(purchase).standing().cause()).isEqualTo(Standing.Cause.UNCLAIMED);
    assertThat(beta().oldInstructions()).isEqualTo(new OldInstructions(0, 1));
    assertThat(
            List.of(cancel(purchase), send(new Control.Hold(CLIENT, purchase.reference(), false))))
        .containsOnly(refused(Refusal.PREDATES_LOSS));
    send(new Clearing.Allocate(ticket.hash(), null, isAllocatedToIt ? MAIN : OTHER));
    assertThat(statusOf(purchase)).isEqualTo(isAllocatedToIt ? Status.SETTLED : Status.LOST);

    // Its desk's word comes before that outcome, and books nothing twice.
    assertSettled(claim(purchase));
    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
    assertThat(holdings())
        .isEqualTo(isAllocatedToIt ? List.of(40L, 0L, 200L) : List.of(0L, 40L, 600L));
  }

  @Test
  void bothSidesOfAnInternalTradeAreLostAndNothingHasMoved() {
    net.fund("beta", SHARE, 40);
    Scope here = Scope.internal(0);
    Command.Instruct sale =
        instruct(
            "sale",
            new Order.Settle(
                Side.DELIVER,
                TestNetwork.split(SHARE, 40),
                Split.of(EURO, new Amount(400), OTHER),
                deadline,
                here,
                0,
                null));
    backUp();
    Command.Instruct purchase =
        instruct("purchase", TestNetwork.answer(lookUp(sale).ticket(), here, 0));
    cancel(sale);
    assertThat(statusOf(sale)).isEqualTo(Status.SETTLED);
    lose("beta");

    assertThat(statusOf(sale)).isEqualTo(Status.LOST);
    assertThat(claim(purchase)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(holdings()).containsExactly(40L, 0L, 1_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWaitedForApprovalIsLostToo(boolean isRebuilt) {
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));
    Command.Instruct move = instruct("move", move(10));
    Command.Instruct payment =
        instruct(
            "payment",
            TestNetwork.answer(net.expect("gamma", EURO, 50).ticket(), Scope.NETWORK, 0));
    List<Proposal> waiting = beta().proposals().waiting("", net.nowMillis).toList();
    assertThat(waiting).hasSize(2);
    backUp();
    goBack("beta", isRebuilt);
    net.pass(1_000);

    for (Proposal one : waiting) {
      assertThat(
              send(
                  new Access.FromFile(
                      new ClientId("checker"),
                      Rights.OPERATOR,
                      new Approving.Decide(one.id(), true))))
          .isEqualTo(refused(Refusal.UNKNOWN_PROPOSAL));
    }
    assertThat(List.of(statusOf(move), statusOf(payment))).containsOnly(Status.LOST);
    assertThat(send(move)).isEqualTo(new Result.Refused(Refusal.APPROVAL_LOST, Field.REFERENCE));
    assertThat(lostList()).containsExactlyInAnyOrder("move", "payment");
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);
  }

  @Test
  void aChildThatOldBooksHadConfirmedIsRebuiltWithThemAndClaimsWhatItHadLost() {
    Command.Instruct purchase =
        instruct("one", held(order(Side.RECEIVE, MAIN).withTicket(alphasTicket())));
    backUp();
    send(new Control.Hold(CLIENT, purchase.reference(), false));
    List.of("bank2", "cust2").forEach(parent -> net.goBack(parent, backups.get(parent)));
    restore("beta");
    net.idle("beta", 10);
    assertThat(statusOf(purchase)).isEqualTo(Status.LOST);
    net.apply("beta", new Command.ClearAlarms(beta().alarmRevision()));

    List.of("M", "C").forEach(root -> lies.put(root, RebuildFixture::withoutMarks));
    rebuildAsFarAsPossible(List.of("bank2", "cust2"));
    assertThat(beta().recovery().stage()).isEqualTo(Recovery.Stage.BEHIND);
    net.apply("beta", new Rebuilding.Begin(net.nowMillis, List.of()));
    askAgain(List.of("beta", "bank2", "cust2"));

    assertSettled(claimAsCertain("beta", purchase));
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
  }

  @Test
  @ExpectedToFail(value = "parent-rebuild-sets-child-back", withExceptions = AssertionError.class)
  void aChildThatLacksNothingServesOnThroughItsParentsRebuild() {
    assertThatItServesOnIfItsBankIsRebuiltAfter(60_000);
  }

  @Test
  void itDoesOnceItsOwnLossIsAnHourOld() {
    assertThatItServesOnIfItsBankIsRebuiltAfter(3_600_000);
  }

  private void assertThatItServesOnIfItsBankIsRebuiltAfter(long millis) {
    rebuild("beta");
    net.nowMillis += millis;
    net.apply("beta", new Command.Tick());
    backUp();
    rebuildAsFarAsPossible(List.of("bank2"));

    assertThat(beta().recovery().isServing()).isTrue();
  }

  private List<String> lostList() {
    FinishedListing finished =
        beta()
            .finished(new FinishedListing.Query(null, beta().loss().fromMillis(), Long.MAX_VALUE));
    return Stream.generate(finished::next)
        .takeWhile(Objects::nonNull)
        .map(FinishedListing.Row::instruction)
        .filter(one -> one.status() == Status.LOST)
        .map(one -> one.reference().value())
        .toList();
  }
}
