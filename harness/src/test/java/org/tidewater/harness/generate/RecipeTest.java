package org.tidewater.harness.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.harness.audit.IdealSettler;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

class RecipeTest {
  private static final Load LOAD = new Load(120, 20);

  @ParameterizedTest
  @CsvSource({
    "tiny, 94, 98",
    "small, 94, 98",
    "chains, 100, 100",
    "dealer, 78, 81",
    "resale, 40, 40",
    "late-buyers, 100, 100",
    "backlog, 100, 100",
    "mass-expiry, 25, 25",
    "starvation, 100, 100",
    "trickle, 99, 100",
    "thin-market, 70, 94",
    "oversold, 85, 99",
    "declined, 100, 100",
    "gridlock, 50, 50"
  })
  void survivesItsFilesAndHasTheIdealShareItIsMeantTo(
      String name, double leastPercent, double mostPercent, @TempDir Path folder)
      throws IOException {
    Workload drawn = Recipe.named(name).generate(1, LOAD);
    WorkloadFiles.write(drawn, folder);
    Workload read = WorkloadFiles.read(folder);

    assertThat(read.topology().members()).isEqualTo(drawn.topology().members());
    assertThat(read.holdings()).isEqualTo(drawn.holdings());
    assertThat(read.trades()).isEqualTo(drawn.trades()).hasSizeBetween(2_400, 2_401);
    assertThat(100.0 * IdealSettler.settle(read).count() / read.trades().size())
        .isBetween(leastPercent, mostPercent);
  }

  @Test
  void theSeedDecidesEverything() {
    assertThat(Recipe.SMALL.generate(7, LOAD).trades())
        .isEqualTo(Recipe.SMALL.generate(7, LOAD).trades())
        .isNotEqualTo(Recipe.SMALL.generate(8, LOAD).trades());
  }

  @Test
  void smallHasInternalTradesAndTradesSixDeepOnAllFourBranches() {
    Workload small = Recipe.SMALL.generate(1, LOAD);
    Topology network = small.topology();
    assertThat(small.trades())
        .anyMatch(t -> network.scope(t.seller().ledger(), t.buyer().ledger()).stepsUp() == 1)
        .anyMatch(t ->
            !network.scope(t.seller().ledger(), t.buyer().ledger()).isInternal()
                && isSixDeep(network, t.seller().ledger())
                && isSixDeep(network, t.buyer().ledger()));
  }

  @Test
  void fullIsTheReferenceNetwork() {
    Topology network = Networks.full(new SplittableRandom(1));
    assertThat(network.members()).hasSize(667).anyMatch(Member::isFund);
    assertThat(network.names(LedgerKind.CUSTODIAN)).hasSize(40);
    assertThat(network.names(LedgerKind.BANK)).hasSize(25);
    assertThat(network.names()).anyMatch(name -> isSixDeep(network, name));
  }

  @Test
  void oneInstitutionCanBeInAThirdOfTheTradesAndTheRateCanLeap() {
    SplittableRandom random = new SplittableRandom(1);
    Topology network = Networks.medium(random);
    LedgerName busiest = network.names(LedgerKind.INSTITUTION).getFirst();
    Workload leap =
        new Market(network, 1_000, 100, random)
            .trade(new Load(1_000, 12), Arrivals.LEAP, Market.Focus.DOMINANT);

    assertThat(leap.trades())
        .filteredOn(t -> t.seller().ledger().equals(busiest) || t.buyer().ledger().equals(busiest))
        .hasSizeBetween(3_800, 4_200);
    assertThat(leap.trades()).filteredOn(t -> t.sellerAtMillis() < 2_000).hasSizeBetween(10, 40);
    assertThat(leap.trades())
        .filteredOn(t -> t.sellerAtMillis() / 1_000 == 2)
        .hasSizeBetween(1_100, 1_300);
  }

  private static boolean isSixDeep(Topology network, LedgerName name) {
    return network.depth(name, Tree.SECURITIES) == 6 && network.depth(name, Tree.CASH) == 6;
  }
}
