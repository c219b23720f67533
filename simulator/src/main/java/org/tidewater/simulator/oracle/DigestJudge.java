package org.tidewater.simulator.oracle;

import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Replicas that apply one log never report different digests. A restart or a copy could mend the
 * difference before the run's last comparison, so it is caught when it is logged.
 */
final class DigestJudge implements SimulatedMachine.Watcher {
  private boolean excused;

  void excuse() {
    excused = true;
  }

  @Override
  public void logged(SimulatedMachine machine, String line) {
    if (!excused && line.contains("running digest differs")) {
      throw Promise.SAVED_ON_A_MAJORITY.broken(machine + ": " + line);
    }
  }
}
