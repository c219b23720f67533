package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Leg;

/** Each pair of days has as many commands, and differs in one thing that the ledger gives out. */
class DigestTest {
  @Test
  void theSameDayGivesTheSameDigest() {
    assertThat(after(network -> network.sell("alpha", 5, 50)))
        .isEqualTo(after(network -> network.sell("alpha", 5, 50)));
  }

  @Test
  void anotherResultChangesIt() {
    assertThat(after(network -> network.apply("alpha", new Command.Open(MAIN))))
        .isNotEqualTo(
            after(network -> network.apply("alpha", new Command.Open(new AccountPath("fund")))));
  }

  @Test
  void soDoesAnotherMessage() {
    assertThat(after(network -> network.sell("alpha", 5, 50)))
        .isNotEqualTo(after(network -> network.sell("alpha", 5, 51)));
  }

  @Test
  void soDoesAnotherPosting() {
    assertThat(after(network -> move(network, 1))).isNotEqualTo(after(network -> move(network, 2)));
  }

  private static void move(TestNetwork network, long units) {
    AccountPath other = new AccountPath("fund/other");
    network.apply("alpha", new Command.Open(other));
    network.instruct("alpha", new Order.Move(MAIN, other, new Leg(SHARE, new Amount(units))));
  }

  /** A difference must outlast what follows it, and a snapshot. */
  private static long after(Consumer<TestNetwork> day) {
    TestNetwork network = TestNetwork.standard();
    network.fund("alpha", SHARE, 100);
    day.accept(network);
    network.fund("alpha", EURO, 100);
    Ledger ledger = network.ledgers.get("alpha");
    return Ledger.restore(ledger.config(), ledger.snapshot(), ledger.shelf(), Salt.NONE).digest();
  }
}
