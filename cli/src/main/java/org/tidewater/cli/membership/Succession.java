package org.tidewater.cli.membership;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Certificates;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.NodeFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.pki.Authority;

/** Gives some of an operator's processes to new machines, in one edition of its card. */
final class Succession {
  /** A process, the one that takes its place, and that one's configuration. */
  record Step(ProcessPlan old, ProcessPlan successor, NodeConfig config) {}

  private final NetworkFolder folder;
  private final Keyring keyring;
  private final List<Step> steps = new ArrayList<>();
  private final List<ProcessPlan> all;

  /** Hold the folder's lock. Nothing changes before {@link #carryOut}. */
  Succession(NetworkFolder folder, Keyring keyring) throws IOException {
    this.folder = folder;
    this.keyring = keyring;
    all = new ArrayList<>(folder.readPlan().processes());
  }

  /**
   * The successor has a folder of its own, since the old process may still be reading the old one.
   *
   * @param placement or null, for the same addresses as before
   */
  Step add(ProcessPlan old, @Nullable Placement placement, @Nullable String listen)
      throws IOException {
    NodeConfig config = ConfigFiles.readNode(folder.node(old).resolve(NetworkFolder.CONFIG));
    List<LoopPlan> loops = new ArrayList<>();
    List<LoopConfig> configured = new ArrayList<>();
    for (LoopPlan loop : old.loops()) {
      LoopConfig before = config.loops().get(loops.size());
      LoopPlan moved =
          placement == null ? loop : placement.loop(loops.size(), loop.host(), loop.ledgers());
      loops.add(moved);
      configured.add(
          placement == null && listen == null
              ? before
              : Placement.configure(moved, listen, before.ledgers()));
    }
    String name = old.operator() + "-" + old.replica() + "." + (keyring.card().number() + 1);
    ProcessPlan successor = new ProcessPlan(name, old.operator(), old.replica(), loops);
    all.set(all.indexOf(old), successor);
    steps.add(new Step(old, successor, config.withLoops(configured)));
    return steps.getLast();
  }

  /** Throws if a successor would listen where something else does. */
  void check() throws IOException {
    Placement.checkApart(all, folder.keeperAddresses());
  }

  /** The plan changes last, so if this is cut short it can be done again. */
  void carryOut(Consumer<String> say) throws IOException {
    List<String> serials = new ArrayList<>();
    for (Step step : steps) {
      serials.add(Certificates.serial(keyring.current(step.old())));
      keyring.superseded(step.old()).forEach(earlier -> serials.add(Certificates.serial(earlier)));
    }
    keyring.move(steps.stream().map(Step::successor).toList(), serials, Instant.now());
    Set<String> machines = new TreeSet<>();
    for (Step step : steps) {
      stopIfHere(step.old(), say);
      // So that nothing starts there, or is restored there.
      keyring.hand(step.old());
      new NodeFolder(folder.node(step.old())).copyTo(folder.node(step.successor()), step.config());
      folder.giveReleases(step.successor());
      keyring.issue(step.successor(), Authority.PROCESS_LIFE);
      Sync.tree(folder.node(step.successor()));
      readdressProfiles(step.successor());
      machines.addAll(List.of(step.old().machine(), step.successor().machine()));
    }
    Plan plan = new Plan(Plan.VERSION, all);
    folder.updatePlansOf(machines, plan);
    WholeFile.save(folder.planFile(), ConfigFiles.toJson(plan));
  }

  /** Once it is out of the plan, {@code tidewater down} would not find it. */
  private void stopIfHere(ProcessPlan old, Consumer<String> say) throws IOException {
    try (LocalNetwork network = LocalNetwork.open(folder.path())) {
      for (NodeProcess process : network.processes()) {
        if (process.plan().equals(old) && process.pid().isPresent()) {
          process.kill();
          say.accept("Stopped " + old.name() + ", which was running on this machine.");
        }
      }
    }
  }

  private void readdressProfiles(ProcessPlan successor) throws IOException {
    for (LoopPlan loop : successor.loops()) {
      for (LedgerName ledger : loop.ledgers()) {
        ClientProfile profile = folder.readProfile(ledger);
        List<String> addresses = new ArrayList<>(profile.addresses());
        addresses.set(successor.replica(), loop.api().toString());
        profile.at(addresses).write(folder.profileFile(ledger));
      }
    }
  }
}
