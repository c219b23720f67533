package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ApprovalRule;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** A party changes its own accounts on an open instruction. */
class ReallocationTest extends NamedDesks {
  private final List<AccountPath> sellers = Orders.open(net, "alpha", "funds/f%d", 40);
  private final List<AccountPath> buyers = Orders.open(net, "beta", "funds/f%d", 40);
  private final AccountPath empty = sellers.getFirst();

  @Test
  void itFreesAMatchedBlockThatOneShortFundHoldsUp() {
    buyers.stream().skip(1).forEach(fund -> move("beta", EURO, 250, fund));
    Handle purchase =
        purchase().with(draft -> draft.cash = Orders.spread(EURO, buyers, 250)).send();
    Handle sale = sale().cents(10_100).send();
    talk();
    assertThat(purchase.status()).isEqualTo(Status.SHORT);
    assertThat(isMatched(purchase)).isTrue();

    List<AccountPath> others = new ArrayList<>(buyers);
    others.set(0, MAIN);
    assertTaken(
        reallocate(purchase, 1, on(SHARE, 10, buyers.get(3)), Orders.spread(EURO, others, 250)));
    talkLater();

    assertAll(Status.SETTLED, sale, purchase);
    assertThat(held("beta", buyers.get(3), SHARE)).isEqualTo(10);
    assertThat(held("beta", buyers.get(3), EURO)).isZero();
    assertThat(net.balance("beta", EURO))
        .as("with the seller's extra euro")
        .isEqualTo(1_000_000 - 10_100);
    assertNothingIsLeft();
  }

  @Test
  void noOtherLedgerHearsOfItEvenWithAnExpectOut() {
    Handle sale = net.sell("alpha", 10, 100);
    net.pass(1_000);
    net.hops.clear();
    move("alpha", SHARE, 400, sellers.get(1));
    assertTaken(reallocate(sale, 1, on(SHARE, 10, sellers.get(1)), on(EURO, 100, empty)));
    net.restoreTwin("alpha");
    net.run();
    assertThat(net.hops).isEmpty();
    assertThat(sale.now().ticket()).isEqualTo(sale.ticket());

    Handle purchase = net.buy("beta", sale);
    net.run();
    assertAll(Status.SETTLED, sale, purchase);
    assertThat(held("alpha", sellers.get(1), SHARE)).isEqualTo(390);
    assertThat(held("alpha", empty, EURO)).isEqualTo(100);
    net.assertEverythingEnds();
  }

  @Test
  void aPlainInstructionBecomesABlockAndBack() {
    Handle sale = sale().shares(40).held().send();
    long plain = net.ledgers.get("alpha").openWeight();
    assertTaken(reallocate(sale, 1, Orders.spread(SHARE, sellers, 1), split(EURO, 10_000)));
    assertThat(net.ledgers.get("alpha").openWeight()).isEqualTo(plain + 4);
    talk();
    assertTaken(reallocate(sale, 2, split(SHARE, 40), split(EURO, 10_000)));
    assertThat(net.ledgers.get("alpha").openWeight()).isEqualTo(plain);
    assertThat(sale.status()).isEqualTo(Status.HELD);
    sale.cancel();
    talk();
    assertNothingIsLeft();
  }

  @Test
  void noCopyOfAnyVersionUndoesALaterOne() {
    Handle sale = shortSale();
    Split cash = split(EURO, 10_000);
    assertTaken(reallocate(sale, 1, on(SHARE, 10, sellers.get(1)), cash));
    assertTaken(reallocate(sale, 2, on(SHARE, 10, sellers.get(2)), cash));

    assertRepeat(send(sale, (Order.Settle) sale.first.order()));
    assertRepeat(reallocate(sale, 2, on(SHARE, 10, sellers.get(2)), cash));
    assertRefused(
        reallocate(sale, 0, on(SHARE, 10, sellers.get(2)), cash), Refusal.REFERENCE_CONFLICT);
    assertRefused(
        reallocate(sale, 1, on(SHARE, 10, sellers.get(1)), cash), Refusal.REVISION_CONFLICT);
    assertRefused(
        reallocate(sale, 2, on(SHARE, 10, sellers.get(1)), cash), Refusal.REVISION_CONFLICT);
    assertThat(((Order.Settle) sale.now().order()).securities())
        .isEqualTo(on(SHARE, 10, sellers.get(2)));

    Order.Settle amendment = sale().shares(11).with(draft -> draft.amendment = 1).order();
    assertTaken(send(sale, amendment.remarked(amendment.remarks().seeingReallocation(2))));
    assertRepeat(send(sale, (Order.Settle) sale.first.order()));
    assertRefused(reallocate(sale, 3, split(SHARE, 10), cash), Refusal.ONLY_ACCOUNTS);
  }

  @Test
  void itChangesNoOtherTerm() {
    Handle sale = shortSale();
    Order.Settle first = (Order.Settle) sale.first.order();
    Order.Settle next = Reallocation.of(first, 1, split(SHARE, 10), first.cash());
    for (Order.Settle other :
        List.of(
            Reallocation.of(first, 1, split(SHARE, 9), first.cash()),
            Reallocation.of(first, 1, split(SHARE, 10), split(EURO, 9_999)),
            Reallocation.of(first, 1, split(SHARE, 10), null),
            next.withDeadline(net.in(70_000)),
            next.deferred(0, true))) {
      assertRefused(send(sale, other), Refusal.ONLY_ACCOUNTS);
    }
    assertThat(sale.now().order()).isEqualTo(first);
  }

  @Test
  void oneThatWasRefusedDoesNotActOnceItsAccountIsOpened() {
    Handle sale = shortSale();
    AccountPath unknown = new AccountPath("later");
    assertRefused(
        reallocate(sale, 1, on(SHARE, 10, unknown), split(EURO, 10_000)), Refusal.UNKNOWN_ACCOUNT);
    net.apply("alpha", new Command.Open(unknown));
    assertRefused(
        reallocate(sale, 1, on(SHARE, 10, unknown), split(EURO, 10_000)), Refusal.UNKNOWN_ACCOUNT);
  }

  @Test
  void itWaitsForALockToEndAndComesTooLateIfThatSettles() {
    Handle sale = net.sell("alpha", 10, 100);
    net.hold(hop -> hop.message() instanceof Message.Settled);
    Handle purchase = net.buy("beta", sale);
    net.run();
    Split shares = on(SHARE, 10, buyers.get(1));
    assertRefused(reallocate(purchase, 1, shares, split(EURO, 100)), Refusal.ATTEMPT_UNDER_WAY);
    net.release();
    net.run();
    assertRefused(reallocate(purchase, 1, shares, split(EURO, 100)), Refusal.NOTHING_TO_REALLOCATE);
    assertThat(held("beta", MAIN, SHARE)).isEqualTo(10);
  }

  @Test
  void aDeskCannotReachOutsideItsSubtree() {
    Grant desk =
        new Grant(
            new CredentialName("desk"),
            new ClientId("desk"),
            Rights.TRADER,
            new Subtree(new AccountPath("funds")),
            "1".repeat(64));
    net.apply("alpha", new Access.Issue(desk));
    Order.Settle order =
        Reallocation.of(sale().order(), 0, on(SHARE, 10, empty), on(EURO, 10_000, empty));
    Function<Order, Result> send =
        one ->
            net.apply(
                "alpha",
                new Access.Signed(
                    desk,
                    new Command.Instruct(
                        desk.client(), new Reference("own"), one, net.drawSecret())));
    assertTaken(send.apply(order));

    assertRefused(
        send.apply(Reallocation.of(order, 1, split(SHARE, 10), order.cash())),
        Refusal.OUTSIDE_SUBTREE);
    assertTaken(send.apply(Reallocation.of(order, 1, on(SHARE, 10, sellers.get(1)), order.cash())));
  }

  @Test
  void anApprovalDoesNotCoverOtherAccountsAndARejectionCannotBeEscaped() {
    net.apply(
        "alpha",
        new Approving.SetRule(
            new ApprovalRule(
                true, false, false, List.of(new ApprovalRule.Ceiling(EURO, new Amount(1)))),
            Revision.FIRST));
    Handle sale = shortSale();
    purchase().send();
    decide(true);
    talk();
    assertThat(sale.status()).isEqualTo(Status.SHORT);

    assertTaken(reallocate(sale, 1, split(SHARE, 10), split(EURO, 10_000)));
    talkLater();
    assertThat(sale.now().standing().cause()).isEqualTo(Standing.Cause.APPROVAL);
    decide(false);

    assertRefused(
        reallocate(sale, 2, on(SHARE, 10, empty), split(EURO, 10_000)), Refusal.NOT_APPROVED);
  }

  @Test
  void aShortOnePausesIfACreditHasComeWhileItWasShort() {
    Handle sale = shortSale();
    purchase().send();
    talk();
    net.fund("alpha", SHARE, 1);

    assertTaken(reallocate(sale, 1, split(SHARE, 10), split(EURO, 10_000)));
    long endMillis = sale.now().standing().pausedUntilMillis();
    assertThat(endMillis).isGreaterThan(net.nowMillis);

    move("alpha", SHARE, 10, sellers.get(1));
    assertTaken(reallocate(sale, 2, on(SHARE, 10, sellers.get(1)), split(EURO, 10_000)));
    assertThat(sale.now().standing().pausedUntilMillis()).isEqualTo(endMillis);
    net.restoreTwin("alpha");
    net.pass(20_000);
    assertThat(sale.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void andOtherwiseGoesAtOnce() {
    net.fund("alpha", SHARE, 1);
    net.pass(10);
    Handle sale = shortSale();
    purchase().send();
    talk();

    assertTaken(reallocate(sale, 1, split(SHARE, 10), split(EURO, 10_000)));

    assertThat(sale.now().standing().pausedUntilMillis()).isZero();
    assertThat(sale.status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aDetourThroughAnotherEmptyAccountDoesNotShedThePause() {
    Handle sale = shortSale();
    purchase().send();
    talk();
    net.fund("alpha", SHARE, 1);
    net.pass(10);
    AccountPath detour = new AccountPath("detour");
    net.apply("alpha", new Command.Open(detour));

    assertTaken(reallocate(sale, 1, on(SHARE, 10, detour), split(EURO, 10_000)));
    assertTaken(reallocate(sale, 2, split(SHARE, 10), split(EURO, 10_000)));

    assertThat(sale.now().standing().pausedUntilMillis()).isGreaterThan(net.nowMillis);
  }

  @Test
  void aDeskIsNotToldThatTheLedgerHasHadNoCredit() {
    Orders.giveADesk(net, "alpha");
    net.pass(10);
    Handle sale = shortSale();
    purchase().send();
    talk();

    assertTaken(reallocate(sale, 1, split(SHARE, 10), split(EURO, 10_000)));

    assertThat(sale.now().standing().pausedUntilMillis()).isGreaterThan(net.nowMillis);
  }

  private Handle shortSale() {
    return sale().with(draft -> draft.shares = on(SHARE, 10, empty)).send();
  }

  private void decide(boolean approves) {
    String id =
        net.ledgers
            .get("alpha")
            .proposals()
            .waiting("", net.nowMillis)
            .findAny()
            .orElseThrow()
            .id();
    Command word =
        new Access.FromFile(
            new ClientId("bob"), Rights.OPERATOR, new Approving.Decide(id, approves));
    assertThat(net.apply("alpha", word)).isEqualTo(Result.DONE);
  }

  private void move(String ledger, Asset asset, long units, AccountPath to) {
    net.instruct(ledger, new Order.Move(MAIN, to, new Leg(asset, new Amount(units))));
  }

  private long held(String ledger, AccountPath account, Asset asset) {
    return net.holding(ledger, account, asset).balance().units();
  }

  private static Split on(Asset asset, long units, AccountPath account) {
    return Split.of(asset, new Amount(units), account);
  }

  private Result reallocate(Handle one, int number, Split securities, Split cash) {
    return send(one, Reallocation.of((Order.Settle) one.first.order(), number, securities, cash));
  }

  private Result send(Handle one, Order.Settle order) {
    return net.apply(
        one.ledger, new Command.Instruct(CLIENT, one.first.reference(), order, net.drawSecret()));
  }

  private static void assertTaken(Result result) {
    assertThat(result).extracting("created").isEqualTo(true);
  }

  private static void assertRepeat(Result result) {
    assertThat(result).extracting("created").isEqualTo(false);
  }

  private static void assertRefused(Result result, Refusal reason) {
    assertThat(result).extracting("reason").isEqualTo(reason);
  }
}
