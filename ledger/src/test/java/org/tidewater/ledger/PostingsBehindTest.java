package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.config.Limits;

/** A twin writes its postings as late as it may, on pages so small that its trails are long. */
class PostingsBehindTest {
  private final TestNetwork net =
      TestNetwork.standard(Limits.DEFAULT.withHistory(Limits.DEFAULT.postingsMillis(), 256));

  @Test
  void theyComeToTheSamePagesAndTrailsWhateverLiesBetween() {
    net.fund("alpha", SHARE, 10_000);
    net.fund("beta", EURO, 10_000);
    for (int round = 0; round < 6; round++) {
      for (int trade = 0; trade < 40; trade++) {
        net.buy("beta", net.sell("alpha", 1, 2));
        net.run();
      }
      for (String name : List.of("C", "M", "bank1", "cust2")) {
        assertThat(((LaggingShelf) net.withTwin(name).getLast().shelf()).waiting()).isPositive();
      }
      switch (round % 3) {
        case 0 -> net.fund("gamma", EURO, 1);
        case 1 ->
            assertThat(net.withTwin("C").getLast().extents())
                .isEqualTo(net.ledgers.get("C").extents());
        default -> net.assertAtRest();
      }
    }
  }
}
