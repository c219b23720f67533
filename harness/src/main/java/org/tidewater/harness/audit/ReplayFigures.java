package org.tidewater.harness.audit;

import java.util.List;
import java.util.stream.IntStream;
import org.tidewater.harness.replay.FinalAnswers;
import org.tidewater.harness.replay.TradeSide;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;

/**
 * How well a replay went.
 *
 * @param expired trades that the ideal settler settles, and that were taken and then expired
 * @param partly trades of which only some parts settled
 * @param percentOfValue of all trades, with the parts
 * @param firstMillis the earliest buyer's time of a trade that settled
 * @param lastMillis when the last settlement was told
 * @param waits of the trades that could have settled at once, whether or not they did
 * @param settledWaits of every trade that settled, including time spent short
 */
public record ReplayFigures(
    int trades,
    int settled,
    int ideal,
    int expired,
    int partly,
    double percentOfValue,
    long firstMillis,
    long lastMillis,
    WaitTimes waits,
    WaitTimes settledWaits) {

  public static ReplayFigures of(List<Trade> list, Ideal ideal, FinalAnswers answers) {
    Trades trades = Trades.of(list);
    int[] settled = IntStream.range(0, trades.size()).filter(answers::isSettled).toArray();
    long first = IntStream.of(settled).mapToLong(trades::buyerAtMillis).min().orElse(0);
    long last = IntStream.of(settled).mapToLong(answers::finalMillis).max().orElse(0);
    return new ReplayFigures(
        trades.size(),
        settled.length,
        ideal.count(),
        (int) expired(trades, ideal, answers).count(),
        (int) IntStream.range(0, trades.size()).filter(answers::isPartlySettled).count(),
        100
            * IntStream.range(0, trades.size())
                .mapToDouble(trade -> answers.paid(trades, trade, TradeSide.SELLER))
                .sum()
            / Math.max(1, IntStream.range(0, trades.size()).mapToDouble(trades::amount).sum()),
        first,
        last,
        new WaitTimes(trades, answers, ideal::settlesAtOnce),
        new WaitTimes(trades, answers, answers::isSettled));
  }

  static IntStream expired(Trades trades, Ideal ideal, FinalAnswers answers) {
    return IntStream.range(0, trades.size()).filter(ideal::settles).filter(answers::isRefunded);
  }

  public double settlementsPerSecond() {
    return settled * 1_000.0 / Math.max(1, lastMillis - firstMillis);
  }

  /** May pass 100, since the ideal settler leaves out a trade's last ten seconds. */
  public double percentOfIdeal() {
    return ideal == 0 ? 100 : 100.0 * settled / ideal;
  }
}
