package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.Polling;
import org.tidewater.cli.local.PortLease;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.KeptBy;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.upgrade.EarlierRelease;
import org.tidewater.server.upgrade.FirstKeys;
import org.tidewater.server.upgrade.Upgrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Brings running ledgers up to this release, one operator at a time, while they serve.",
      "If it is cut short, run it again.",
      "With --from, converts the stopped replicas of 0.3.0 or earlier instead."
    })
public final class UpgradeCommand extends Subcommand {
  @Option(
      names = "--ledger",
      paramLabel = "NAME",
      description = "Only this ledger, and those that share its processes.")
  private @Nullable String ledger;

  @Option(
      names = "--with",
      paramLabel = "COMMAND",
      description =
          "A shell command that runs 'tidewater stage' for $$PROCESS at $$HOST. A local network needs none.")
  private @Nullable String command;

  @Option(
      names = "--stage-only",
      description = "Stages and warms this release, and does not switch.")
  private boolean stageOnly;

  @Option(names = "--cancel", description = "Withdraws a staged release.")
  private boolean cancel;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "The longest wait for each step (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 300;

  @Option(
      names = "--from",
      paramLabel = "RELEASE",
      description = "The folder where the release that wrote the data is unpacked, or its jar.")
  private Path release = Path.of("");

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A local network's folder, or an operator's (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of(NetworkFolder.DEFAULT);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "With --from: a gathered node.json. Repeat it for every replica. With --dir too, a keeper is placed.")
  private List<Path> configs = new ArrayList<>();

  @Option(
      names = "--adopt",
      paramLabel = "LEDGER",
      description =
          "Your word that this ledger's data is its own, if that cannot be checked. Repeat it for others.")
  private List<String> adopted = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!isGiven("--from")) {
      refuseIdle("without --from", "--config", "--adopt");
      return upgradeLive() ? 0 : 1;
    }
    refuseIdle("with --from", "--ledger", "--with", "--stage-only", "--cancel", "--wait");

    if (configs.isEmpty()) {
      NetworkFolder folder = new NetworkFolder(directory);
      try (var _ = folder.lock()) {
        Plan plan = folder.readPlan();
        upgrade(folder.configFiles(plan));
        keepKeys(folder, plan);
        placeKeepers(folder, plan, plan.byOperator().values());
      }
    } else if (isGiven("--dir")) {
      upgradeGathered(new NetworkFolder(directory));
    } else {
      upgrade(configs);
      if (!Files.exists(configs.getFirst().resolveSibling(KeptBy.FILE))) {
        note(
            "Warning: no keeper was placed. Run this again with --dir, naming the operator's folder.");
      }
    }
    return 0;
  }

  private boolean upgradeLive() throws IOException {
    requireWithin("--wait", waitSeconds, 1, Integer.MAX_VALUE);
    if (cancel) {
      refuseIdle("with --cancel", "--stage-only", "--with");
    }
    NetworkFolder folder = new NetworkFolder(directory);
    Polling polling = new Polling(Duration.ofSeconds(waitSeconds));
    LiveUpgrade live =
        new LiveUpgrade(
            folder,
            command == null ? null : new ShellRestarter(command, polling),
            polling,
            this::note);
    List<ProcessPlan> missed = new ArrayList<>();
    int ledgers = 0;
    for (List<ProcessPlan> group : chosen(folder.readPlan())) {
      ledgers += group.getFirst().ledgers().size();
      if (cancel) {
        missed.addAll(live.cancel(group));
      } else {
        missed.addAll(live.upgrade(group, !stageOnly));
      }
    }
    if (!cancel && !stageOnly && command == null) {
      live.upgradeKeepers();
    }
    String which = ledgers == 1 ? "1 ledger" : ledgers + " ledgers";
    out()
        .println(
            cancel
                ? "nothing is staged for " + which + (missed.isEmpty() ? "" : ", where it answers")
                : "the rules %s %s %s"
                    .formatted(
                        RunningRules.RULES, stageOnly ? "are staged for" : "now serve", which));
    String fault = cancel ? " does not answer, and may have it staged" : " lacks this release";
    missed.forEach(process ->
        out().println(process.name() + fault + "; run this again when its machine is back"));
    out().flush();
    return missed.isEmpty();
  }

  private List<List<ProcessPlan>> chosen(Plan plan) throws IOException {
    LedgerName name = Fields.optional("--ledger", ledger, LedgerName::new);
    List<List<ProcessPlan>> groups =
        plan.byOperator().values().stream()
            .filter(group -> name == null || group.getFirst().ledgers().contains(name))
            .toList();
    if (groups.isEmpty()) {
      throw new IOException(
          "the network has no ledger " + name + "; 'tidewater status' lists them");
    }
    return groups;
  }

  /** Also puts their keys and a keeper in the operator's folder. */
  private void upgradeGathered(NetworkFolder folder) throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      Plan plan = folder.readPlan();
      Map<ProcessPlan, Path> gathered = new LinkedHashMap<>();
      for (Path config : configs) {
        HostId host = ConfigFiles.readNode(config).loops().getFirst().host();
        gathered.put(
            plan.processes().stream()
                .filter(process -> process.loops().getFirst().host().equals(host))
                .findFirst()
                .orElseThrow(() ->
                    new IOException(
                        folder.path()
                            + " has no process "
                            + host
                            + "; name its operator's folder")),
            config);
      }
      upgrade(configs);
      for (var each : gathered.entrySet()) {
        LedgerKeys keys = LedgerKeys.read(each.getValue().resolveSibling(LedgerKeys.FILE));
        keys.addTo(folder.ledgerKeysFile(each.getKey().operator()));
        keys.addTo(folder.node(each.getKey()).resolve(LedgerKeys.FILE));
      }
      placeKeepers(
          folder,
          plan,
          plan.byOperator().values().stream().filter(gathered.keySet()::containsAll).toList());
      Set<String> steps = new LinkedHashSet<>();
      for (var each : gathered.entrySet()) {
        KeptBy keeper = requireNonNull(folder.keeperOf(each.getKey()));
        FirstKeys.sendKeeper(each.getValue(), keeper);
        steps.add(
            "Copy %s to %s, and start it there."
                .formatted(folder.keeper(keeper.keeper()).path(), keeper.address().host()));
      }
      steps.forEach(this::note);
    }
  }

  private static void keepKeys(NetworkFolder folder, Plan plan) throws IOException {
    for (ProcessPlan process : plan.processes()) {
      LedgerKeys.read(folder.node(process).resolve(LedgerKeys.FILE))
          .addTo(folder.ledgerKeysFile(process.operator()));
    }
  }

  /** Earlier releases had none. */
  private void placeKeepers(
      NetworkFolder folder, Plan plan, Collection<List<ProcessPlan>> operators) throws IOException {
    if (operators.stream().allMatch(folder::isKept)) {
      return;
    }
    Set<String> machines = new LinkedHashSet<>();
    plan.processes().forEach(process -> machines.add(process.machine()));
    if (machines.equals(Set.of(Address.loopback(1).host()))) {
      try (PortLease ports = new PortLease()) {
        KeeperPlacement.placeLocally(folder, plan, ports.apartFrom(plan, 1).getFirst());
      }
    } else {
      KeeperPlacement keepers = new KeeperPlacement(plan, Map.of(), 0);
      keepers.place(folder, operators, null);
      keepers.warnings().forEach(this::note);
    }
    folder.updatePlansOf(machines, plan);
  }

  private void upgrade(List<Path> files) throws IOException, InterruptedException {
    Set<LedgerName> own =
        adopted.stream()
            .map(name -> Fields.required("--adopt", name, LedgerName::new))
            .collect(toSet());
    out()
        .println(
            Upgrade.run(files, new EarlierRelease(release, this::note), own)
                ? "upgraded the data of %d processes; the old data is beside it, as *%s, for you to delete once they serve"
                    .formatted(files.size(), Upgrade.KEPT)
                : "nothing to upgrade: no other release wrote this data");
    out().flush();
  }
}
