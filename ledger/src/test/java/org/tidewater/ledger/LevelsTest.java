package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Rules;
import org.tidewater.ledger.context.Levels;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/** Ledgers of two releases, of which the later has a kind of transfer that the earlier lacks. */
class LevelsTest {
  private static final Rules NEXT = new Rules(2, new Dialect(1, 2, 1, 2));
  private static final Message.Speaks SECOND = new Message.Speaks(2, 2);

  private static final LedgerName ALPHA = new LedgerName("alpha");
  private static final LedgerName CUSTODIAN = new LedgerName("cust1");

  private final TestNetwork net = TestNetwork.ofTheFirstLevel();

  LevelsTest() {
    net.fund("alpha", SHARE, 100);
    net.fund("beta", EURO, 5_000);
  }

  private Levels levels(String ledger) {
    return net.ledgers.get(ledger).levels();
  }

  @Test
  void aRouteIsAsOldAsItsOldestLedger() {
    for (String ledger : List.of("fund1", "M", "bank1", "cust1", "alpha", "C")) {
      assertThat(levels("fund1").route()).as("before " + ledger).isEqualTo(1);
      net.upgrade(NEXT, ledger);
    }
    assertThat(levels("fund1").route()).isEqualTo(2);
    assertThat(levels("gamma").route()).isEqualTo(1);
    assertThat(levels("cust1").with(new LedgerName("alpha"))).isEqualTo(2);
    assertThat(levels("cust1").with(new LedgerName("gamma"))).isEqualTo(1);
    net.assertEverythingEnds();
  }

  @Test
  void aCustodianHearsNothingOfItsClientsBank() {
    net.upgrade(NEXT, "M", "C", "cust1", "alpha");
    net.upgrade(NEXT, "bank1");
    assertThat(net.hops)
        .filteredOn(hop -> hop.toString().equals("alpha>cust1 Speaks"))
        .map(TestNetwork.Hop::message)
        .containsExactly(SECOND);
  }

  @Test
  void anEarlierReleaseTakesALaterOnesTicket() {
    net.upgrade(NEXT, "M", "C", "cust1", "bank1", "alpha");
    Handle seller = net.sell("alpha", 40, 1_000);
    assertThat(Ticket.parse(seller.ticket().text()).level()).isEqualTo(2);
    Handle buyer = net.buy("beta", seller);
    net.run();
    assertThat(List.of(seller.status(), buyer.status())).containsOnly(Status.SETTLED);
    assertThat(List.of(seller.now().ticket(), buyer.now().ticket())).containsOnly(seller.ticket());
    net.assertEverythingEnds();
  }

  @Test
  void anInstructionThatIsSentAgainKeepsItsTicket() {
    Handle before = net.sell("alpha", 40, 1_000);
    net.upgrade(NEXT, "M", "C", "cust1", "bank1", "alpha");
    Handle after = net.instruct("alpha", before.first.order());
    for (Handle sale : List.of(before, after)) {
      Result again =
          net.apply(
              "alpha",
              new Command.Instruct(
                  TestNetwork.CLIENT,
                  sale.first.reference(),
                  before.first.order(),
                  net.drawSecret()));
      assertThat(((Result.Accepted) again).instruction().ticket()).isEqualTo(sale.ticket());
    }
    assertThat(List.of(before.ticket().level(), after.ticket().level())).containsExactly(1, 2);
  }

  @Test
  void aKindThatEitherRouteCannotCarryIsRefusedWithNothingLocked() {
    Order payment = TestNetwork.answer(net.expect("beta", SHARE, 10).ticket(), Scope.NETWORK, 0);
    net.upgrade(NEXT, "M", "C", "bank1", "alpha");
    assertThat(net.submit("alpha", payment))
        .isEqualTo(new Result.Refused(Refusal.OWN_ROUTE_TOO_OLD, Field.NONE));
    net.upgrade(NEXT, "cust1");
    assertThat(net.submit("alpha", payment))
        .isEqualTo(new Result.Refused(Refusal.THEIR_ROUTE_TOO_OLD, Field.TICKET));
    assertThat(net.locked("alpha", SHARE)).isZero();

    net.upgrade(NEXT, "cust2", "bank2", "beta");
    net.buy("alpha", net.expect("beta", SHARE, 10));
    net.pass(10_000);
    assertThat(net.balance("beta", SHARE)).isEqualTo(10);
    net.assertEverythingEnds();
  }

  private static Rules speaking(int highest) {
    return new Rules(10 + highest, new Dialect(1, highest, 1, 1));
  }

  private String whyAlphaCannotGoBackTo(int highest) {
    Ledger books = net.ledgers.get("alpha");
    LedgerConfig earlier = books.config().under(speaking(highest));
    return Ledger.restore(earlier, books.snapshot(), books.shelf(), Salt.NONE)
        .levels()
        .whyUnfit(CUSTODIAN);
  }

  /** A level is offered only on a link that moves. */
  private void trade() {
    net.buy("beta", net.sell("alpha", 1, 10));
    net.run();
  }

  private void promise(String... ledgers) {
    for (String ledger : ledgers) {
      net.apply(ledger, new Command.Levelling.Promise());
      net.run();
      assertThat(levels(ledger).owesPromise()).isFalse();
    }
  }

  @Test
  void aLedgerCanGoBackFromALevelThatNoNeighbourSpeaks() {
    net.upgrade(speaking(4), "alpha");
    trade();
    promise("alpha", "cust1");
    assertThat(whyAlphaCannotGoBackTo(3)).isNull();

    net.upgrade(speaking(4), "cust1");
    trade();
    promise("cust1");
    assertThat(levels("cust1").with(ALPHA)).as("alpha has only offered it").isEqualTo(3);
    assertThat(whyAlphaCannotGoBackTo(3)).isNull();

    promise("alpha");
    assertThat(levels("cust1").with(ALPHA)).isEqualTo(4);
    assertThat(whyAlphaCannotGoBackTo(3)).contains("cust1", "level 4");
  }

  @Test
  void itPromisesNoMoreThanItsNeighbourSpeaks() {
    net.upgrade(speaking(5), "alpha");
    net.upgrade(speaking(4), "cust1");
    trade();
    promise("alpha", "cust1");
    assertThat(List.of(levels("cust1").with(ALPHA), levels("alpha").with(CUSTODIAN)))
        .containsOnly(4);
    assertThat(whyAlphaCannotGoBackTo(4)).isNull();

    net.upgrade(speaking(5), "cust1");
    assertThat(levels("cust1").with(ALPHA)).isEqualTo(4);
    promise("alpha", "cust1");
    assertThat(List.of(levels("cust1").with(ALPHA), levels("alpha").with(CUSTODIAN)))
        .containsOnly(5);
  }

  @Test
  void aRouteRisesOnlyOnceItsLevelIsPromised() {
    String[] route = {"M", "C", "cust1", "bank1", "alpha"};
    net.upgrade(speaking(4), route);
    trade();
    assertThat(levels("alpha").route()).isEqualTo(3);

    promise(route);

    assertThat(levels("alpha").route()).isEqualTo(4);
  }

  @Test
  void aLinkThatHasNotMovedCarriesNoOffer() {
    TestNetwork fresh = TestNetwork.standard();
    fresh.fund("alpha", SHARE, 1);

    assertThat(fresh.ledgers.get("alpha").levels().with(CUSTODIAN)).isEqualTo(3);
    assertThat(fresh.hops).noneMatch(hop -> hop.toString().matches(".*(beta|gamma|bank).*"));
  }

  /** Otherwise the backup that a drained ledger took before the upgrade would be behind. */
  @Test
  void norDoesOneThatMovedOnlyBeforeTheUpgrade() {
    trade();
    int before = net.hops.size();
    net.upgrade(speaking(3), "M", "C", "cust1", "bank1");
    assertThat(net.hops).hasSize(before);

    trade();
    assertThat(levels("cust1").route(Tree.SECURITIES)).isEqualTo(3);
  }

  @Test
  void aBankOfTheFirstLevelHoldsBackOnlyItsOwnTree() {
    String[] shares = {"M", "C", "cust1", "alpha", "fund1"};
    net.upgrade(speaking(3), shares);
    trade();

    assertThat(Stream.of(Tree.values()).map(levels("alpha")::route)).containsExactly(3, 1);
    assertThat(levels("fund1").carriesSellersTags()).isTrue();
    assertThat(net.sell("alpha", 40, 1_000).ticket().level()).isEqualTo(1);
  }

  @Test
  void aReleaseThatWouldNotUnderstandANeighbourIsUnfit() {
    LedgerName parent = new LedgerName("cust1");
    net.upgrade(NEXT, "alpha");
    Ledger books = net.ledgers.get("alpha");
    assertThat(books.levels().whyUnfit(parent)).isNull();
    for (Dialect other : List.of(new Dialect(1, 1, 1, 1), new Dialect(2, 3, 2, 2))) {
      Ledger trial =
          Ledger.restore(
              books.config().under(new Rules(3, other)),
              books.snapshot(),
              books.shelf(),
              Salt.NONE);
      assertThat(trial.levels().whyUnfit(parent)).contains("cust1", "level 2");
    }
  }
}
