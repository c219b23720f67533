package org.tidewater.cli.membership;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.operator.Peers;
import org.tidewater.cli.layout.FormerKeepers;
import org.tidewater.cli.layout.KeeperFolder;
import org.tidewater.cli.layout.KeeperPlacement;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Plan;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.local.MachineProcesses;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;
import org.tidewater.server.config.CredentialList;
import org.tidewater.server.config.KeeperSettings;
import org.tidewater.server.config.KeptBy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater replace}. */
@Command(
    name = "replace",
    description =
        "Gives a replica's or a keeper's place to a new machine, and shuts the old one out for good.")
public final class ReplaceCommand extends OperatorCommand {
  @Option(names = "--replica", paramLabel = "N", description = "Counted from 0.")
  private int replica;

  @Option(
      names = "--keeper",
      description = "In place of --replica: gives the ledger a new keeper, or its first.")
  private boolean ofKeeper;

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
      require(ofKeeper != isGiven("--replica"), "give either --replica or --keeper");
      if (ofKeeper) {
        refuseIdle("with --keeper", "--others-hold-the-data");
        replaceKeeper();
      } else {
        replace(keyring);
      }
      return true;
    }
  }

  private void replace(Keyring keyring) throws IOException {
    ProcessPlan old = process(replica);
    consult(keyring, List.of(old));
    Succession succession = new Succession(folder(), keyring);
    Succession.Step step = succession.add(old, Placement.parse(host), listen);
    succession.check();
    checkOthers(old);
    checkCredentials(keyring, old, folder().node(old).resolve(step.config().credentials()));
    succession.carryOut(this::say);

    ProcessPlan successor = step.successor();
    // The successor carries the card too, so it is enough that it starts.
    var _ = publish(keyring, successor);
    say("Copy " + folder().node(successor) + " to " + successor.machine() + ", and run there:");
    say("  tidewater node --config FOLDER/" + NetworkFolder.CONFIG);
    say(
        "Clients reach it at "
            + successor.loops().getFirst().api()
            + "; clients/ has the new profile.");
  }

  /** The old keeper's files stay, and the ledger is uncovered until the new one is level. */
  private void replaceKeeper() throws IOException {
    List<ProcessPlan> own = processes();
    Plan plan = folder().readPlan();
    Address address = Placement.parse(host).first();
    KeptBy old = folder().keeperOf(own.getFirst());
    List<Address> keepers = new ArrayList<>(folder().keeperAddresses());
    Set<String> machines = new TreeSet<>(List.of(address.host()));
    boolean retires =
        old != null && folder().keeper(old.keeper()).keepsOnly(own.getFirst().operator());
    if (old != null && retires) {
      keepers.remove(old.address());
      machines.add(old.address().host());
    }
    require(!keepers.contains(address), address + " is another keeper's");
    keepers.add(address);
    Placement.checkApart(plan.processes(), keepers);

    if (old != null) {
      new FormerKeepers(folder(), own.getFirst().operator()).note(old);
    }
    KeeperFolder keeper = folder().unusedKeeper(own.getFirst().operator());
    keeper.place(folder(), own, address, listen);
    if (old != null && retires) {
      try (MachineProcesses here = MachineProcesses.ofKeeper(folder(), old.keeper())) {
        here.stop();
      }
      folder().keeper(old.keeper()).retire();
    }
    folder().updatePlansOf(machines, plan);
    if (own.stream().anyMatch(process -> process.machine().equals(address.host()))) {
      note(KeeperPlacement.warningFor(own.getFirst().operator()));
    }
    say("Copy " + keeper.path() + " to " + address.host() + ", and run there:");
    say("  tidewater keeper --config FOLDER/" + KeeperSettings.FILE);
    say("Then copy each replica's " + KeptBy.FILE + " to its machine, and restart them in turn.");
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
}
