package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/** A match ends as cancelled when the other side's ledger no longer has it, and only then. */
class DeniedMatchTest extends RebuildFixture {
  private final Deadline deadline = net.in(600_000);

  @BeforeEach
  void introduce() {
    Cards.add(net, "alpha", Cards.of("beta", 1, NamedDesks.bicOf("beta")));
    Cards.add(net, "beta", Cards.of("alpha", 1, NamedDesks.bicOf("alpha")));
    net.pass(3_000);
    backUp();
  }

  @ParameterizedTest
  @CsvSource({"alpha, beta", "beta, alpha"})
  void aMatchThatTheOtherSideHasLostEndsAsCancelled(String lost, String other) {
    send(lost, true);
    Handle survivor = send(other, false);
    assertThat(survivor.now().match().isMatched()).isTrue();

    rebuildTogether(List.of(lost));
    net.pass(10_000);

    assertThat(survivor.now().status()).isEqualTo(Status.CANCELLED);
    assertThat(survivor.now().match().counterpartyCancels()).isTrue();
    assertThat(survivor.now().cancelRequested()).isFalse();
    assertThat(net.ledgers.get(lost).allegements(0, 1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"alpha, beta", "beta, alpha"})
  void aMatchThatOnlyOneSideWouldCancelOutlivesALossBetweenThem(String first, String second) {
    Handle cancelled = send(first, true);
    Handle other = send(second, false);
    cancelled.cancel();
    net.pass(5_000);

    for (String between : net.ledgers.keySet()) {
      if (!List.of("alpha", "beta").contains(between)) {
        rebuildTogether(List.of(between));
        goOn(between);
        backUp();
      }
    }

    assertThat(List.of(cancelled.now().status(), other.now().status()))
        .doesNotContain(Status.CANCELLED);
  }

  @Test
  void aMatchWhoseOtherSideHasExpiredEarlyExpiresToo() {
    Handle sale = send("alpha", true);
    Handle purchase = send("beta", false);
    net.apply("alpha", new Command.Widen(5_000, 0));
    net.pass(purchase.now().timeline().expiryMillis() - 10_000 - net.nowMillis);

    net.withTwin("beta").forEach(copy -> copy.counterparties().rebuilt());
    net.pass(30_000);

    assertThat(List.of(sale.now().status(), purchase.now().status())).containsOnly(Status.EXPIRED);
  }

  private Handle send(String ledger, boolean isHeld) {
    boolean sells = ledger.equals("alpha");
    Order.Settle order =
        new Order.Settle(
                sells ? Side.DELIVER : Side.RECEIVE,
                Split.of(SHARE, new Amount(40), MAIN),
                Split.of(EURO, new Amount(400), MAIN),
                deadline,
                Scope.NETWORK,
                0,
                null)
            .named(
                new PartyNames(
                    null, new PartyName(sells ? "beta" : "alpha"), new ByName(null, 0, 0, 0)));
    Handle sent = net.instruct(ledger, order.deferred(order.date(), isHeld));
    net.pass(5_000);
    return sent;
  }
}
