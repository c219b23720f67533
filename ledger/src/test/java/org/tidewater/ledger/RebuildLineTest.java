package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.params.IntRangeSource;
import org.tidewater.ledger.config.Limits;

/** Three custodians in a line are lost together, with backups of different ages. */
class RebuildLineTest extends RebuildFixture {
  private static final List<String> LINE = List.of("top", "middle", "low");

  RebuildLineTest() {
    super(
        new TestNetwork(
            Limits.DEFAULT,
            "top M -",
            "middle top -",
            "low middle -",
            "alpha M C",
            "beta low C",
            "gamma M C"));
  }

  /** Each bit says whether one custodian's backup has the trade. */
  @ParameterizedTest
  @IntRangeSource(from = 0, to = 8)
  void aTradeIsBookedOnceWhicheverBackupsHaveIt(int later) {
    trade("beta", 40, 400);
    net.acknowledgeAll();
    LINE.stream()
        .filter(one -> (later >> LINE.indexOf(one) & 1) == 1)
        .forEach(one -> backups.put(one, net.ledgers.get(one).snapshot()));

    rebuildTogether(LINE);

    assertThat(
            List.of(
                omnibus("top", "middle", SHARE),
                omnibus("middle", "low", SHARE),
                omnibus("low", "beta", SHARE)))
        .containsOnly(40L);
    LINE.forEach(this::goOn);
    trade("beta", 1, 1);
    net.assertEverythingEnds();
  }
}
