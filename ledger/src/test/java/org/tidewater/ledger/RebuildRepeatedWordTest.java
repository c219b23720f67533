package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.view.Alarm;

/** Each bank of a chain is heard late, so a lost root hears of one payment from two of them. */
class RebuildRepeatedWordTest extends RebuildFixture {
  private static final List<String> LOST = List.of("C", "top", "middle", "low");

  RebuildRepeatedWordTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "top - C",
            "middle - top",
            "low - middle",
            "alpha M low",
            "beta M low",
            "gamma M C"));
  }

  @Test
  void thePaymentIsBookedOnce() {
    pay("beta", "alpha");
    net.acknowledgeAll();
    backups.put("middle", net.ledgers.get("middle").snapshot());

    rebuildAsFarAsPossible(LOST, "middle", "low");
    askAgain(LOST, "low");
    askAgain(LOST);

    assertThat(net.hops)
        .filteredOn(hop -> hop.toString().equals("top>C Restated"))
        .as("each side, twice")
        .hasSize(4);
    assertThat(net.hops).filteredOn(hop -> hop.toString().equals("C>top Restated")).hasSize(2);
    assertThat(List.of(omnibus("low", "alpha", EURO), omnibus("low", "beta", EURO)))
        .containsExactly(50L, 950L);
    for (String ledger : LOST) {
      assertThat(net.health(ledger).alarms()).as(ledger).containsOnlyKeys(Alarm.REBUILT);
    }
  }
}
