package org.tidewater.ledger.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

class SweepTest {
  private static final int ROWS = 3 * Sweep.ROWS_A_MILLISECOND;

  @Test
  void itVisitsAFewAtATimeAndGoesOnAtAReplicaWithOtherSlots() {
    Sweeps sweeps = new Sweeps(slot -> slot + 1);
    Sweep sweep = sweeps.newSweep();
    IntStream.range(0, ROWS).forEach(sweeps::add);
    List<Integer> visited = new ArrayList<>();
    sweep.start();
    sweep.run(5, slot -> visited.add(slot + 1));
    sweep.run(5, slot -> visited.add(slot + 1));
    assertThat(visited).hasSize(Sweep.ROWS_A_MILLISECOND);

    int gone = visited.size() + 1;
    sweeps.remove(gone - 1);
    List<Integer> left = IntStream.rangeClosed(1, ROWS).filter(n -> n != gone).boxed().toList();
    Sweeps elsewhere = new Sweeps(slot -> ROWS - slot);
    Sweep restored = elsewhere.newSweep();
    left.forEach(number -> elsewhere.add(ROWS - number));
    ByteWriter stored = new ByteWriter();
    sweeps.section("sweep").freezer().get().writeTo(stored);
    elsewhere.section("sweep").restorer().accept(new ByteReader(stored.toArray()));
    while (elsewhere.isAnyUnderWay()) {
      restored.run(restored.nextMillis(), slot -> visited.add(ROWS - slot));
    }

    assertThat(visited).isEqualTo(left);
  }
}
