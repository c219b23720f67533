package org.tidewater.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** Beta is rebuilt, and its desk sends again all that it sent since the backup. */
class QuarantineTest extends RebuildFixture {
  private static final AccountPath OTHER = new AccountPath("other");

  private final Deadline deadline = net.in(120_000);
  private final List<Command> sent = new ArrayList<>();

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.apply("beta", new Command.Open(OTHER));
    net.pass(3_000);
    backUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldReleaseDoesNotLetACancelledPurchaseMatch(boolean beginsOnHold) {
    Reference purchase =
        instruct(
            "one", byName(Side.RECEIVE, MAIN, null).deferred(SettlementDate.NONE, beginsOnHold));
    if (!beginsOnHold) {
      send(new Control.Hold(CLIENT, purchase, true, new Revision(0)));
    }
    send(new Control.Hold(CLIENT, purchase, false, new Revision(1)));
    send(new Command.Cancel(CLIENT, purchase));
    net.instruct("alpha", byName(Side.DELIVER, MAIN, null));

    loseAndSendAgain("beta");
    goOn("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.CANCELLED);
    assertThat(net.balance("beta", EURO)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOfferInTheBackupMatchesOnlyOnceItsCancelHasHadItsChance(boolean wasCancelled) {
    Reference purchase = instruct("one", byName(Side.RECEIVE, MAIN, null));
    backUp();
    if (wasCancelled) {
      send(new Command.Cancel(CLIENT, purchase));
    }
    net.instruct("alpha", byName(Side.DELIVER, MAIN, null).deferred(SettlementDate.NONE, true));

    loseAndSendAgain("beta");
    assertThat(lookUp(purchase).match().isMatched()).isFalse();
    goOn("beta");

    assertThat(lookUp(purchase).match().isMatched()).isEqualTo(!wasCancelled);
    assertThat(statusOf(purchase)).isEqualTo(wasCancelled ? Status.CANCELLED : Status.HELD);
  }

  @Test
  void aRestoreThatNeedsNoRebuildStopsWhatIsSentAgainToo() {
    net.apply("beta", new Command.Restored());
    List.of("cust2", "bank2")
        .forEach(one -> net.apply("beta", new Command.Compared(new LedgerName(one), 0, 0)));

    Handle payment = pay("beta", "gamma");
    payment.cancel();

    assertThat(payment.status()).isEqualTo(Status.CANCELLED);
  }

  @Test
  void anOldReleaseLiftsNoHoldSinceItsInstructionMayHaveExpired() {
    Reference purchase =
        instruct("one", byName(Side.RECEIVE, MAIN, null).deferred(SettlementDate.NONE, true));
    send(new Control.Hold(CLIENT, purchase, false, new Revision(1)));
    loseAndSendAgain("beta");
    goOn("beta");

    net.instruct("alpha", byName(Side.DELIVER, MAIN, null));
    net.pass(10_000);
    assertThat(statusOf(purchase)).isEqualTo(Status.HELD);

    send(new Control.Hold(CLIENT, purchase, false, lookUp(purchase).standing().holdRevision()));
    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
  }

  @Test
  void theAlarmOfARestoreUnderTheLastReleaseIsNoQuarantine() {
    net.apply("beta", new Command.Restored());
    List.of("cust2", "bank2")
        .forEach(one -> net.apply("beta", new Command.Compared(new LedgerName(one), 0, 0)));
    String flag = ",\"hasNotedALoss\":true";
    net.goBack(
        "beta", replaced(net.ledgers.get("beta").snapshot(), flag, " ".repeat(flag.length())));

    assertThat(pay("beta", "gamma").status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void norDoesTheReleaseThatFollowedAnEarlierLossOfTheSameBooks() {
    Reference purchase = instruct("one", byName(Side.RECEIVE, MAIN, null));
    backUp();
    loseAndSendAgain("beta");
    send(new Control.Hold(CLIENT, purchase, false, lookUp(purchase).standing().holdRevision()));

    loseAndSendAgain("beta");

    assertThat(lookUp(purchase).standing().held()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norCanADeskLiftItByLookingTheRevisionUp(boolean beginsOnHold) {
    Grant desk =
        new Grant(
            new CredentialName("desk"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(new AccountPath("fund")),
            "1".repeat(64));
    Reference purchase = new Reference("one");
    Order order = byName(Side.RECEIVE, MAIN, null).deferred(SettlementDate.NONE, beginsOnHold);
    rebuild("beta");
    net.apply("beta", new Access.Issue(desk));
    net.apply(
        "beta",
        new Access.Signed(
            desk, new Command.Instruct(desk.client(), purchase, order, net.drawSecret())));

    assertThat(
            net.apply(
                "beta", new Access.Signed(desk, new Control.Hold(desk.client(), purchase, false))))
        .isEqualTo(new Result.Refused(Refusal.HELD_FROM_ABOVE, Field.NONE));
  }

  @Test
  void aRestoreIsNotTakenForTheRebuildBeforeIt() {
    rebuild("beta");
    net.apply("beta", new Command.Restored());
    List.of("cust2", "bank2")
        .forEach(one -> net.apply("beta", new Command.Compared(new LedgerName(one), 0, 0)));

    assertThat(net.health("beta").alarms()).containsOnlyKeys(Alarm.RESTORED);
  }

  @Test
  void onlyTheClearingOfThisRebuildsAlarmsLetsAReleasedPurchaseSettle() {
    Command old = new Command.ClearAlarms(net.ledgers.get("beta").alarmRevision());
    rebuild("beta");
    Handle purchase = trade("beta", 40, 400);

    send(new Control.Hold(CLIENT, purchase.first.reference(), false));
    send(old);
    net.restoreTwin("beta");
    assertThat(purchase.now().standing().cause()).isEqualTo(Standing.Cause.QUARANTINE);

    goOn("beta");
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatWasNeverReleasedLeavesTheLegsToItsSuccessor(boolean byTicket) {
    List<Reference> both = buyAtTheSecondTry(byTicket, true, false);

    loseAndSendAgain("beta");
    goOn("beta");

    assertThatOnlyTheSecondSettled(both);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, beta",
    "true, true, beta",
    "false, false, beta",
    "true, false, beta bank2 cust2",
    "true, true, beta bank2",
    "false, false, beta bank2 cust2"
  })
  void theOperatorChoosesBetweenRivals(boolean byTicket, boolean firstIsInTheBackup, String lost) {
    List<Reference> both = buyAtTheSecondTry(byTicket, false, firstIsInTheBackup);
    net.pass(120_000);

    loseAndSendAgain(lost.split(" ", -1));
    goOn("beta");
    net.restoreTwin("beta");
    assertThat(both)
        .extracting(one -> lookUp(one).standing().cause())
        .containsOnly(Standing.Cause.RIVAL);

    send(new Command.Cancel(CLIENT, both.getFirst()));
    assertThatOnlyTheSecondSettled(both);
  }

  private List<Reference> buyAtTheSecondTry(boolean byTicket, boolean staysHeld, boolean backsUp) {
    CommonId id = new CommonId("exec-1");
    Ticket ticket =
        byTicket ? net.instruct("alpha", order(Side.DELIVER, MAIN, deadline)).ticket() : null;
    List<Order.Settle> tries =
        Stream.of(MAIN, OTHER)
            .map(to ->
                byTicket
                    ? order(Side.RECEIVE, to, deadline).withTicket(ticket)
                    : byName(Side.RECEIVE, to, id))
            .toList();
    Reference mistake = instruct("mistake", tries.getFirst().deferred(SettlementDate.NONE, true));
    if (!staysHeld) {
      send(new Control.Hold(CLIENT, mistake, true));
    }
    if (backsUp) {
      backUp();
    }
    send(new Command.Cancel(CLIENT, mistake));
    if (!byTicket) {
      net.instruct("alpha", byName(Side.DELIVER, MAIN, id));
    }
    List<Reference> both = List.of(mistake, instruct("right", tries.getLast()));
    assertThatOnlyTheSecondSettled(both);
    return both;
  }

  private void assertThatOnlyTheSecondSettled(List<Reference> both) {
    assertThat(both).extracting(this::statusOf).containsExactly(Status.CANCELLED, Status.SETTLED);
    assertThat(List.of(net.balance("beta", SHARE), sharesOfOther(), net.balance("beta", EURO)))
        .containsExactly(0L, 40L, 600L);
  }

  @Test
  void aCancelThatIsSentAgainAheadOfTheReleaseIsTooLateAsWell() {
    Ticket ticket = net.instruct("alpha", order(Side.DELIVER, MAIN, deadline)).ticket();
    Reference purchase =
        instruct(
            "one",
            order(Side.RECEIVE, MAIN, deadline)
                .withTicket(ticket)
                .deferred(SettlementDate.NONE, true));
    send(new Control.Hold(CLIENT, purchase, false));
    send(new Command.Cancel(CLIENT, purchase));
    sent.add(sent.remove(1));

    loseAndSendAgain("beta");
    goOn("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
  }

  @Test
  void aCancelThatCameTooLateIsTooLateAgain() {
    Ticket ticket = net.instruct("alpha", order(Side.DELIVER, MAIN, deadline)).ticket();
    Reference purchase = instruct("one", order(Side.RECEIVE, MAIN, deadline).withTicket(ticket));
    send(new Command.Cancel(CLIENT, purchase));

    loseAndSendAgain("beta");
    goOn("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
    assertThat(net.balance("beta", SHARE)).isEqualTo(40);
  }

  @Test
  void aSaleThatSettledIsNotTakenAgainWithALaterDeadline() {
    net.fund("beta", SHARE, 100);
    backUp();
    Reference sale = instruct("sale", order(Side.DELIVER, MAIN, deadline));
    sellToGamma(sale);
    rebuild("beta");

    assertThat(net.apply("beta", request(sale, order(Side.DELIVER, MAIN, net.in(300_000)))))
        .isEqualTo(new Result.Refused(Refusal.SETTLED_OTHERWISE, Field.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUnmarkedCopyIsHeldThoughItComesAfterTheQuarantine(boolean isAllocated) {
    net.fund("beta", SHARE, 100);
    net.goBack("beta", withoutTicketMarks(net.ledgers.get("beta").snapshot()));
    backUp();
    Reference sale = instruct("sale", order(Side.DELIVER, MAIN, deadline));
    HashLock hash = lookUp(sale).hash();
    sellToGamma(sale);
    rebuild("beta");
    goOn("beta");
    if (isAllocated) {
      assertThat(net.apply("beta", new Clearing.Allocate(hash, null, null, MAIN)))
          .isEqualTo(Result.DONE);
    }

    send(request(sale, order(Side.DELIVER, MAIN, net.in(300_000))));

    assertThat(lookUp(sale).standing().cause()).isEqualTo(Standing.Cause.LOOK_ALIKE);
  }

  @Test
  void aTicketsSecondUseIsLetInThoughAnothersCancelOfTheFirstComesLater() {
    Handle sale = net.sell("alpha", 40, 400);
    Order.Settle order = TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0);
    Reference wrong = instruct("wrong", order.deferred(SettlementDate.NONE, true));
    net.apply("beta", new Command.Cancel(CLIENT, wrong));
    Reference right = instruct("right", order);
    net.run();

    rebuild("beta");
    List.copyOf(sent).forEach(request -> net.apply("beta", request));
    net.apply("beta", new Command.Cancel(CLIENT, wrong));
    goOn("beta");

    assertThat(lookUp(wrong).status()).isEqualTo(Status.CANCELLED);
    assertThat(lookUp(right).status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aReleaseFromBetweenTwoRestoresOfOneBackupLiftsNoHold() {
    Reference purchase = instruct("one", byName(Side.RECEIVE, MAIN, null));
    backUp();
    restoreWithItsTimeStandingStill("beta");
    Control release =
        new Control.Hold(CLIENT, purchase, false, lookUp(purchase).standing().holdRevision());
    net.nowMillis += 5_000;
    restoreWithItsTimeStandingStill("beta");

    net.apply("beta", release);

    assertThat(lookUp(purchase).standing().held()).isTrue();
  }

  private void restoreWithItsTimeStandingStill(String ledger) {
    long wallMillis = net.nowMillis;
    net.goBack(ledger, backups.get(ledger));
    net.nowMillis = net.ledgers.get(ledger).nowMillis();
    net.apply(ledger, new Command.Restored(List.of(), wallMillis));
    net.ledgers
        .get(ledger)
        .config()
        .neighbours()
        .forEach(one -> net.apply(ledger, new Command.Compared(one, 0, 0)));
    net.nowMillis = wallMillis;
  }

  @Test
  void booksThatAnEarlierReleaseBeganKeepTheirTicketsAndHoldSuchACopy() {
    net.fund("beta", SHARE, 100);
    net.goBack("beta", withoutTicketMarks(net.ledgers.get("beta").snapshot()));
    backUp();
    Reference sale = instruct("sale", order(Side.DELIVER, MAIN, deadline));
    assertThat(lookUp(sale).hash()).isEqualTo(((Command.Instruct) sent.getLast()).secret().hash());
    sellToGamma(sale);
    rebuild("beta");

    send(request(sale, order(Side.DELIVER, MAIN, net.in(300_000))));
    send(new Control.Hold(CLIENT, sale, false));
    goOn("beta");

    assertThat(lookUp(sale).standing().cause()).isEqualTo(Standing.Cause.LOOK_ALIKE);
  }

  @Test
  void aTicketsSecondUseThatHadBeenRefusedNeverPays() {
    Handle sale =
        net.instruct(
            "alpha", order(Side.DELIVER, MAIN, deadline).deferred(SettlementDate.NONE, true));
    Order.Settle order = TestNetwork.answer(sale.ticket(), Scope.NETWORK, 0);
    Reference first = instruct("first", order);
    Reference second = instruct("second", order);
    send(new Command.Cancel(CLIENT, first));

    rebuildTogether(List.of("beta", "bank2", "C"), "bank1");
    List.copyOf(sent).forEach(this::send);
    hear("C", "bank1");
    net.apply("C", new Command.Restrict(new LedgerName("bank1"), false, Revision.ANY));
    net.apply("beta", new Control.Hold(CLIENT, second, false));
    goOn("beta");
    net.apply("alpha", new Control.Hold(CLIENT, sale.first.reference(), false));
    net.pass(20_000);

    assertThat(omnibus("cust2", "beta", SHARE)).isZero();
  }

  @Test
  void aGuessIsHeldAsACopyThoughItComesAfterTheQuarantine() {
    CommonId id = new CommonId("exec-1");
    net.instruct("alpha", byName(Side.DELIVER, MAIN, id));
    Order.Settle first = byName(Side.RECEIVE, MAIN, id);
    Reference purchase = instruct("one", first);
    rebuild("beta");
    goOn("beta");

    send(request(purchase, order(Side.RECEIVE, MAIN, net.in(300_000)).named(first.names())));

    assertThat(lookUp(purchase).standing().cause()).isEqualTo(Standing.Cause.LOOK_ALIKE);
  }

  @Test
  void norDoesARefusedSecondUseKeepTheFirstFromItsLegs() {
    Order.Settle order = TestNetwork.answer(net.sell("alpha", 40, 400).ticket(), Scope.NETWORK, 0);
    Reference first = instruct("first", order);
    Reference second = instruct("second", order);

    loseAndSendAgain("beta");
    goOn("beta");

    assertThat(List.of(statusOf(first), statusOf(second)))
        .containsExactly(Status.SETTLED, Status.CANCELLED);
  }

  @Test
  void aGuessUnderAnEarlierCardTakesItsLegs() {
    CommonId id = new CommonId("exec-1");
    net.instruct("alpha", byName(Side.DELIVER, MAIN, id));
    Reference purchase = instruct("one", byName(Side.RECEIVE, MAIN, id));
    Cards.rotate(net, "alpha");
    Cards.add(net, "beta", Cards.of("alpha", 2));
    net.pass(5_000);
    rebuild("beta");
    Cards.add(net, "beta", Cards.of("alpha", 2));
    net.pass(10_000);

    List.copyOf(sent).forEach(this::send);
    goOn("beta");

    assertThat(statusOf(purchase)).isEqualTo(Status.SETTLED);
  }

  @Test
  void aSaleIsHeldAsACopyThoughOnlyItsCashHasBeenFound() {
    net.fund("beta", SHARE, 100);
    net.fund("alpha", EURO, 400);
    backUp();
    CommonId id = new CommonId("exec-1");
    Order.Settle first = order(Side.DELIVER, MAIN, deadline).named(namesOf("alpha", id));
    net.instruct("alpha", order(Side.RECEIVE, MAIN, deadline).named(namesOf("beta", id)));
    Reference sale = instruct("one", first);
    assertThat(statusOf(sale)).isEqualTo(Status.SETTLED);
    lies.put("cust2", _ -> List.of());
    rebuild("beta");

    send(request(sale, order(Side.DELIVER, MAIN, net.in(300_000)).named(first.names())));
    send(new Control.Hold(CLIENT, sale, false));
    goOn("beta");

    assertThat(lookUp(sale).standing().cause()).isEqualTo(Standing.Cause.LOOK_ALIKE);
  }

  private static PartyNames namesOf(String counterparty, CommonId id) {
    return new PartyNames(null, new PartyName(counterparty), new ByName(id, 0, 0, 0));
  }

  @Test
  void aGuessThatComesAgainWithALaterDeadlineIsHeldAsACopy() {
    CommonId id = new CommonId("exec-1");
    net.instruct("alpha", byName(Side.DELIVER, MAIN, id));
    Order.Settle first = byName(Side.RECEIVE, MAIN, id);
    Reference purchase = instruct("one", first);
    rebuild("beta");

    send(request(purchase, order(Side.RECEIVE, MAIN, net.in(300_000)).named(first.names())));
    send(new Control.Hold(CLIENT, purchase, false));
    goOn("beta");

    assertThat(lookUp(purchase).standing().cause()).isEqualTo(Standing.Cause.LOOK_ALIKE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveThatASettlementHasOvertakenIsBookedOnTheOperatorsWord(boolean areCleared) {
    net.fund("beta", SHARE, 40);
    Reference sale = instruct("sale", order(Side.DELIVER, MAIN, deadline));
    backUp();
    Leg shares = new Leg(SHARE, new Amount(40));
    Reference out = instruct("out", new Order.Move(MAIN, OTHER, shares));

    Handle purchase = trade("beta", 40, 400);
    sellToGamma(sale);

    loseAndSendAgain("beta");
    assertThat(lookUp(out)).isNull();
    net.apply("beta", new Clearing.Allocate(purchase.first.hash(), null, MAIN));
    if (areCleared) {
      goOn("beta");
    }
    assertThat(decideMove("beta", out, true)).isEqualTo(Result.DONE);

    assertThat(sharesOfOther()).isEqualTo(40);
  }

  @Test
  void anAllocationToAnAccountThatCannotPayBooksNeitherLeg() {
    Handle purchase = trade("beta", 40, 400);
    rebuild("beta");

    assertThat(net.apply("beta", new Clearing.Allocate(purchase.first.hash(), null, OTHER)))
        .isEqualTo(new Result.Refused(Refusal.INSUFFICIENT_BALANCE, Field.ACCOUNT));
    assertThat(net.ledgers.get("beta").rebuild().suspense().size()).isEqualTo(2);
  }

  /** The section's one byte follows its tag and its length. */
  static List<byte[]> withoutTicketMarks(List<byte[]> snapshot) {
    return replaced(snapshot, "(?s)(ticket-marks.{4})\1", "$1\0");
  }

  private static List<byte[]> replaced(List<byte[]> snapshot, String pattern, String replacement) {
    return snapshot.stream()
        .map(chunk ->
            new String(chunk, ISO_8859_1).replaceFirst(pattern, replacement).getBytes(ISO_8859_1))
        .toList();
  }

  private void sellToGamma(Reference sale) {
    net.instruct("gamma", TestNetwork.answer(lookUp(sale).ticket(), Scope.NETWORK, 0));
    net.pass(30_000);
    assertThat(statusOf(sale)).isEqualTo(Status.SETTLED);
  }

  private void loseAndSendAgain(String... lost) {
    rebuildTogether(List.of(lost));
    net.pass(5_000);
    List.copyOf(sent).forEach(this::send);
  }

  private void send(Command request) {
    sent.add(request);
    net.apply("beta", request);
    net.pass(2_000);
  }

  private Reference instruct(String name, Order order) {
    send(request(new Reference(name), order));
    return new Reference(name);
  }

  private Command.Instruct request(Reference reference, Order order) {
    return new Command.Instruct(CLIENT, reference, order, net.drawSecret());
  }

  private Instruction lookUp(Reference reference) {
    return net.ledgers.get("beta").lookUp(CLIENT, reference);
  }

  private Status statusOf(Reference reference) {
    return lookUp(reference).status();
  }

  private long sharesOfOther() {
    return net.holding("beta", OTHER, SHARE).balance().units();
  }

  private Order.Settle byName(Side side, AccountPath shares, CommonId id) {
    PartyName other = new PartyName(side == Side.RECEIVE ? "alpha" : "beta");
    return order(side, shares, deadline)
        .named(new PartyNames(null, other, new ByName(id, 0, 0, 0)));
  }

  private static Order.Settle order(Side side, AccountPath shares, Deadline by) {
    return new Order.Settle(
        side,
        Split.of(SHARE, new Amount(40), shares),
        TestNetwork.split(EURO, 400),
        by,
        Scope.NETWORK,
        0,
        null);
  }
}
