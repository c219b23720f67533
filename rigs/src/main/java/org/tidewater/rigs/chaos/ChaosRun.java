package org.tidewater.rigs.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.exercise.Exercise;
import org.tidewater.harness.exercise.JobGroup;
import org.tidewater.harness.history.HistoryEntry.Site;
import org.tidewater.harness.history.Recorder;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.config.Tuning;
import org.tidewater.rigs.proxy.Proxies;

/** One run from start to stop. It judges nothing: all that it learns goes into the history. */
record ChaosRun(
    Topology topology, Packing packing, RunFolder folder, long seed, Consumer<String> progress) {

  /** So small that a two-minute run compacts its logs and copies snapshots many times. */
  private static final Tuning CRAMPED =
      new Tuning(32 << 10, 256 << 10, 256, Tuning.DEFAULT.backlogRequests());

  void record(Duration length, int dealsPerSecond) throws IOException, InterruptedException {
    boolean cramped = seed % 4 != 0;
    Settings settings = Settings.DEFAULT.withTuning(cramped ? CRAMPED : Tuning.DEFAULT);
    try (Proxies proxies = new Proxies();
        Recorder recorder = new Recorder(folder.history(), seed, packing.replicas(), sites());
        LocalNetwork network =
            LocalNetwork.create(
                folder.network(), topology, packing, settings.withRouting(proxies))) {
      progress.accept(
          "Seed %d, %s logs: %s"
              .formatted(seed, cramped ? "short" : "default", network.plan().describe()));
      network.startAndAwait(progress);
      try (Exercise exercise =
          new Exercise(topology, network::profile, recorder, seed, dealsPerSecond)) {
        progress.accept("Funding");
        exercise.open();
        DiskCopies diskCopies = new DiskCopies(folder.diskCopies());
        FaultInjector injector =
            new FaultInjector(topology, network, proxies, diskCopies, recorder);
        for (LedgerName ledger : distantLedgers()) {
          progress.accept(ledger + " is far from its parents");
          injector.moveFarAway(ledger);
        }
        progress.accept(
            "Trading at " + dealsPerSecond + " deals a second for " + length.toSeconds() + " s");
        try (JobGroup faults = new JobGroup()) {
          FaultRunner faultRunner =
              new FaultRunner(topology, injector, exercise, recorder, progress);
          faults.start(() -> faultRunner.follow(FaultPlan.draw(seed, length)));
          exercise.trade(length);
          faults.finish();
        }
        progress.accept("Healed; draining");
        exercise.drain();
        progress.accept("Trying other ledgers' credentials, and searching files, logs and metrics");
        new AccessProbes(topology, network, recorder).knock();
        for (NodeProcess process : network.processes()) {
          injector.noteIfCrashed(process);
        }
        new LeakSearch(topology, network, exercise, diskCopies, recorder).run();
      }
    }
  }

  /** An institution, and a custodian or a bank. */
  private List<LedgerName> distantLedgers() {
    SplittableRandom random = new SplittableRandom(seed).split();
    return Stream.of(
            LedgerKind.INSTITUTION, random.nextBoolean() ? LedgerKind.CUSTODIAN : LedgerKind.BANK)
        .map(topology::names)
        .map(names -> names.get(random.nextInt(names.size())))
        .toList();
  }

  private List<Site> sites() {
    return topology.members().stream()
        .map(member ->
            new Site(
                member.name().value(),
                Objects.toString(member.securitiesParent(), null),
                Objects.toString(member.cashParent(), null)))
        .toList();
  }
}
