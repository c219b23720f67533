package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** A position was loaded as 0.6.0 did, by a plain move, and its account has since been emptied. */
class OpeningsTest {
  private static final AccountPath LOADED = new AccountPath("fund/loaded");
  private static final AccountPath OTHER = new AccountPath("fund/other");

  private final TestNetwork net = TestNetwork.standard();

  @BeforeEach
  void loadAndSpend() {
    net.fund("alpha", SHARE, 100);
    for (AccountPath account : new AccountPath[] {LOADED, OTHER}) {
      net.apply("alpha", new Command.Open(account));
      send("first", "to " + account.value(), new Order.Move(MAIN, account, shares(10)));
      send("first", "from " + account.value(), new Order.Move(account, MAIN, shares(10)));
    }
  }

  @Test
  void aColleagueDoesNotBookItAgain() {
    assertThat(send("second", "to fund/loaded", new Order.Move(MAIN, LOADED, shares(10), true)))
        .extracting("reason")
        .isEqualTo(Refusal.POSITION_BOOKED);
    assertThat(send("third", "to fund/loaded", new Order.Move(MAIN, LOADED, shares(11), true)))
        .extracting("reason")
        .isEqualTo(Refusal.POSITION_CONFLICT);
  }

  @Test
  void itsReferenceBarsNoOtherAccountsPosition() {
    assertThat(send("second", "to fund/loaded", new Order.Move(MAIN, OTHER, shares(10), true)))
        .isInstanceOf(Result.Accepted.class);
  }

  @Test
  @ExpectedToFail(value = "opening-position-is-booked-twice", withExceptions = AssertionError.class)
  void anotherReferenceDoesNotBookItAgain() {
    assertThat(send("first", "again", new Order.Move(MAIN, LOADED, shares(10), true)))
        .isInstanceOf(Result.Refused.class);
  }

  private Result send(String client, String reference, Order order) {
    return net.apply(
        "alpha", new Command.Instruct(new ClientId(client), new Reference(reference), order, null));
  }

  private static Leg shares(long units) {
    return new Leg(SHARE, new Amount(units));
  }
}
