package org.tidewater.rigs.meter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;

/** Times a whole network on the second half of a workload's trades. The first half warms it up. */
public final class NetworkContestant implements Contestant {
  private static final int TURN_MILLIS = 40;

  private final ApplyCost run;
  private final int trades;
  private final long endMillis;
  private long nowMillis;
  private int warmUpTrades;
  private Map<Tier, Cost> costs = Map.of();

  public NetworkContestant(Path folder, String pairing) throws IOException {
    Workload workload = WorkloadFiles.read(folder);
    trades = workload.trades().size();
    endMillis = workload.trades().stream().mapToLong(Trade::deadlineMillis).max().orElse(0);
    run = new ApplyCost(workload, Pairing.valueOf(pairing));
  }

  @Override
  public boolean takeTurn() {
    nowMillis += TURN_MILLIS;
    run.runUntil(nowMillis);
    if (run.offered() <= trades / 2) {
      var _ = run.takeCosts();
      warmUpTrades = run.offered();
    } else if (run.offered() == trades && costs.isEmpty()) {
      costs = run.takeCosts();
    }
    // The rest is not timed. It lets every trade end, so that the digests cover them all.
    return nowMillis <= endMillis;
  }

  @Override
  public Map<String, Double> micros() {
    return Cost.micros(costs, trades - warmUpTrades);
  }

  @Override
  public Map<String, String> digests() {
    return Books.of(run.ledgers()).describe();
  }
}
