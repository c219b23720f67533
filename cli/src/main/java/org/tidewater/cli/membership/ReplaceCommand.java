package org.tidewater.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.disk.Sync;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.Peers;
import org.tidewater.cli.layout.LoopPlan;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.NodeFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.ConfigFiles;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.LoopConfig;
import org.tidewater.server.config.NodeConfig;
import org.tidewater.server.pki.Authority;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater replace}. */
@Command(
    name = "replace",
    description = "Gives a replica's place to a new machine, and shuts the old one out for good.")
public final class ReplaceCommand extends OperatorCommand {
  @Option(names = "--replica", required = true, paramLabel = "N", description = "Counted from 0.")
  private int replica;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST[:PORT]",
      description = "The new machine. It takes PORT (default: 7400) and the next one.")
  private String host = "";

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "The address that the process listens on (default: its machine's name).")
  private @Nullable String listen;

  @Option(
      names = "--others-hold-the-data",
      description = "Your word that a majority's disks are intact, although they do not answer.")
  private boolean forced;

  @Override
  boolean run(Keyring keyring) throws IOException {
    // The plan holds every operator's processes, so one operator's lock does not protect it.
    try (var _ = folder().lock()) {
      replace(keyring);
      return true;
    }
  }

  private void replace(Keyring keyring) throws IOException {
    ProcessPlan old = process(replica);
    consult(keyring, List.of(old));
    ProcessPlan successor = successorOf(old, keyring.card().number() + 1);
    List<ProcessPlan> all = new ArrayList<>(folder().readPlan().processes());
    all.set(all.indexOf(old), successor);
    Placement.checkApart(all);
    NodeConfig config = configure(old, successor);
    checkOthers(old);
    checkCredentials(keyring, old, folder().node(old).resolve(config.credentials()));

    List<String> serials = new ArrayList<>(List.of(Certificates.serial(keyring.current(old))));
    keyring.superseded(old).forEach(earlier -> serials.add(Certificates.serial(earlier)));
    keyring.move(successor, serials);
    stopIfHere(old);
    // So that nothing starts there, or is restored there.
    keyring.hand(old);
    new NodeFolder(folder().node(old)).copyTo(folder().node(successor), config);
    keyring.issue(successor, Authority.PROCESS_LIFE);
    Sync.tree(folder().node(successor));
    readdressProfiles(successor);
    Plan plan = new Plan(Plan.VERSION, all);
    folder().movePlan(plan, old.machine(), successor.machine());
    WholeFile.save(folder().planFile(), ConfigFiles.toJson(plan));

    // The successor carries the card too, so it is enough that it starts.
    var _ = publish(keyring, successor);
    say("Copy " + folder().node(successor) + " to " + successor.machine() + ", and run there:");
    say("  tidewater node --config FOLDER/" + NetworkFolder.CONFIG);
    say(
        "Clients reach it at "
            + successor.loops().getFirst().api()
            + "; clients/ has the new profile.");
  }

  /** It has a folder of its own, since the old process may still be reading the old one. */
  private ProcessPlan successorOf(ProcessPlan old, int edition) {
    Placement placement = Placement.parse(host);
    List<LoopPlan> loops = new ArrayList<>();
    old.loops()
        .forEach(loop -> loops.add(placement.loop(loops.size(), loop.host(), loop.ledgers())));
    String name = old.operator() + "-" + old.replica() + "." + edition;
    return new ProcessPlan(name, old.operator(), old.replica(), loops);
  }

  private NodeConfig configure(ProcessPlan old, ProcessPlan successor) throws IOException {
    NodeConfig config = ConfigFiles.readNode(folder().node(old).resolve(NetworkFolder.CONFIG));
    List<LoopConfig> loops = new ArrayList<>();
    for (LoopPlan loop : successor.loops()) {
      loops.add(Placement.configure(loop, listen, config.loops().get(loops.size()).ledgers()));
    }
    return config.withLoops(loops);
  }

  /** The old disk is never heard again, so every write must be on the disks that remain. */
  private void checkOthers(ProcessPlan old) throws IOException {
    List<ProcessPlan> own = processes();
    int whole = 0;
    for (ProcessPlan other : own) {
      whole += !other.equals(old) && isCaughtUp(other) ? 1 : 0;
    }
    if (whole <= own.size() / 2 && !forced) {
      throw misuse(
          "only %d of the other replicas answer and have caught up, and it takes %d. If their disks"
                  .formatted(whole, own.size() / 2 + 1)
              + " are not intact, replacing this one can lose settled trades."
              + " If they are, add --others-hold-the-data");
    }
  }

  /** Tokens are changed on the machines, so the copy here may hold one that was withdrawn. */
  private void checkCredentials(Keyring keyring, ProcessPlan old, Path file) throws IOException {
    CredentialList here = CredentialList.read(file);
    for (LedgerName ledger : old.ledgers()) {
      Set<String> running = new HashSet<>();
      for (ProcessPlan other : processes()) {
        if (!other.equals(old) && other.ledgers().contains(ledger) && !keyring.isShutOut(other)) {
          peers(other, ledger).map(Peers::credentialsSha256).ifPresent(running::add);
        }
      }
      // If they are silent, or are half-way through a change, the profile shows which token counts.
      boolean current =
          (running.isEmpty() || running.contains(here.digestFor(ledger)))
              && (running.size() == 1 || here.admits(ledger, folder().readProfile(ledger).token()));
      if (!current) {
        throw new IOException(
            "the successor would start with %s, which is not what the replicas of %s use now; nothing was changed. Copy their credentials file over it, and run this again"
                .formatted(file, ledger));
      }
    }
  }

  /** Once it is out of the plan, {@code tidewater down} would not find it. */
  private void stopIfHere(ProcessPlan old) throws IOException {
    try (LocalNetwork network = LocalNetwork.open(folder().path())) {
      for (NodeProcess process : network.processes()) {
        if (process.plan().equals(old) && process.pid().isPresent()) {
          process.kill();
          say("Stopped " + old.name() + ", which was running on this machine.");
        }
      }
    }
  }

  private void readdressProfiles(ProcessPlan successor) throws IOException {
    for (LoopPlan loop : successor.loops()) {
      for (LedgerName ledger : loop.ledgers()) {
        ClientProfile profile = folder().readProfile(ledger);
        List<String> addresses = new ArrayList<>(profile.addresses());
        addresses.set(replica, loop.api().toString());
        new ClientProfile(profile.ledger(), addresses, profile.caFile(), profile.token())
            .write(folder().profileFile(ledger));
      }
    }
  }
}
