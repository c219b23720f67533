package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.answer;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Standing.Cause;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.Locks;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Stage;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;

/** Hold, release, priority and settlement dates, and what a desk is told meanwhile. */
class ControlTest {
  private static final AccountPath SPARE = new AccountPath("fund/spare");

  private TestNetwork net = funded();

  private static TestNetwork funded() {
    TestNetwork net = TestNetwork.standard();
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 500);
    return net;
  }

  /** A hold is put on after each message of a trade in turn. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHoldStopsATradeExactlyWhenItFindsNoLock(boolean bySeller) {
    Set<Status> answers = EnumSet.noneOf(Status.class);
    for (int messages = 0; !answers.contains(Status.SETTLED); messages++) {
      net = funded();
      Handle seller = net.sell("alpha", 100, 500);
      Handle buyer = net.buy("beta", seller);
      Handle holder = bySeller ? seller : buyer;
      int stopAt = net.hops.size() + messages;
      net.hold(_ -> net.hops.size() >= stopAt);
      net.run();
      long locked = net.locked("alpha", SHARE) + net.locked("beta", EURO);

      Status answer = hold(holder, true).status();

      answers.add(answer);
      assertThat(net.locked("alpha", SHARE) + net.locked("beta", EURO)).isEqualTo(locked);
      net.restoreTwin(holder.ledger);
      net.release();
      net.pass(15_000);
      assertThat(holder.status()).isEqualTo(answer == Status.HELD ? Status.HELD : Status.SETTLED);
      assertThat(net.locked("alpha", SHARE) + net.locked("beta", EURO)).isZero();
      hold(holder, false);
      net.pass(1_000);
      assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
      net.assertAtRest();
    }
    assertThat(answers).containsExactly(Status.HELD, Status.LOCKED, Status.SETTLED);
  }

  @Test
  void aHoldOnALockedTradeTakesEffectWhenTheAttemptFails() {
    Handle seller = net.sell("alpha", 100, 500);
    net.buy("beta", seller);
    net.hold(hop -> hop.from().equals("beta") && hop.message() instanceof Message.Lock);
    net.run();
    assertThat(hold(seller, true).standing())
        .isEqualTo(new Standing(Cause.NETWORK, true, new Revision(1), 0, Revision.FIRST, null, 0));

    net.pass(11_000);
    net.release();

    assertThat(seller.status()).isEqualTo(Status.HELD);
    net.assertEverythingEnds();
    assertThat(seller.status()).isEqualTo(Status.EXPIRED);
  }

  @Test
  void sendingAHeldInstructionAgainDoesNotHoldItAgain() {
    Handle seller = net.instruct("alpha", sale(100).deferred(0, true));
    hold(seller, false);

    net.apply(
        "alpha",
        new Command.Instruct(
            CLIENT, seller.first.reference(), seller.first.order(), net.drawSecret()));

    assertThat(seller.status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aTradeSettlesOnItsDateAndItsTimelineSaysSo() {
    long instructedMillis = net.nowMillis;
    long dateMillis = instructedMillis + 20_000;
    Handle seller = net.instruct("alpha", sale(100).deferred(dateMillis, false));
    Handle buyer = net.buy("beta", seller);

    net.pass(19_999);
    assertThat(List.of(cause(seller), cause(buyer)))
        .containsExactly(Cause.SETTLEMENT_DATE, Cause.OTHER_SIDE);
    net.restoreTwin("alpha");
    net.pass(1);

    assertThat(buyer.status()).isEqualTo(Status.SETTLED);
    assertThat(seller.now().timeline())
        .isEqualTo(
            new Milestones(
                instructedMillis,
                instructedMillis + 53_250,
                dateMillis,
                1,
                dateMillis,
                dateMillis + 10_000,
                dateMillis + 14_750));
    assertThat(net.submit("alpha", sale(1).deferred(net.nowMillis + 53_250, false)))
        .isEqualTo(new Result.Refused(Refusal.DATE_TOO_LATE, Field.SETTLEMENT_DATE));
    net.assertAtRest();
  }

  @Test
  void aRaisedPriorityTakesTheNextCredit() {
    Handle small = net.sell("gamma", 60, 1);
    Handle large = net.sell("gamma", 70, 1);
    net.buy("beta", small);
    net.buy("beta", large);
    assertThat(cause(large)).isEqualTo(Cause.OWN_SECURITIES);

    net.apply("gamma", new Control.Prioritise(CLIENT, large.first.reference(), 5, Revision.ANY));
    net.restoreTwin("gamma");
    net.fund("gamma", SHARE, 100);

    assertThat(List.of(small.status(), large.status()))
        .containsExactly(Status.SHORT, Status.SETTLED);
    net.assertEverythingEnds();
  }

  @Test
  void nobodyOutsideCanTellWhyABuyerIsLate() {
    List<Object> late = outside(order -> () -> net.instruct("beta", order));
    assertThat(late).hasSizeGreaterThan(20);

    assertThat(
            outside(order -> {
              Handle buyer = net.instruct("beta", order.deferred(0, true));
              net.apply(
                  "beta", new Control.Prioritise(CLIENT, buyer.first.reference(), 9, Revision.ANY));
              return () -> hold(buyer, false);
            }))
        .isEqualTo(late);
    assertThat(
            outside(order -> {
              net.instruct("beta", order.deferred(net.nowMillis + 5_000, false));
              return () -> {};
            }))
        .isEqualTo(late);
    assertThat(
            outside(order -> {
              Leg cash = new Leg(EURO, new Amount(1));
              net.apply("beta", new Command.Open(SPARE));
              net.instruct("beta", new Order.Move(MAIN, SPARE, cash));
              assertThat(cause(net.instruct("beta", order))).isEqualTo(Cause.OWN_CASH);
              return () -> net.instruct("beta", new Order.Move(SPARE, MAIN, cash));
            }))
        .isEqualTo(late);
    // A hold that comes after the EXPECT has left must withdraw it, and that does show.
    assertThat(
            outside(order -> {
              Handle buyer = net.instruct("beta", order);
              hold(buyer, true);
              return () -> hold(buyer, false);
            }))
        .isNotEqualTo(late);
  }

  /** The seller's view and every message, given a delay and what ends it five seconds later. */
  private List<Object> outside(Function<Order.Settle, Runnable> delay) {
    net = funded();
    Handle seller = net.sell("alpha", 100, 500);
    Runnable end = delay.apply(answer(seller.ticket(), Scope.NETWORK, 0));
    net.pass(4_999);
    List<Object> seen = new ArrayList<>(List.of(seller.now(), net.hops.size()));
    net.pass(1);
    end.run();
    net.pass(100);
    assertThat(seller.status()).isEqualTo(Status.SETTLED);
    seen.add(seller.now());
    seen.addAll(net.hops);
    return seen;
  }

  @Test
  void theListingPutsExceptionsFirstHoweverItIsPaged() {
    Handle scheduled = net.instruct("alpha", sale(1).deferred(net.nowMillis + 30_000, false));
    Handle pending = net.sell("alpha", 1, 1);
    Handle held = net.instruct("alpha", sale(1).deferred(0, true));
    Handle lacking = net.sell("alpha", 101, 1);
    Handle locked = net.sell("alpha", 40, 1);
    net.buy("beta", locked);
    net.hold(hop -> hop.message() instanceof Message.Claim);
    net.run();

    for (int limit = 1; limit <= 6; limit++) {
      assertThat(list(limit, 0))
          .containsExactly(lacking.now(), held.now(), pending.now(), locked.now(), scheduled.now());
    }
    assertThat(list(2, 20_000)).startsWith(locked.now());
    assertThat(locks("alpha"))
        .singleElement()
        .satisfies(lock -> {
          assertThat(lock.reference()).isEqualTo(locked.first.reference());
          assertThat(lock.amount().units()).isEqualTo(net.locked("alpha", SHARE)).isEqualTo(40);
        });
    assertThat(locks("cust1"))
        .singleElement()
        .satisfies(lock -> {
          assertThat(lock.place().account()).hasToString("@alpha");
          assertThat(lock.place().attempt().hash()).isEqualTo(locked.first.hash());
          assertThat(lock.reference()).isNull();
        });
  }

  private List<Instruction> list(int limit, long laterMillis) {
    List<Instruction> listed = new ArrayList<>();
    OpenInstructions.Cursor cursor = null;
    do {
      OpenInstructions page =
          net.ledgers
              .get("alpha")
              .openInstructions(
                  new OpenInstructions.Query(
                      Subtree.WHOLE,
                      EnumSet.allOf(Stage.class),
                      null,
                      null,
                      null,
                      null,
                      cursor,
                      limit),
                  net.nowMillis + laterMillis)
              .finish();
      assertThat(page.counts().values()).containsExactly(1, 1, 1, 1, 1);
      page.rows().forEach(row -> listed.add(row.instruction()));
      cursor = page.next();
    } while (cursor != null);
    return listed;
  }

  private List<Locks.Row> locks(String ledger) {
    return net.ledgers
        .get(ledger)
        .locks(
            new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, 10),
            EnumSet.allOf(Tree.class))
        .finish()
        .rows();
  }

  private Order.Settle sale(long shares) {
    return new Order.Settle(
        Side.DELIVER,
        split(SHARE, shares),
        split(EURO, 500),
        net.in(60_000),
        Scope.NETWORK,
        0,
        null);
  }

  private Instruction hold(Handle party, boolean held) {
    return ((Result.Accepted)
            net.apply(party.ledger, new Control.Hold(CLIENT, party.first.reference(), held)))
        .instruction();
  }

  private static Cause cause(Handle party) {
    return party.now().standing().cause();
  }
}
