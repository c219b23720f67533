package org.tidewater.rigs.meter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Trades;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;

/**
 * Times a whole network from a workload's first trade to its last deadline, so that the trades that
 * never settle are paid for. A rehearsal on other ledgers first has every path compiled.
 */
public final class NetworkContestant implements Contestant {
  private static final int TURN_MILLIS = 40;
  private static final int DRAIN_MILLIS = 2_000;

  /** Under a lasting load, what the trades leave behind would ride in entries that are full. */
  private static final int QUIET_BEATS = 8;

  private final Workload workload;
  private final Pairing pairing;
  private Run run;
  private boolean isRehearsal = true;

  /** Some of the trades, on ledgers of their own. */
  private final class Run {
    private final ApplyCost network;
    private final long quietMillis;
    private final long endMillis;
    private long nowMillis;

    Run(List<Trade> trades) {
      network =
          new ApplyCost(
              new Workload(workload.topology(), workload.holdings(), Trades.of(trades)), pairing);
      var _ = network.takeCosts();
      quietMillis = trades.stream().mapToLong(Trade::sellerAtMillis).max().orElse(0) + DRAIN_MILLIS;
      endMillis = trades.stream().mapToLong(Trade::deadlineMillis).max().orElse(0);
    }

    boolean takeTurn() {
      nowMillis += TURN_MILLIS;
      network.commitEvery(nowMillis > quietMillis ? QUIET_BEATS : 1);
      network.runUntil(nowMillis);
      return nowMillis <= endMillis;
    }
  }

  public NetworkContestant(Path folder, String pairing) throws IOException {
    this.pairing = Pairing.valueOf(pairing);
    workload = WorkloadFiles.read(folder);
    run = new Run(workload.trades().subList(0, workload.trades().size() / 2));
  }

  @Override
  public boolean takeTurn() {
    if (!isRehearsal) {
      return timedTurn();
    }
    if (!run.takeTurn()) {
      isRehearsal = false;
      run = new Run(workload.trades());
    }
    return true;
  }

  /** A frame of its own, by which a profiler's samples can be chosen. */
  private boolean timedTurn() {
    return run.takeTurn();
  }

  @Override
  public Map<String, Double> micros() {
    return Cost.micros(run.network.takeCosts(), workload.trades().size());
  }

  @Override
  public Map<String, String> digests() {
    return Books.of(run.network.ledgers()).describe();
  }
}
