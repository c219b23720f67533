package org.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.simulator.fault.SlowPart;
import org.tidewater.simulator.seed.SlowParts;
import org.tidewater.simulator.world.Dice;

/** One part of every ledger turns slow, but never silent, at twenty trades a second. */
class SlowPartsTest {
  /** About twice the wait with nothing slow. */
  private static final long USUAL_MILLIS = 700;

  @ParameterizedTest
  @CsvSource({
    "KEEPERS_DISK, 160",
    "KEEPERS_LINK, 160",
    "KEEPERS_THIN_LINK, 160",
    "PROCESSOR, 90",
    "LINK, 160",
    "THIN_LINK, 160"
  })
  void theLedgersSoonDoWithoutIt(SlowPart part, int millis) {
    Simulation sim = new Simulation(Scripts.aliceAndBob().kept(true), 1);

    List<Long> waits =
        new SlowParts(sim, new Dice(1))
            .run(part, millis, List.copyOf(sim.cluster().topology().names()), true);

    // Clients pick a replica at random, so some still ask the slow one first.
    List<Long> last = waits.stream().skip(waits.size() - 61).sorted().toList();
    assertThat(last.get(30)).isLessThan(USUAL_MILLIS);
  }
}
