package org.tidewater.harness.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.harness.audit.Ideal;
import org.tidewater.harness.audit.IdealSettler;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.holding.Holding;
import org.tidewater.network.holding.Instruments;

class RushTest {
  @Test
  void anAuctionCrossesOneInstrumentAfterAnotherWithThreeFundsInMostFills() {
    Workload drawn = Recipe.MEDIUM_AUCTION.generate(1, new Load(100, 10));
    List<Trade> fills = drawn.trades().subList(1_000, drawn.trades().size());

    assertThat(fills).hasSize(15_000).allMatch(fill -> fill.buyerAtMillis() / 2_000 == 5);
    long changes =
        IntStream.range(1, fills.size())
            .filter(at -> !fills.get(at).isin().equals(fills.get(at - 1).isin()))
            .count();
    assertThat(changes + 1).isEqualTo(fills.stream().map(Trade::isin).distinct().count());
    assertThat(fills)
        .filteredOn(
            fill -> List.of(fill.seller().path(), fill.buyer().path()).contains("index-fund"))
        .hasSizeBetween(11_500, 12_500);
    assertThat(IntStream.range(1_000, 16_000)).allMatch(IdealSettler.settle(drawn)::settlesAtOnce);
  }

  @Test
  void datedBuyersComeInAnUnrelatedOrder() {
    Workload drawn = Recipe.MEDIUM_DATED.generate(1, new Load(100, 20));
    List<Trade> trades = drawn.trades();

    assertThat(IntStream.range(1, trades.size()))
        .filteredOn(at -> trades.get(at).buyerAtMillis() < trades.get(at - 1).buyerAtMillis())
        .hasSizeBetween(900, 1_100);
    assertThat(IdealSettler.settle(drawn).count()).isEqualTo(2_000);
  }

  @Test
  void tightCashTurnsOverInAboutASecondAndAPlainSettlerNeverWaits() {
    Workload drawn = Recipe.MEDIUM_TIGHT.generate(1, new Load(5_000, 21));
    long cash =
        drawn.holdings().stream()
            .filter(holding -> holding.asset().equals(Instruments.CURRENCY))
            .mapToLong(Holding::amount)
            .sum();
    long ordinary = 100_000L * 40_500;
    long turnover =
        drawn.trades().stream().mapToLong(Trade::amount).filter(paid -> paid <= ordinary).sum();

    assertThat(21.0 * cash / turnover).isBetween(1.1, 1.3);
    assertThat(drawn.trades()).filteredOn(trade -> trade.amount() > ordinary).hasSize(4);
    Ideal ideal = IdealSettler.settle(drawn);
    assertThat(IntStream.range(0, drawn.trades().size())).allMatch(ideal::settlesAtOnce);
  }
}
