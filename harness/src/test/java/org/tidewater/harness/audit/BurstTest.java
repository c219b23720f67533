package org.tidewater.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.harness.workload.Workloads.sale;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tidewater.harness.replay.FinalAnswer;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trades;

class BurstTest {
  @Test
  void showsAStallAndATradeThatNeverSettled() {
    Trades trades = dueAt(4_900, 5_000, 5_000, 5_100, 6_000, 6_500, 6_999, 6_999);
    FinalAnswers answers = settledAt(4_950, 5_500, 7_100, 7_200, 7_300, 7_999, 8_400);

    assertThat(Burst.of(trades, answers)).contains(new Burst(7, 6, 3_400, 1, 0, 4));
  }

  @Test
  void aSettlementDateMakesABurstOfSteadyTraffic() {
    Trades trades = dueAt(0, 1_000, 2_000, 3_000);
    FinalAnswers answers = settledAt(9_100, 9_200, 9_300, 9_400);

    assertThat(Burst.of(trades, answers)).isEmpty();
    assertThat(Burst.of(trades.fallingDueAt(9_000), answers))
        .contains(new Burst(4, 4, 400, 4, 4, 4));
  }

  private static Trades dueAt(long... millis) {
    return Trades.of(LongStream.of(millis).mapToObj(at -> sale("a", "b", 1, at)).toList());
  }

  private static FinalAnswers settledAt(long... millis) {
    FinalAnswers answers = new FinalAnswers(millis.length + 1);
    for (int trade = 0; trade < millis.length; trade++) {
      for (TradeSide party : TradeSide.values()) {
        answers.tell(trade, party, FinalAnswer.SETTLED, millis[trade]);
      }
    }
    return answers;
  }
}
