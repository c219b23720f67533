package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/** Tables stay within their limits, and make room again, whatever is put in them. */
class BoundsTest {
  private static final int OPEN = 1_000;
  private static final int KEPT = 5_000;
  private static final int KEEP_MILLIS = 60_000;
  private static final int UNACKNOWLEDGED = 50;
  private static final Result OVERLOADED = new Result.Refused(Refusal.OVERLOADED, Field.NONE);

  private final TestNetwork net =
      TestNetwork.standard(
          new Limits(
              2_000,
              OPEN,
              KEPT,
              KEEP_MILLIS,
              1_000,
              1_000,
              UNACKNOWLEDGED,
              1_000,
              Limits.DEFAULT.postingsMillis(),
              Limits.DEFAULT.pageBytes(),
              Limits.NO_MEMORY_LIMIT));

  @Test
  void aFarDeadlineDoesNotKeepTheOutcomesAfterIt() {
    Handle far = net.instruct("C", receipt(split(EURO, 1), Ladder.HORIZON_MILLIS));
    far.cancel();
    Order issue = new Order.Issue(MAIN, new Leg(EURO, new Amount(1)));
    for (int day = 0; day < 5; day++) {
      for (int i = 0; i < KEPT / 2; i++) {
        net.instruct("C", issue);
      }
      net.idle("C", KEEP_MILLIS + KEEP_MILLIS / 24 + 1);
      net.restoreTwin("C");
    }
    long newest = net.instruct("C", issue).first.event();

    assertThat(far.status()).isEqualTo(Status.CANCELLED);
    Ledger restored = Ledger.restore(root().config(), root().snapshot(), root().shelf(), Salt.NONE);
    for (Ledger ledger : List.of(root(), restored)) {
      assertThat(ledger.lookUp(CLIENT, far.first.reference())).isEqualTo(far.now());
      assertThat(ledger.events(CLIENT, 0, 10).expired()).isTrue();
      assertThat(ledger.events(CLIENT, newest - 1, 10).outcomes()).hasSize(1);
    }
    net.idle("C", Ladder.HORIZON_MILLIS);
    net.instruct("C", issue);
    assertThat(far.now()).isNull();
  }

  @Test
  void openBlocksCountByTheirSize() {
    Order block = receipt(block(), 60_000);
    List<Handle> open = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      open.add(net.instruct("C", block));
    }
    net.restoreTwin("C");
    assertThat(net.submit("C", block)).isEqualTo(OVERLOADED);

    open.getFirst().cancel();
    assertThat(net.submit("C", block)).isInstanceOf(Result.Accepted.class);
  }

  @Test
  void keptBlocksCountByTheirSizeAndShortenAPageOfEvents() {
    Order block = receipt(block(), 60_000);
    for (int i = 0; i < 50; i++) {
      net.instruct("C", block).cancel();
    }
    net.restoreTwin("C");

    assertThat(net.submit("C", block))
        .isEqualTo(new Result.Refused(Refusal.HISTORY_FULL, Field.NONE));
    assertThat(root().events(CLIENT, 0, 1_000).outcomes()).hasSize(10);
    assertThat(root().events(CLIENT, 0, 1).outcomes()).hasSize(1);
  }

  @Test
  void buyersDoNotFillTheLinkToACashRootThatIsDown() {
    net.fund("alpha", SHARE, 200);
    net.fund("beta", EURO, 200);
    net.hold(hop -> hop.to().equals("C") && hop.from().equals("M"));
    Handle last = null;
    for (int i = 0; i < 4 * UNACKNOWLEDGED; i++) {
      last = net.buy("beta", net.sell("alpha", 1, 1));
      net.acknowledgeAll();
    }
    assertThat(net.ledgers.get("M").links().get(new LedgerName("C")).backlog())
        .isEqualTo(UNACKNOWLEDGED);

    net.release();
    for (int i = 0; i < 100; i++) {
      net.pass(200);
      net.acknowledgeAll();
    }
    assertThat(last.status()).isEqualTo(Status.SETTLED);
  }

  /** In a table that they make collide, these take minutes where they should take a second. */
  @Test
  void collidingReferencesAndTicketsAreToldApart() {
    TestNetwork roomy = TestNetwork.standard();
    Ledger buyer = roomy.ledgers.get("beta");
    Ticket first = roomy.sell("alpha", 1, 1).ticket();
    int count = 1 << 14;
    for (long i = 0; i < count; i++) {
      Reference alike =
          new Reference(Long.toBinaryString(count + i).replace("0", "Aa").replace("1", "BB"));
      HashLock hash = new HashLock(i << 32 | i, i << 32 | i, 0, 0);
      Ticket ticket = new Ticket(hash, false, first.securities(), first.cash(), first.deadline());
      buyer.apply(roomy.nowMillis, purchase(alike, ticket));

      Reference again = new Reference("again" + i);
      buyer.apply(roomy.nowMillis, purchase(again, first));
      buyer.apply(roomy.nowMillis, new Command.Cancel(CLIENT, again));
    }
    // Two entries, a distant commit apart.
    buyer.apply(first.deadline().epochMillis() - 80, new Command.Tick());
    buyer.apply(first.deadline().epochMillis(), new Command.Tick());
    assertThat(buyer.outcomeCount()).isEqualTo(2L * count);
  }

  private static Command purchase(Reference reference, Ticket ticket) {
    return new Command.Instruct(
        CLIENT, reference, TestNetwork.answer(ticket, Scope.NETWORK, 0), null);
  }

  private Ledger root() {
    return net.ledgers.get("C");
  }

  private Order receipt(Split cash, long millisLeft) {
    return new Order.Settle(Side.RECEIVE, null, cash, net.in(millisLeft), Scope.NETWORK, 0, null);
  }

  private Split block() {
    List<Allocation> allocations = new ArrayList<>();
    for (int i = 0; i < Split.MAX_ALLOCATIONS; i++) {
      allocations.add(new Allocation(new AccountPath("share-" + i), new Amount(1)));
      net.apply("C", new Command.Open(allocations.getLast().account()));
    }
    return new Split(EURO, allocations);
  }
}
