package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Dialect;

/**
 * A ledger may come back from a loss under the release before, which cannot read a seller's tag.
 */
class RebuildLevelsTest extends RebuildFixture {
  @ParameterizedTest
  @CsvSource({
    "cust1, true",
    "cust1 alpha, true",
    "M cust1, true",
    "cust1, false",
    "cust1 alpha, false",
    "M cust1, false"
  })
  void itIsSentOneOnlyIfItSpeaksAgain(String names, boolean isOld) {
    List<String> lost = List.of(names.split(" ", -1));
    Cards.exchange(net, "alpha", "beta");
    net.pass(3_000);
    backUp();
    if (isOld) {
      net.upgrade(new Rules(1, new Dialect(1, 1, 1, 1)), lost.getFirst());
    }
    rebuildTogether(lost);
    lost.forEach(this::goOn);
    net.pass(20_000);
    net.hops.clear();

    assertThat(trade("beta", 10, 100).status()).isEqualTo(Status.SETTLED);
    assertThat(net.hops)
        .filteredOn(
            hop -> hop.to().equals(lost.getFirst()) && hop.message() instanceof Message.Lock)
        .map(hop -> ((Message.Lock) hop.message()).tag().isPresent())
        .containsExactly(!isOld);
  }
}
