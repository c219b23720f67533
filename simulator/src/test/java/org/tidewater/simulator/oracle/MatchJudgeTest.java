package org.tidewater.simulator.oracle;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allegement;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Struck;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.simulator.client.Introductions;
import org.tidewater.simulator.oracle.MatchJudge.View;
import org.tidewater.simulator.world.Violation;

/** Each rule of matching is broken on purpose, beside a case that keeps it. */
class MatchJudgeTest {
  private static final Deadline DEADLINE = new Deadline(60_000);
  private static final HashLock HASH = new Secret(1, 2, 3, 4).hash();
  private static final long PRICE = 5_000;

  /** In place of an agreed amount. */
  private static final long UNCONFIRMED = -1;

  private static View view(
      String ledger, Side side, String names, long cash, Status status, long agreedCash) {
    AccountPath main = new AccountPath("main");
    Order order =
        new Order.Settle(
                side,
                Split.of(Asset.of("US0378331005"), new Amount(100), main),
                Split.of(Asset.of("EUR"), new Amount(cash), main),
                DEADLINE,
                Scope.NETWORK,
                0,
                null)
            .named(new PartyNames(null, Introductions.nameOf(new LedgerName(names)), ByName.PLAIN));
    Match match =
        new Match(
            agreedCash <= 0 ? null : new Match.Agreed(agreedCash, DEADLINE, SettlementDate.NONE),
            agreedCash == UNCONFIRMED,
            false,
            0,
            0,
            null,
            Struck.UNKNOWN);
    Instruction shown =
        new Instruction(
            new Reference(ledger + cash),
            order,
            HASH,
            status,
            false,
            0,
            0,
            0,
            null,
            null,
            match,
            SettlementDate.NONE,
            null);
    return new View(new LedgerName(ledger), shown, status == Status.CANCELLED);
  }

  private static View sale(Status status) {
    return view("alice", Side.DELIVER, "bob", PRICE, status, PRICE);
  }

  private static View purchase(String ledger, long cash, Status status) {
    return view(ledger, Side.RECEIVE, "alice", cash, status, PRICE);
  }

  private static void assertBroken(Runnable judging) {
    assertThatThrownBy(judging::run).isInstanceOf(Violation.class).hasMessageContaining("by name");
  }

  @Test
  void aSaleSettlesWithOneFittingPurchaseOfTheNamedParty() {
    View sold = sale(Status.SETTLED);
    View bought = purchase("bob", PRICE + 200, Status.SETTLED);
    MatchJudge.judgeSettled(sold, List.of(sold, bought));
    for (List<View> others :
        List.of(
            List.of(purchase("bob", PRICE, Status.EXPIRED)),
            List.of(purchase("carol", PRICE, Status.SETTLED)),
            List.of(purchase("bob", PRICE + 201, Status.SETTLED)),
            List.of(view("bob", Side.RECEIVE, "alice", PRICE + 1, Status.SETTLED, PRICE + 1)),
            List.of(bought, purchase("bob", PRICE, Status.SETTLED)))) {
      assertBroken(() -> MatchJudge.judgeSettled(sold, others));
    }
  }

  @Test
  void aMatchedTradeIsCancelledOnlyByBoth() {
    View cancelled = sale(Status.CANCELLED);
    MatchJudge.judgeCancelled(cancelled, List.of(purchase("bob", PRICE, Status.CANCELLED)));
    assertBroken(() ->
        MatchJudge.judgeCancelled(cancelled, List.of(purchase("bob", PRICE, Status.EXPIRED))));
  }

  @Test
  void norByTheDenialOfASideThatHasExpired() {
    Instruction sale = sale(Status.CANCELLED).instruction();
    Match match = new Match(sale.match().agreed(), false, true, 0, 0, null, Struck.UNKNOWN);
    Instruction shown =
        new Instruction(
            sale.reference(),
            sale.order(),
            HASH,
            sale.status(),
            false,
            0,
            0,
            0,
            null,
            null,
            match,
            SettlementDate.NONE,
            null);
    View denied = new View(new LedgerName("alice"), shown, false);
    assertBroken(
        () -> MatchJudge.judgeCancelled(denied, List.of(purchase("bob", PRICE, Status.EXPIRED))));
    assertBroken(
        () -> MatchJudge.judgeCancelled(denied, List.of(purchase("bob", PRICE, Status.PENDING))));
  }

  @Test
  void anExpiredSaleDoesNotDenyItsBuyersMatch() {
    List<View> buyer = List.of(purchase("bob", PRICE, Status.EXPIRED));
    MatchJudge.judgeExpired(
        view("alice", Side.DELIVER, "bob", PRICE, Status.EXPIRED, UNCONFIRMED), buyer);
    assertBroken(() ->
        MatchJudge.judgeExpired(
            view("alice", Side.DELIVER, "bob", PRICE, Status.EXPIRED, 0), buyer));
  }

  @Test
  void bothSidesAgreeOnWhatIsMatchedAndAlleged() {
    View matched = purchase("bob", PRICE, Status.PENDING);
    View unmatched = view("bob", Side.RECEIVE, "alice", PRICE, Status.PENDING, 0);
    MatchJudge.judgeOpen(sale(Status.PENDING), List.of(matched));
    assertBroken(() -> MatchJudge.judgeOpen(sale(Status.PENDING), List.of(unmatched)));

    Allegement alleged =
        new Allegement(
            1, Introductions.nameOf(matched.ledger()), MatchTerms.of(matched.order()), 0, false);
    MatchJudge.judgeAlleged(List.of(alleged), List.of(unmatched), Ladder.DEFAULT, 0);
    View expired = view("bob", Side.RECEIVE, "alice", PRICE, Status.EXPIRED, 0);
    MatchJudge.judgeAlleged(List.of(alleged), List.of(expired), Ladder.DEFAULT, 0);
    assertBroken(() ->
        MatchJudge.judgeAlleged(
            List.of(alleged),
            List.of(expired),
            Ladder.DEFAULT,
            Ladder.DEFAULT.expiryMillis(DEADLINE) + 100));
    assertBroken(
        () -> MatchJudge.judgeAlleged(List.of(alleged), List.of(matched), Ladder.DEFAULT, 0));
    assertBroken(() ->
        MatchJudge.judgeAlleged(List.of(alleged, alleged), List.of(unmatched), Ladder.DEFAULT, 0));
  }
}
