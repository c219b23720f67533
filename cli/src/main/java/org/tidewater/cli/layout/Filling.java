package org.tidewater.cli.layout;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What has been placed on one machine so far. Work is in {@link Traffic#leaderCores cores}. */
final class Filling {
  final Machine machine;

  /** How many operators have a replica both here and on each other machine. */
  final Map<Filling, Integer> shared = new HashMap<>();

  int nextPort;
  int processes;
  int leaders;
  int keepers;

  /** If every replica here led, as they do in one near site once the other is lost. */
  double work;

  /** The part of that work whose ledgers will lead here. */
  double ledWork;

  /** The operator that has the machine to itself. */
  @Nullable String owner;

  Filling(Machine machine, int firstPort) {
    this.machine = machine;
    nextPort = firstPort;
  }

  String site() {
    return machine.site();
  }

  boolean hasRoom() {
    return room() > 0;
  }

  int room() {
    return owner != null ? 0 : JvmOptions.mostProcesses(machine) - processes;
  }

  /** Each core's work, with so much more. */
  double loadWith(double more) {
    return (work + more) / machine.cores();
  }
}
