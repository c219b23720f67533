package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.rulebook.Bulletin;
import org.tidewater.ledger.rulebook.Instrument;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Ticket;

/** An old request takes the legs that it settled, and does nothing else. */
class ClaimTest extends LostSpanFixture {
  private static final ClientId SECOND = new ClientId("second");
  private static final Result AWAITS = refused(Refusal.AWAITS_APPROVAL);

  @ParameterizedTest
  @CsvSource({
    "true, false, beta",
    "true, true, beta",
    "false, false, beta",
    "false, true, beta",
    "true, false, beta bank2 cust2",
    "true, true, beta bank2",
    "false, false, beta bank2 cust2",
    "false, true, beta bank2 cust2"
  })
  void aCancelledPurchaseDoesNotTakeItsSuccessorsLegs(
      boolean byTicket, boolean firstIsInTheBackup, String lost) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, firstIsInTheBackup);
    Command.Instruct mistake = tries.getFirst();
    Command.Instruct right = tries.getLast();
    net.pass(120_000);
    lose(lost);

    Result first = lost.equals("beta") ? claim(right) : claimAsCertain("beta", right);
    assertThat(first).isEqualTo(new Result.Accepted(lookUp(right), true));
    assertThat(claim(right)).isEqualTo(new Result.Accepted(lookUp(right), false));
    net.restoreTwin("beta");
    if (firstIsInTheBackup) {
      assertThat(statusOf(mistake)).isEqualTo(Status.LOST);
      assertThat(claim(mistake)).isEqualTo(new Result.Accepted(lookUp(mistake), false));
    } else {
      assertThat(claim(mistake)).isEqualTo(refused(Refusal.ALREADY_CLAIMED));
    }
    assertThat(statusOf(right)).isEqualTo(Status.SETTLED);
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void norDoesItIfItIsClaimedFirst(boolean byTicket, boolean firstIsInTheBackup) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, firstIsInTheBackup);
    lose("beta");

    var _ = claim(tries.getFirst());
    assertThat(claim(tries.getLast()))
        .isEqualTo(new Result.Accepted(lookUp(tries.getLast()), true));
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  /** No parent sees the lock, so the code comes back in the seller's seal. */
  @Test
  void norIfItsOwnLedgerDecidedTheTrade() {
    net.fund("fund1", SHARE, 40);
    net.fund("alpha", EURO, 400);
    backUp();
    Ticket ticket = net.sell("fund1", 40, 400, Scope.internal(1)).ticket();
    Order.Settle order = TestNetwork.answer(ticket, Scope.internal(0), 0);
    Command.Instruct mistake = request("mistake", held(order));
    Command.Instruct right = request("right", order);
    net.apply("alpha", mistake);
    net.apply("alpha", new Command.Cancel(CLIENT, mistake.reference()));
    net.apply("alpha", right);
    net.pass(2_000);
    assertSettled(net.apply("alpha", right));
    rebuild("alpha");

    assertThat(claim("alpha", mistake)).isEqualTo(refused(Refusal.ALREADY_CLAIMED));
    assertSettled(claim("alpha", right));
  }

  @Test
  void norOnceItsBankHasBeenRebuiltFromIt() {
    List<Command.Instruct> tries = cancelAndReplace(true, false);
    rebuild("bank2");
    rebuild("beta");

    assertThat(claim(tries.getFirst())).isEqualTo(refused(Refusal.ALREADY_CLAIMED));
    assertSettled(claim(tries.getLast()));
  }

  /** The bank has the code back from books that had it only from the bank. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void norIfItsBankIsLostBetweenTwoLossesOfItsOwn(boolean byTicket, boolean isClaimedBetween) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, false);
    rebuild("beta");
    if (isClaimedBetween) {
      assertSettled(claim(tries.getLast()));
    }
    // Any sooner, the bank's loss would set it back too.
    net.pass(3_700_000);
    rebuild("bank2");
    rebuild("beta");

    assertThat(claim(tries.getFirst())).isEqualTo(refused(Refusal.ALREADY_CLAIMED));
    assertSettled(claim(tries.getLast()));
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void norIfItsBankIsLostWithIt(boolean byTicket, boolean firstIsInTheBackup) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, firstIsInTheBackup);
    HashLock hash = lookUp(tries.getLast()).hash();
    lose("beta bank2");

    assertThat(tries).map(this::claim).containsOnly(refused(Refusal.MAY_BE_ANOTHERS));
    send(new Clearing.Allocate(hash, SHARE, OTHER));
    assertThat(tries).map(this::claim).containsOnly(refused(Refusal.MAY_BE_ANOTHERS));
    send(new Clearing.Allocate(hash, EURO, MAIN));
    assertSettled(claim(tries.getLast()));

    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  /** Both purchases pay from the main account. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void norIfBothLegsAreAllocatedToItsSuccessor(boolean byTicket, boolean firstIsInTheBackup) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, firstIsInTheBackup);
    HashLock hash = lookUp(tries.getLast()).hash();
    lose("beta bank2");

    assertThat(tries).map(this::claim).containsOnly(refused(Refusal.MAY_BE_ANOTHERS));
    send(new Clearing.Allocate(hash, EURO, MAIN));
    send(new Clearing.Allocate(hash, SHARE, OTHER));
    var _ = claim(tries.getFirst());

    assertThat(lookUp(tries.getFirst()))
        .matches(mistake -> mistake == null || mistake.status() == Status.LOST);
    assertSettled(claim(tries.getLast()));
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void norIfOnlyTheirSharedAccountHasBeenAllocated(boolean byTicket, boolean firstIsInTheBackup) {
    List<Command.Instruct> tries = cancelAndReplace(byTicket, firstIsInTheBackup);
    HashLock hash = lookUp(tries.getLast()).hash();
    lose("beta bank2");

    assertThat(tries).map(this::claim).containsOnly(refused(Refusal.MAY_BE_ANOTHERS));
    send(new Clearing.Allocate(hash, EURO, MAIN));
    assertThat(tries).map(this::claim).containsOnly(refused(Refusal.MAY_BE_ANOTHERS));

    send(new Clearing.Allocate(hash, SHARE, OTHER));
    assertSettled(claim(tries.getLast()));
    assertThat(holdings()).containsExactly(0L, 40L, 600L);
  }

  /** A purchase into the main account, and the one into the other that settled in its place. */
  private List<Command.Instruct> cancelAndReplace(boolean byTicket, boolean firstIsInTheBackup) {
    Ticket ticket = byTicket ? alphasTicket() : null;
    List<Order.Settle> tries =
        Stream.of(MAIN, OTHER)
            .map(to ->
                byTicket
                    ? order(Side.RECEIVE, to).withTicket(ticket)
                    : byName(Side.RECEIVE, to, ID))
            .toList();
    Command.Instruct mistake = instruct("mistake", held(tries.getFirst()));
    if (firstIsInTheBackup) {
      backUp();
    }
    cancel(mistake);
    if (!byTicket) {
      net.instruct("alpha", byName(Side.DELIVER, MAIN, ID));
    }
    Command.Instruct right = instruct("right", tries.getLast());
    assertThat(statusOf(right)).isEqualTo(Status.SETTLED);
    return List.of(mistake, right);
  }

  @ParameterizedTest
  @ValueSource(strings = {"beta", "beta bank2 cust2"})
  void oneThatDidNotSettleLeavesNoTrace(String lost) {
    Command.Instruct purchase = instruct("one", byName(Side.RECEIVE, MAIN, ID));
    cancel(purchase);
    Handle sale = net.instruct("alpha", byName(Side.DELIVER, MAIN, ID));
    lose(lost);

    assertThat(claim(purchase)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    net.pass(20_000);
    assertThat(lookUp(purchase)).isNull();
    assertThat(sale.now().isUnmatched()).isTrue();
    assertThat(holdings()).containsExactly(0L, 0L, 1_000L);
  }

  @Test
  void aPaymentThatExpiredIsNotPaid() {
    Handle receipt = net.expect("gamma", EURO, 50);
    Command.Instruct payment =
        instruct("one", held(TestNetwork.answer(receipt.ticket(), Scope.NETWORK, 0)));
    send(new Control.Hold(CLIENT, payment.reference(), true));
    lose("beta");

    assertThat(claim(payment)).isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertThat(send(new Control.Hold(CLIENT, payment.reference(), false)))
        .extracting("reason")
        .isEqualTo(Refusal.UNKNOWN_REFERENCE);
    net.pass(70_000);
    assertThat(receipt.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void noRuleOrRefusalStopsIt() {
    int today = (int) (net.nowMillis / SettlementDate.DAY_MILLIS);
    Order.Settle order =
        byName(Side.RECEIVE, MAIN, null).deferred(SettlementDate.ofDay(today), false);
    net.instruct("alpha", byName(Side.DELIVER, MAIN, null));
    Command.Instruct purchase = instruct("one", order);
    net.pass(130_000);
    publish(closedOn(today));
    publish(new Bulletin.Listed(List.of(new Instrument(Asset.of("GB0002634946"), false)), true));
    lose("beta");
    send(new Command.Restrict(null, true, Revision.ANY));
    var allButMoves =
        new ApprovalRule(true, true, false, List.of(new ApprovalRule.Ceiling(EURO, new Amount(0))));
    send(new Approving.SetRule(allButMoves, Revision.ANY));
    cancel(purchase);

    assertSettled(claim(purchase));
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCorrectionTakesItsLegsThoughItsReferenceWasFirstRefused(boolean refusalIsInTheBackup) {
    Order.Settle order = order(Side.RECEIVE, MAIN).withTicket(alphasTicket());
    Command.Instruct typo =
        instruct("one", order(Side.RECEIVE, new AccountPath("typo")).withTicket(order.ticket()));
    if (refusalIsInTheBackup) {
      backUp();
    }
    instruct("another", order(Side.RECEIVE, MAIN));
    Command.Instruct correction =
        new Command.Instruct(
            CLIENT, typo.reference(), order, null, 1, Tag.NONE, beta().lastRefusal(CLIENT));
    send(correction);
    lose("beta");

    assertThat(claim(typo)).extracting("reason").isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    assertSettled(claim(correction));
  }

  @Test
  void underFourEyesItsMakerAloneCannotChooseOtherAccounts() {
    Order.Settle order = order(Side.RECEIVE, MAIN).withTicket(alphasTicket());
    Command.Instruct purchase = instruct("one", order);
    lose("beta");
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));

    Command.Instruct other = purchase.with(order(Side.RECEIVE, OTHER).withTicket(order.ticket()));

    assertThat(List.of(other, other)).map(this::claimAsItsMaker).containsOnly(AWAITS);
    assertThat(decide(CLIENT, true)).isEqualTo(refused(Refusal.OWN_PROPOSAL));
    assertThat(decide(SECOND, false)).isEqualTo(Result.DONE);
    assertThat(claim(other)).isEqualTo(refused(Refusal.NOT_APPROVED));
    assertThat(beta().rebuild().suspense().size()).isEqualTo(2);

    assertThat(claim(purchase)).isEqualTo(AWAITS);
    net.restoreTwin("beta");
    assertThat(decide(SECOND, true)).isEqualTo(Result.DONE);
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
    assertSettled(claim(purchase));
  }

  @Test
  void butNobodyIsAskedAboutAClaimThatFindsNothingOrWhoseLegsAreAllocated() {
    Command.Instruct purchase =
        instruct("one", order(Side.RECEIVE, MAIN).withTicket(alphasTicket()));
    HashLock hash = lookUp(purchase).hash();
    lose("beta");
    send(new Approving.SetRule(FOUR_EYES, Revision.ANY));
    send(new Clearing.Allocate(hash, EURO, MAIN));
    send(new Clearing.Allocate(hash, SHARE, MAIN));

    assertThat(claim(request("unsent", byName(Side.RECEIVE, MAIN, ID))))
        .isEqualTo(refused(Refusal.NOTHING_TO_CLAIM));
    assertSettled(claim(purchase));
  }

  private Result claimAsItsMaker(Command.Instruct request) {
    return send(new Access.FromFile(CLIENT, Rights.TRADER, new Command.Claim(request)));
  }

  private Result decide(ClientId person, boolean approves) {
    var waiting = beta().proposals().waiting("", net.nowMillis).toList();
    assertThat(waiting).hasSize(1);
    var word = new Approving.Decide(waiting.getFirst().id(), approves);
    return send(new Access.FromFile(person, Rights.TRADER, word));
  }

  @Test
  void itsAccountMustFirstBeOpenedAgain() {
    AccountPath late = new AccountPath("late");
    send(new Command.Open(late));
    Command.Instruct purchase =
        instruct("one", order(Side.RECEIVE, late).withTicket(alphasTicket()));
    lose("beta");

    assertThat(claim(purchase)).extracting("reason").isEqualTo(Refusal.UNKNOWN_ACCOUNT);
    send(new Command.Open(late));
    assertSettled(claim(purchase));
    assertThat(net.holding("beta", late, SHARE).balance().units()).isEqualTo(40);
  }

  @Test
  void aDeskClaimsOnlyAsItselfAndForItsOwnAccounts() {
    Command.Instruct purchase =
        instruct("one", order(Side.RECEIVE, OTHER).withTicket(alphasTicket()));
    lose("beta");
    Grant desk =
        new Grant(
            new CredentialName("desk"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(new AccountPath("fund")),
            "1".repeat(64));
    send(new Access.Issue(desk));

    assertThat(
            Stream.of(
                    purchase,
                    new Command.Instruct(
                        desk.client(), purchase.reference(), purchase.order(), null))
                .map(one -> send(new Access.Signed(desk, new Command.Claim(one)))))
        .extracting("reason")
        .containsExactly(Refusal.FORBIDDEN, Refusal.OUTSIDE_SUBTREE);
  }

  @ParameterizedTest
  @CsvSource({"ticket, false", "ticket, true", "guess, false", "guess, true"})
  void whatHasSettledCannotBeInstructedAnew(String way, boolean isAllocated) {
    Order.Settle order =
        way.equals("ticket")
            ? order(Side.RECEIVE, MAIN).withTicket(alphasTicket())
            : byName(Side.RECEIVE, MAIN, ID);
    if (way.equals("guess")) {
      net.instruct("alpha", byName(Side.DELIVER, MAIN, ID));
    }
    Command.Instruct purchase = instruct("one", order);
    HashLock hash = lookUp(purchase).hash();
    lose("beta");
    if (isAllocated) {
      send(new Clearing.Allocate(hash, null, MAIN));
    }

    Command.Instruct copy = request("copy", order);
    assertThat(List.of(send(purchase), send(copy)))
        .containsOnly(refused(Refusal.UNCLAIMED_SETTLEMENT));
    assertSettled(claim(purchase));
    assertThat(send(copy))
        .as("a late copy")
        .extracting("reason")
        .isEqualTo(Refusal.UNCLAIMED_SETTLEMENT);
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
  }

  @Test
  void norCanASaleWithALaterDeadline() {
    net.fund("beta", SHARE, 100);
    backUp();
    Command.Instruct sale = instruct("sale", order(Side.DELIVER, MAIN));
    net.instruct("gamma", TestNetwork.answer(lookUp(sale).ticket(), Scope.NETWORK, 0));
    net.pass(5_000);
    lose("beta");

    Command.Instruct later =
        request("sale", order(Side.DELIVER, MAIN).withDeadline(net.in(300_000)));
    assertThat(List.of(send(later), claim(later))).containsOnly(refused(Refusal.SETTLED_OTHERWISE));
    assertThat(send(sale)).isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));
    assertSettled(claim(sale));
    assertThat(holdings()).containsExactly(60L, 0L, 1_400L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norCanAGuessWithALaterDeadline(boolean buys) {
    net.fund("beta", SHARE, 100);
    net.fund("alpha", EURO, 400);
    backUp();
    PartyNames ours = byName(Side.RECEIVE, MAIN, ID).names();
    PartyNames theirs = byName(Side.DELIVER, MAIN, ID).names();
    Order.Settle order = order(buys ? Side.RECEIVE : Side.DELIVER, MAIN).named(ours);
    net.instruct("alpha", order(buys ? Side.DELIVER : Side.RECEIVE, MAIN).named(theirs));
    Command.Instruct first = instruct("one", order);
    HashLock hash = lookUp(first).hash();
    assertThat(statusOf(first)).isEqualTo(Status.SETTLED);
    lose("beta");

    Order.Settle later = order.withDeadline(net.in(300_000));
    assertThat(send(request("one", later))).isEqualTo(refused(Refusal.SETTLED_OTHERWISE));
    assertThat(send(request("two", later))).isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));

    send(new Clearing.Allocate(hash, null, MAIN));
    net.restoreTwin("beta");
    assertThat(send(request("one", later))).isEqualTo(refused(Refusal.UNCLAIMED_SETTLEMENT));
    assertSettled(claim(request("one", later)));
    assertThat(holdings()).containsExactly(buys ? 140L : 60L, 0L, buys ? 600L : 1_400L);
  }

  @Test
  void aGuessUnderAnEarlierCardTakesItsLegs() {
    net.instruct("alpha", byName(Side.DELIVER, MAIN, ID));
    Command.Instruct purchase = instruct("one", byName(Side.RECEIVE, MAIN, ID));
    Cards.rotate(net, "alpha");
    Cards.add(net, "beta", Cards.newest(net, "alpha"));
    net.pass(5_000);
    lose("beta");
    Cards.add(net, "beta", Cards.newest(net, "alpha"));

    assertSettled(claim(purchase));
  }

  @Test
  void anAllocationToAnAccountThatCannotPayBooksNeitherLeg() {
    Handle purchase = trade("beta", 40, 400);
    rebuild("beta");

    assertThat(net.apply("beta", new Clearing.Allocate(purchase.first.hash(), null, OTHER)))
        .isEqualTo(new Result.Refused(Refusal.INSUFFICIENT_BALANCE, Field.ACCOUNT));
    assertThat(beta().rebuild().suspense().size()).isEqualTo(2);
  }

  @Test
  void aDebitWhoseFundingMoveWasLostIsBookedOnceThatIsMadeAnew() {
    Order.Settle order =
        new Order.Settle(
            Side.RECEIVE,
            TestNetwork.split(SHARE, 40),
            Split.of(EURO, new Amount(400), OTHER),
            deadline,
            Scope.NETWORK,
            0,
            alphasTicket());
    Command.Instruct funding = instruct("funding", move(400));
    Command.Instruct purchase = instruct("one", order);
    lose("beta");

    assertSettled(claim(purchase));
    assertThat(beta().rebuild().suspense().size()).isEqualTo(1);
    assertSettled(send(funding));
    assertThat(beta().rebuild().suspense().size()).isZero();
    assertThat(holdings()).containsExactly(40L, 0L, 600L);
  }
}
