package org.tidewater.cli.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TrafficSample;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.config.Address;

class PackingTest {
  private static final Topology FULL = Networks.full(new SplittableRandom(1));

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "3,8", "3,32", "5,32", "3,10000"})
  void everyLedgerIsOnExactlyOneLoopAndNoLoopIsEmpty(int replicas, int cores) {
    for (Topology topology : List.of(FULL, Networks.tiny())) {
      List<List<LedgerName>> loops = loops(topology, replicas, cores);

      assertThat(loops).noneMatch(List::isEmpty);
      assertThat(loops.stream().flatMap(List::stream))
          .containsExactlyInAnyOrderElementsOf(topology.names());
    }
  }

  @Test
  void onALargeMachineEachRootHasALoopToItself() {
    assertThat(loops(FULL, 3, 32))
        .contains(List.of(FULL.root(Tree.SECURITIES)), List.of(FULL.root(Tree.CASH)));
  }

  @Test
  void ledgersWithChildrenShareNoLoopWithThoseWithout() {
    List<LedgerName> leaves = new ArrayList<>(FULL.names(LedgerKind.INSTITUTION));
    leaves.removeIf(Traffic.even(FULL)::hasChildren);

    assertThat(loops(FULL, 3, 32))
        .allMatch(loop -> leaves.containsAll(loop) || Collections.disjoint(leaves, loop));
  }

  @Test
  void anInstitutionInAThirdOfTheTradesSharesItsLoopWithOneSmallLedger() {
    List<LedgerName> leaves = new ArrayList<>(FULL.names(LedgerKind.INSTITUTION));
    leaves.removeIf(Traffic.even(FULL)::hasChildren);
    TrafficSample sample = new TrafficSample();
    for (int trade = 0; trade < 30_000; trade++) {
      LedgerName seller = leaves.get(trade % 3 == 0 ? 0 : trade % leaves.size());
      sample.add(trade, seller, leaves.get(trade * 7 % leaves.size()));
    }

    Packing packing = Packing.toFit(FULL, 3, 32, Traffic.of(FULL, sample));

    assertThat(packing.operators().stream().flatMap(operator -> operator.loops().stream()))
        .filteredOn(loop -> loop.contains(leaves.getFirst()))
        .singleElement()
        .satisfies(loop -> assertThat(loop).hasSize(2));
  }

  @Test
  void aHeapThatIsTouchedAsItGrowsKeepsLittleFree() {
    Plan plan = Packing.toFit(FULL, 3, 32, Traffic.even(FULL)).plan((_, _) -> Address.loopback(1));

    assertThat(plan.processes())
        .map(JvmOptions.local(plan)::packed)
        .allSatisfy(options ->
            assertThat(options).contains("-XX:+AlwaysPreTouch", "-XX:MinHeapFreeRatio=20"));
  }

  private static List<List<LedgerName>> loops(Topology topology, int replicas, int cores) {
    return Packing.toFit(topology, replicas, cores, Traffic.even(topology)).operators().stream()
        .flatMap(operator -> operator.loops().stream())
        .toList();
  }
}
