package org.tidewater.rigs.meter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tidewater.harness.workload.Workload;
import org.tidewater.harness.workload.WorkloadFiles;

/**
 * Times a whole network from a workload's first trade to its last deadline, so that the trades that
 * never settle are paid for. A rehearsal on other ledgers first has every path compiled.
 */
public final class NetworkContestant implements Contestant {
  private static final int TURN_MILLIS = 40;

  private final Workload workload;
  private final Pairing pairing;
  private ApplyCost run;
  private boolean isRehearsal = true;

  public NetworkContestant(Path folder, String pairing) throws IOException {
    this.pairing = Pairing.valueOf(pairing);
    workload = WorkloadFiles.read(folder);
    run = start(workload.trades().size() / 2);
  }

  private ApplyCost start(int trades) {
    ApplyCost funded = new ApplyCost(workload, workload.trades().subList(0, trades), pairing);
    var _ = funded.takeCosts();
    return funded;
  }

  @Override
  public boolean takeTurn() {
    if (!isRehearsal) {
      return timedTurn();
    }
    run.runFor(TURN_MILLIS);
    if (run.isOver()) {
      isRehearsal = false;
      run = start(workload.trades().size());
    }
    return true;
  }

  /** A frame of its own, by which a profiler's samples can be chosen. */
  private boolean timedTurn() {
    run.runFor(TURN_MILLIS);
    return !run.isOver();
  }

  @Override
  public Map<String, Double> micros() {
    return Cost.micros(run.takeCosts(), workload.trades().size());
  }

  @Override
  public Map<String, String> digests() {
    return Books.of(run.ledgers()).describe();
  }
}
