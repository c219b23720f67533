package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Testimony;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Seal;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Via;
import org.tidewater.protocol.value.Vouchers;

/** A child gains nothing by false testimony. */
class RebuildLiarsTest extends RebuildFixture {
  @Test
  void aChildCannotInventOrEnlargeOrRepeatACredit() {
    net.fund("gamma", EURO, 7);
    lies.put(
        "bank1",
        items -> {
          Testimony.Posted real = (Testimony.Posted) items.getFirst();
          Settlement paid = real.settlement();
          Secret other = net.drawSecret();
          return List.of(
              new Testimony.Posted(
                  real.position(),
                  new Settlement(
                      paid.attempt(),
                      paid.secret(),
                      paid.kind(),
                      Direction.IN,
                      new Leg(EURO, new Amount(70))),
                  real.via(),
                  real.seal()),
              real,
              real,
              new Testimony.Posted(
                  real.position() + 1,
                  new Settlement(
                      new Attempt(other.hash(), paid.attempt().cutoff()),
                      other,
                      paid.kind(),
                      Direction.IN,
                      paid.leg()),
                  real.via(),
                  real.seal()));
        });

    rebuild("C");

    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_007);
    assertThat(net.health("C").alarms()).containsKey(Alarm.NEIGHBOUR_MISBEHAVED);
  }

  @Test
  void aChildCannotBePaidTwiceByShowingASettledLockAsOpen() {
    net.hold(hop -> hop.message() instanceof Message.Decided);
    Handle purchase = trade("beta", 40, 400);
    net.acknowledgeAll();
    backups.put("C", net.ledgers.get("C").snapshot());
    var locked =
        (Message.Locked)
            net.hops.reversed().stream()
                .filter(hop -> hop.to().equals("bank1") && hop.message() instanceof Message.Locked)
                .findFirst()
                .orElseThrow()
                .message();
    Terms terms =
        new Terms(
            Kind.TRADE,
            Scope.NETWORK,
            new Leg(EURO, new Amount(400)),
            purchase.ticket().deadline());
    lies.put(
        "bank1",
        _ ->
            List.of(
                new Testimony.Open(
                    locked.attempt().hash(),
                    locked.attempt().cutoff(),
                    Direction.IN,
                    terms,
                    Via.NONE,
                    locked.seal())));

    rebuild("C");

    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_400);
    assertThat(purchase.status()).isEqualTo(Status.SETTLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoChildrenCannotMakeValueByAPaymentThatNeitherCouldMeet(boolean inVouchers) {
    Leg leg = new Leg(inVouchers ? Vouchers.of(EURO, 0) : SHARE, new Amount(1_000_000));
    Secret secret = net.drawSecret();
    Attempt attempt = new Attempt(secret.hash(), new Cutoff(net.nowMillis + 2_000));
    Settlement paid = new Settlement(attempt, secret, Kind.TRANSFER, Direction.OUT, leg);
    lies.put("cust1", _ -> List.of(new Testimony.Posted(1_000, paid, Via.NONE, Seal.NONE)));
    lies.put(
        "cust2", _ -> List.of(new Testimony.Posted(1_000, paid.opposite(), Via.NONE, Seal.NONE)));

    rebuild("M");

    assertThat(omnibus("M", "cust2", leg.asset())).isZero();
  }

  @ParameterizedTest
  @CsvSource({"C, bank2", "bank2, beta"})
  void aPayerCannotHideItsDebit(String lost, String liar) {
    Handle receipt = net.expect("gamma", EURO, 300);
    net.run();
    net.buy("beta", receipt);
    net.run();
    lies.put(liar, _ -> List.of());

    rebuild(lost);

    assertThat(omnibus(lost, liar, EURO)).isEqualTo(700);
  }
}
