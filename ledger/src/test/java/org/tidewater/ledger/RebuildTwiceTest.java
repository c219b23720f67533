package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Ticket;

/** A root goes back to a backup from before a rebuild, which left its neighbours with no seals. */
class RebuildTwiceTest extends RebuildFixture {
  @ParameterizedTest
  @CsvSource({"C, false", "M, false", "C, true", "M, true"})
  void aRootFindsATradeThatBothRootsHadRebuilt(String root, boolean isInItsBackup) {
    loseATradeWithBothRoots(root.equals("C") ? "bank" : "cust");
    if (isInItsBackup) {
      backUp();
    }
    // Within an hour, the children that it had mended could be rebuilt again too.
    net.nowMillis += 7_200_000;
    net.ledgers.keySet().forEach(name -> net.apply(name, new Command.ClearAlarms(Revision.ANY)));

    rebuildTogether(List.of(root));
    net.pass(5_000);

    assertThat(List.of(omnibus("C", "bank1", EURO), omnibus("M", "cust2", SHARE)))
        .containsExactly(1_400L, 40L);
    assertThat(net.ledgers.get(root).health(net.nowMillis).alarms())
        .containsOnlyKeys(Alarm.REBUILT);
  }

  /** Its books are then younger than the cut-offs of what the first rebuild has booked. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRootThatIsRebuiltAgainAtOnceDoesNotBookALostChildsWordTwice(boolean isTrade) {
    Handle payer = isTrade ? trade("beta", 40, 50) : pay("beta", "gamma");
    net.acknowledgeAll();
    begin("bank2");
    begin("C");
    hear("bank2", "beta");
    askAgain(List.of("C"));
    assertThat(omnibus("C", "bank2", EURO)).isEqualTo(950);

    backups.put("C", net.ledgers.get("C").snapshot());
    begin("C");
    askAgain(List.of("C", "bank2"));

    assertThat(net.ledgers.get("C").rebuild().held()).isEmpty();
    assertThat(omnibus("C", "bank2", EURO)).isEqualTo(950);
    assertThat(net.ledgers.get("bank2").recovery().isServing()).isTrue();
    assertThat(payer.status()).isEqualTo(Status.SETTLED);
  }

  @Test
  void aReceiverGoesOnThoughItsPayerIsLostAgainToo() {
    loseATradeWithBothRoots("bank");

    rebuildTogether(List.of("C", "bank2", "beta"));

    assertThat(net.ledgers.get("C").health(net.nowMillis).alarms())
        .doesNotContainKeys(Alarm.CHILD_DIFFERS, Alarm.NEIGHBOUR_MISBEHAVED);
    assertThat(omnibus("C", "bank1", EURO)).isEqualTo(1_400L);
  }

  private void loseATradeWithBothRoots(String hub) {
    Order order =
        new Order.Settle(
            Side.DELIVER,
            split(SHARE, 40),
            split(EURO, 400),
            net.in(60_000),
            Scope.NETWORK,
            0,
            null);
    Command.Instruct sale =
        new Command.Instruct(CLIENT, new Reference("sale"), order, net.drawSecret());
    Ticket ticket = ((Result.Accepted) net.apply("alpha", sale)).instruction().ticket();
    net.run();
    TestNetwork.Handle purchase =
        net.instruct("beta", TestNetwork.answer(ticket, Scope.NETWORK, 0));
    net.run();
    rebuildTogether(List.of("M", "C", hub + 1, hub + 2, "alpha", "beta"));
    var _ = List.of(claim("alpha", sale), claim(purchase));
    net.pass(5_000);
    assertSettled(claim("alpha", sale));
    assertSettled(claim(purchase));
    net.pass(5_000);
  }
}
