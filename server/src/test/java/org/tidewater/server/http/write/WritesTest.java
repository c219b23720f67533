package org.tidewater.server.http.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Split;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Scope;
import org.tidewater.replica.seal.LedgerKey;
import org.tidewater.replica.seal.Secrets;

class WritesTest {
  private static final LedgerKey KEY = LedgerKey.parse("01".repeat(32));

  @ParameterizedTest
  @EnumSource(Side.class)
  void everyInstructionBringsFreshEntropyWhetherOrNotItHasASecret(Side side) {
    Split cash = Split.of(Asset.of("EUR"), new Amount(1), new AccountPath("main"));
    Order order = new Order.Settle(side, null, cash, new Deadline(1), Scope.NETWORK, 0, null);
    assertThat(
            Stream.generate(() -> new Writes(_ -> KEY))
                .limit(3)
                .map(writes -> instruct(writes, order)))
        .extracting(command -> command.entropy())
        .doesNotHaveDuplicates();
  }

  /** A tag goes up both trees, and the entropy behind the pauses must never leave the ledger. */
  @Test
  void aPurchaseHasAFreshTagThatIsNoOnesEntropy() {
    Order order = purchase();
    Writes writes = new Writes(_ -> KEY);
    assertThat(
            Stream.generate(() -> instruct(writes, order))
                .limit(1_000)
                .flatMap(command -> Stream.of(command.tag().bits(), command.entropy())))
        .doesNotContain(0L)
        .doesNotHaveDuplicates();
  }

  private static Order purchase() {
    Split cash = Split.of(Asset.of("EUR"), new Amount(1), new AccountPath("main"));
    Split shares = Split.of(Asset.of("US0378331005"), new Amount(1), new AccountPath("main"));
    return new Order.Settle(Side.RECEIVE, shares, cash, new Deadline(1), Scope.NETWORK, 0, null);
  }

  private static Command.Instruct instruct(Writes writes, Order order) {
    return writes.instruct(new Secrets(KEY), new ClientId("desk"), new Reference("r"), order, 0);
  }
}
