package org.tidewater.cli.operate;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.MachineProcesses;
import org.tidewater.cli.local.Polling;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.upgrade.Releases;

/**
 * Upgrades running operators of one folder to this release, one after another.
 *
 * @param stager runs {@code tidewater stage} on a process's machine, or null if all are on this one
 */
record LiveUpgrade(
    NetworkFolder folder,
    @Nullable ShellRestarter stager,
    Polling polling,
    Consumer<String> progress) {
  private static final String RULES = RunningRules.RULES.toString();

  /** In a keeper's folder: names the release that an upgrade last started it from. */
  private static final String STARTED = "started";

  /** A ledger that has no leader for so long is down. */
  private static final Duration ELECTION = Duration.ofSeconds(20);

  /** Returns the processes at which the release could not be staged. */
  List<ProcessPlan> upgrade(List<ProcessPlan> processes, boolean switches) throws IOException {
    String operator = processes.getFirst().operator();
    try (GroupSwitch group = new GroupSwitch(folder, processes, RULES, polling)) {
      Map<ProcessPlan, UpgradeState> states = group.reach();
      List<ProcessPlan> old = new ArrayList<>(processes);
      old.removeIf(
          process -> states.containsKey(process) && states.get(process).rules().equals(RULES));
      List<ProcessPlan> missed = old.isEmpty() ? List.of() : stage(old, states);
      boolean begun = group.hasBegun(states);
      if (!begun) {
        progress.accept(operator + ": staged, and warming");
        group.awaitReady();
      }
      if (switches || begun) {
        Duration pause = group.carryOut();
        progress.accept(
            operator
                + (begun
                    ? ": serves under this release already"
                    : ": switched, and paused for at most %d ms".formatted(pause.toMillis())));
        finish(operator, group, missed);
      }
      return missed;
    }
  }

  private void finish(String operator, GroupSwitch group, List<ProcessPlan> missed)
      throws IOException {
    for (ProcessPlan silent : group.awaitRest()) {
      if (!missed.contains(silent)) {
        progress.accept(
            silent.name() + " does not answer, and will switch by itself when it is back");
      }
    }
    List<LedgerName> uncovered = group.awaitKeeper();
    if (uncovered.isEmpty()) {
      folder.releases().name(NetworkFolder.firstRulesOf(operator), RULES);
      // Nothing is staged any more, so no replica need start under the last release again.
      var _ = group.cancel();
    } else {
      progress.accept(
          "Warning: no keeper covers %s. Keep the last release until one does, and then run this again"
              .formatted(uncovered));
    }
  }

  private List<ProcessPlan> stage(
      List<ProcessPlan> processes, Map<ProcessPlan, UpgradeState> states) throws IOException {
    try (var _ = folder.lock()) {
      if (stager == null) {
        requireLocal(states.keySet());
      }
      var _ = folder.releases().add(RunningRules.place());
      for (UpgradeState state : states.values()) {
        if (!state.rules().equals(RULES)) {
          String operator = processes.getFirst().operator();
          folder.releases().name(NetworkFolder.firstRulesOf(operator), state.rules());
          folder.releases().name(NetworkFolder.earlierRulesOf(operator), state.rules());
        }
      }
      if (stager == null) {
        stageHere(processes);
        return List.of();
      }
    }
    List<ProcessPlan> missed = new ArrayList<>();
    for (ProcessPlan process : processes) {
      try {
        stager.run(
            process.replica(),
            process.loops().getFirst().api().toString(),
            Map.of("PROCESS", process.name()),
            "");
      } catch (IOException e) {
        if (states.containsKey(process)) {
          throw new IOException(
              "cannot stage at %s, which is running: %s".formatted(process.name(), e.getMessage()),
              e);
        }
        missed.add(process);
      }
    }
    return missed;
  }

  private void requireLocal(Set<ProcessPlan> answering) throws IOException {
    for (ProcessPlan process : answering) {
      if (!Files.isDirectory(
          folder
              .node(process)
              .resolve(
                  ConfigFiles.readNode(folder.node(process).resolve(NetworkFolder.CONFIG))
                      .dataDirectory()))) {
        throw new IOException(
            process.name()
                + " does not run from this folder; say how to stage a release there, with --with");
      }
    }
  }

  private void stageHere(List<ProcessPlan> processes) throws IOException {
    if (Files.exists(folder.keptJar())) {
      // Either release can then start any process, whether it has switched or not.
      String earlier = folder.releases().add(folder.keptJar());
      for (ProcessPlan process : folder.readPlan().processes()) {
        Releases.in(folder.node(process)).link(folder.releases(), earlier);
      }
    }
    for (ProcessPlan process : processes) {
      Releases its = Releases.in(folder.node(process));
      its.link(folder.releases(), RULES);
      its.name(Releases.NEXT, RULES);
    }
  }

  /** Withdraws the staged release, and throws if it is too late. Returns those that are silent. */
  List<ProcessPlan> cancel(List<ProcessPlan> processes) throws IOException {
    try (GroupSwitch group = new GroupSwitch(folder, processes, RULES, polling)) {
      boolean wasStaged =
          group.reach().values().stream()
              .anyMatch(state -> state.stage() != UpgradeState.Stage.NONE);
      String operator = processes.getFirst().operator();
      Map<ProcessPlan, UpgradeState> answers = group.cancel();
      Collection<UpgradeState> after = answers.values();
      if (after.stream().anyMatch(state -> state.stage() == UpgradeState.Stage.SWITCHING)
          || after.stream().map(UpgradeState::rules).distinct().count() > 1) {
        throw new IOException(
            operator + " has logged its switch, and cannot go back; finish the upgrade");
      }
      boolean isThis = after.stream().anyMatch(group::isUnderWayAt);
      progress.accept(
          "%s: %s, and it serves under %s release"
              .formatted(
                  operator,
                  wasStaged ? "withdrawn" : "nothing was staged",
                  isThis ? "this" : "another"));
      return processes.stream().filter(process -> !answers.containsKey(process)).toList();
    }
  }

  /** Restarts, from this release, each keeper here whose operators have all been upgraded. */
  void upgradeKeepers() throws IOException {
    try (var _ = folder.lock();
        LocalNetwork network = LocalNetwork.open(folder.path())) {
      network.detach();
      for (KeeperProcess keeper : network.keepers()) {
        if (keeper.hasRunHere()
            && isDue(keeper)
            && !Releases.in(keeper.home()).named(STARTED).equals(Optional.of(RULES))) {
          restart(keeper, network);
        }
      }
    }
  }

  /** A ledger whose keeper restarts needs its referee, and serves nobody while that is down. */
  private void restart(KeeperProcess keeper, LocalNetwork network) throws IOException {
    List<LedgerName> down =
        new Polling(Collections.min(List.of(ELECTION, polling.limit())))
            .poll(() -> withoutLeader(network), List::isEmpty);
    if (!down.isEmpty() && keeper.state() == LocalProcess.State.RUNNING) {
      progress.accept(
          "%s: not restarted from this release, since %s is down; run this again when it is back"
              .formatted(keeper, down.getFirst()));
      return;
    }
    keeper.stop();
    keeper.start();
    polling.await(() ->
        MachineProcesses.isListening(keeper.lastAddress())
            ? Optional.empty()
            : Optional.of(keeper + " is not back; see " + keeper.log()));
    network.awaitCovered(keeper.ledgers());
    Releases.in(keeper.home()).name(STARTED, RULES);
    progress.accept(keeper + ": restarted from this release, and covers again");
  }

  private static List<LedgerName> withoutLeader(LocalNetwork network) {
    return network.survey().ask(network.profiles().keySet()).entrySet().stream()
        .filter(group -> group.getValue().leader().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isDue(KeeperProcess keeper) throws IOException {
    for (String operator : folder.keeper(keeper.name()).settings().operators().keySet()) {
      if (!folder
          .releases()
          .named(NetworkFolder.firstRulesOf(operator))
          .equals(Optional.of(RULES))) {
        return false;
      }
    }
    return folder.releases().has(RULES);
  }
}
