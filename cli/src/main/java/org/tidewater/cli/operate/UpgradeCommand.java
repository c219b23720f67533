package org.tidewater.cli.operate;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.PortLease;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.LedgerKeys;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.upgrade.EarlierRelease;
import org.tidewater.server.upgrade.Upgrade;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Brings stopped replicas that an earlier release wrote up to this one.",
      "That release replays their logs. The old data is kept, unchanged, beside the new.",
      "If the folders are copies, send each machine only its data/*.upgrade-* files."
    })
public final class UpgradeCommand extends Subcommand {
  @Option(
      names = "--from",
      paramLabel = "RELEASE",
      required = true,
      description = "The folder where the release that wrote the data is unpacked, or its jar.")
  private Path release = Path.of("");

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A local network's folder (default: ${DEFAULT-VALUE}).")
  private Path directory = Path.of(NetworkFolder.DEFAULT);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "In place of --dir: a node.json. Repeat it for every replica of its ledgers.")
  private List<Path> configs = new ArrayList<>();

  @Option(
      names = "--adopt",
      paramLabel = "LEDGER",
      description =
          "Your word that this ledger's data is its own, if that cannot be checked. Repeat it for others.")
  private List<String> adopted = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    require(configs.isEmpty() || !isGiven("--dir"), "give either --dir or --config");
    if (configs.isEmpty()) {
      NetworkFolder folder = new NetworkFolder(directory);
      try (var _ = folder.lock()) {
        Plan plan = folder.readPlan();
        upgrade(folder.configFiles(plan));
        keepKeys(folder, plan);
        placeKeepers(folder, plan);
      }
    } else {
      upgrade(configs);
    }
    return 0;
  }

  private static void keepKeys(NetworkFolder folder, Plan plan) throws IOException {
    for (ProcessPlan process : plan.processes()) {
      LedgerKeys.read(folder.node(process).resolve(LedgerKeys.FILE))
          .addTo(folder.ledgerKeysFile(process.operator()));
    }
  }

  /** Earlier releases had none. */
  private void placeKeepers(NetworkFolder folder, Plan plan) throws IOException {
    if (folder.isKept(plan.processes())) {
      return;
    }
    SequencedMap<String, String> sites = new LinkedHashMap<>();
    plan.processes().forEach(process -> sites.put(process.machine(), ""));
    if (sites.keySet().equals(Set.of(Address.loopback(1).host()))) {
      try (PortLease ports = new PortLease()) {
        KeeperPlacement.placeLocally(folder, plan, ports.apartFrom(plan, 1).getFirst());
      }
    } else {
      KeeperPlacement keepers = new KeeperPlacement(plan, sites, 0);
      keepers.placeAll(folder, null);
      keepers.warning().ifPresent(this::note);
    }
    folder.updatePlansOf(sites.keySet(), plan);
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
