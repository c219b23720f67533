package org.tidewater.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.workload.Workloads.cash;
import static org.tidewater.harness.workload.Workloads.sale;
import static org.tidewater.harness.workload.Workloads.shares;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workloads;
import org.tidewater.network.holding.Holding;

class IdealSettlerTest {
  @Test
  void aCreditSettlesAWholeChain() {
    assertThat(
            fates(
                List.of(shares("a", 5), cash("b", 5), cash("c", 5), cash("d", 5)),
                sale("c", "d", 5, 100),
                sale("b", "c", 5, 200),
                sale("a", "b", 5, 300)))
        .containsExactly("later", "later", "at once");
  }

  @Test
  void retriesTheSmallestNeedFirst() {
    assertThat(
            fates(
                List.of(shares("a", 5), cash("b", 5), cash("c", 100)),
                sale("b", "c", 5, 100),
                sale("b", "c", 3, 200),
                sale("b", "c", 2, 300),
                sale("a", "b", 5, 400)))
        .containsExactly("never", "later", "later", "at once");
  }

  @Test
  void aTradeShortOnBothSidesWaitsForBoth() {
    assertThat(
            fates(
                List.of(shares("a", 5), cash("b", 5), shares("c", 5), cash("d", 5)),
                sale("b", "c", 5, 100),
                sale("a", "b", 5, 200),
                sale("c", "d", 5, 300)))
        .containsExactly("later", "at once", "at once");
  }

  @Test
  void anAbsentBuyerHoldsNothingBack() {
    assertThat(
            fates(
                List.of(shares("a", 5), cash("b", 5), cash("c", 5)),
                sale("a", "b", 5, Trade.ABSENT),
                sale("a", "c", 5, 100)))
        .containsExactly("never", "at once");
  }

  @Test
  void netsNothing() {
    assertThat(
            fates(
                List.of(shares("a", 5), shares("b", 5)),
                sale("a", "b", 5, 0),
                sale("b", "a", 5, 0)))
        .containsExactly("never", "never");
  }

  @Test
  void leavesOutWhatBecomesPossibleInTheLastTenSeconds() {
    assertThat(
            fates(
                List.of(shares("a", 2), cash("b", 2)),
                sale("a", "b", 1, 10_000),
                sale("a", "b", 1, 10_001)))
        .containsExactly("at once", "never");
  }

  private static List<String> fates(List<Holding> holdings, Trade... trades) {
    Ideal ideal = IdealSettler.settle(Workloads.of(holdings, trades));
    return IntStream.range(0, trades.length)
        .mapToObj(i -> ideal.settlesAtOnce(i) ? "at once" : ideal.settles(i) ? "later" : "never")
        .toList();
  }
}
