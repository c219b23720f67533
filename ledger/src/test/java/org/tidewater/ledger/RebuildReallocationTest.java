package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reallocation;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** A sale from an empty account settled from another, in books that were then lost. */
class RebuildReallocationTest extends RebuildFixture {
  private static final AccountPath EMPTY = new AccountPath("empty");

  private Command.Instruct first;
  private Command.Instruct second;

  @BeforeEach
  void open() {
    net.apply("alpha", new Command.Open(EMPTY));
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    backUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsLastVersionClaimsItsLegs(boolean isByName) {
    tradeAndLose(isByName, false);

    assertSettled(claim("alpha", second));
    assertSettled(claim("alpha", first));

    assertThat(net.holding("alpha", MAIN, SHARE).balance().units()).isEqualTo(60);
    assertThat(net.holding("alpha", MAIN, EURO).balance().units()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstVersionTakesNothing(boolean isByName) {
    tradeAndLose(isByName, false);

    assertThat(claim("alpha", first)).isEqualTo(refused(Refusal.REALLOCATED_SINCE));

    assertThatOnlyTheLastAccountsAreBooked();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void booksThatHadOnlyTheFirstWaitForTheLast(boolean isByName) {
    tradeAndLose(isByName, true);

    assertThat(net.ledgers.get("alpha").oldInstructions().unclaimed()).isEqualTo(1);
    assertThat(claim("alpha", first)).isEqualTo(refused(Refusal.REALLOCATED_SINCE));

    assertThatOnlyTheLastAccountsAreBooked();
  }

  /** Its via would otherwise differ from its lock's, and show the custodian a reallocation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCustodianThatIsRebuiltInBetweenIsGivenTheLocksOwnCode(boolean isByName) {
    trade(isByName, true);
    rebuild("cust1");
    rebuild("alpha");
    goOn("alpha");

    assertThatOnlyTheLastAccountsAreBooked();
  }

  private void assertThatOnlyTheLastAccountsAreBooked() {
    assertSettled(claim("alpha", second));
    net.restoreTwin("alpha");
    assertThat(net.holding("alpha", MAIN, SHARE).balance().units()).isEqualTo(60);
    assertThat(net.holding("alpha", MAIN, EURO).balance().units()).isEqualTo(400);
    assertThat(net.holding("alpha", EMPTY, EURO).balance().units()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseWhoseCustodianWasLostWithThem(boolean isByName) {
    trade(isByName, true);
    rebuildTogether(List.of("alpha", "cust1"));
    goOn("alpha");

    assertThatOnlyTheLastAccountsAreBooked();
  }

  /** It has made no lock, so no parent has a code of its. */
  @Test
  void soDoThoseThatHadOnlyTheFirstVersionOfAReceipt() {
    Order.Settle receipt =
        new Order.Settle(
            Side.RECEIVE,
            null,
            Split.of(EURO, new Amount(50), EMPTY),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null);
    first = new Command.Instruct(CLIENT, new Reference("receipt"), receipt, net.drawSecret());
    second = first.with(Reallocation.of(receipt, 1, null, split(EURO, 50)));
    Handle receiver = net.new Handle("alpha", net.apply("alpha", first));
    backUp();
    net.apply("alpha", second);
    net.buy("beta", receiver);
    net.run();
    rebuild("alpha");

    assertSettled(claim("alpha", second));
    assertThat(net.holding("alpha", MAIN, EURO).balance().units()).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifTheFirstHasTakenTheLegsThereTheLastIsToldSo(boolean isByName) {
    trade(isByName, true);
    rebuildTogether(List.of("alpha", "cust1"));
    goOn("alpha");
    assertSettled(claim("alpha", first));

    assertThat(claim("alpha", second)).isEqualTo(refused(Refusal.REALLOCATION_LOST));

    assertSettled(claim("alpha", first));
    assertThat(net.holding("alpha", EMPTY, EURO).balance().units()).isEqualTo(400);
    // The debit waits in suspense for the shares that its old account lacks.
    net.instruct("alpha", new Order.Move(MAIN, EMPTY, new Leg(SHARE, new Amount(40))));
    net.pass(1_000);
    assertThat(net.holding("alpha", MAIN, SHARE).balance().units()).isEqualTo(60);
    assertThat(net.holding("alpha", EMPTY, SHARE).balance().units()).isZero();
  }

  private void tradeAndLose(boolean isByName, boolean firstIsInTheBackup) {
    trade(isByName, firstIsInTheBackup);
    rebuild("alpha");
    goOn("alpha");
  }

  private void trade(boolean isByName, boolean firstIsInTheBackup) {
    Order.Settle sale =
        new Order.Settle(
                Side.DELIVER,
                Split.of(SHARE, new Amount(40), EMPTY),
                Split.of(EURO, new Amount(400), EMPTY),
                net.in(120_000),
                Scope.NETWORK,
                0,
                null)
            .named(isByName ? naming("beta") : PartyNames.NONE);
    first = new Command.Instruct(CLIENT, new Reference("sale"), sale, net.drawSecret());
    second = first.with(Reallocation.of(sale, 1, split(SHARE, 40), split(EURO, 400)));
    Handle seller = net.new Handle("alpha", net.apply("alpha", first));
    Order.Settle purchase =
        new Order.Settle(
            Side.RECEIVE,
            split(SHARE, 40),
            split(EURO, 400),
            sale.deadline(),
            Scope.NETWORK,
            0,
            null);
    net.instruct(
        "beta", isByName ? purchase.named(naming("alpha")) : purchase.withTicket(seller.ticket()));
    net.pass(2_000);
    if (firstIsInTheBackup) {
      backUp();
    }
    net.apply("alpha", second);
    net.pass(8_000);
    assertThat(seller.status()).isEqualTo(Status.SETTLED);
  }

  private static PartyNames naming(String other) {
    return new PartyNames(null, new PartyName(other), ByName.PLAIN);
  }
}
