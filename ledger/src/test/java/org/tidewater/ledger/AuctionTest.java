package org.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.LoadModel.Bottleneck;
import org.tidewater.ledger.LoadModel.Trade;

/** Thirty seconds' work by name within two, as in {@code full-auction}, in virtual time. */
class AuctionTest {
  private static final int CAPACITY = 2_000;
  private static final int USUAL_RATE = CAPACITY / 5;
  private static final long CLOSE_MILLIS = 4_000;

  private static LoadModel close(boolean hasIds) {
    LoadModel model = new LoadModel(20, Bottleneck.ALL_PROCESSORS, CAPACITY, 15).byName(hasIds);
    model.offer(USUAL_RATE, CLOSE_MILLIS);
    model.auction(30 * CAPACITY);
    return model;
  }

  @Test
  void everyFillSettlesAtThreeQuartersOfCapacity() {
    LoadModel model = close(true);
    model.offer(0, 38_000);

    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  /** A trade is then 75 inputs against 32. */
  @Test
  void withNoIdsEveryFillSettlesAtAQuarter() {
    LoadModel model = close(false);
    model.offer(0, 118_000);

    assertThat(model.trades).allMatch(Trade::isSettled);
  }

  @Test
  @ExpectedToFail(value = "auction-by-name-collapses", withExceptions = AssertionError.class)
  void settlingDoesNotSlowWhileTheFillsComeIn() {
    LoadModel model = close(true);

    assertThat(model.settledASecond(CLOSE_MILLIS, model.now())).isGreaterThanOrEqualTo(USUAL_RATE);
  }
}
