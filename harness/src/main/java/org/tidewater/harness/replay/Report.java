package org.tidewater.harness.replay;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;

/** Records a replay's outcomes, and describes its progress at fixed times. Not thread-safe. */
public final class Report {
  private final Trades trades;
  private final FinalAnswers answers;
  private final Histogram recentWaits = new Histogram(3);
  private long periodMillis = 5_000;
  private long lastMillis;

  public Report(List<Trade> trades, FinalAnswers answers) {
    this.trades = Trades.of(trades);
    this.answers = answers;
  }

  public void every(Duration period) {
    periodMillis = period.toMillis();
  }

  public void tell(int trade, TradeSide party, FinalAnswer answer, long atMillis) {
    int settledBefore = answers.settledTrades();
    answers.tell(trade, party, answer, atMillis);
    if (answers.settledTrades() > settledBefore) {
      recentWaits.recordValue(answers.finalMillis(trade) - trades.buyerAtMillis(trade));
    }
  }

  public boolean isDue(long nowMillis) {
    return nowMillis / periodMillis > lastMillis / periodMillis;
  }

  /** The rate and waits are of the trades that settled since the last line. */
  public String describe(long nowMillis, int instructionsDue) {
    String line =
        String.format(
            Locale.ROOT,
            "  %3d s: %,d of %,d settled; %,d/s, p50 %d ms, p99 %d ms; %,d instructions open",
            nowMillis / 1_000,
            answers.settledTrades(),
            trades.size(),
            recentWaits.getTotalCount() * 1_000 / (nowMillis - lastMillis),
            recentWaits.getValueAtPercentile(50),
            recentWaits.getValueAtPercentile(99),
            instructionsDue - answers.count());
    recentWaits.reset();
    lastMillis = nowMillis;
    return line;
  }
}
