package org.tidewater.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Done;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restart",
    description = {
      "Restarts a ledger's replicas in turn, while it goes on serving.",
      "Needs an operator's credential."
    })
public final class RestartCommand extends LedgerCommand {
  @Option(
      names = "--with",
      paramLabel = "COMMAND",
      description =
          "A shell command that has replica $$REPLICA, at $$HOST, restarted by its supervisor."
              + " A local network needs none.")
  private @Nullable String command;

  @Option(
      names = "--also",
      paramLabel = "FILE",
      description = "The profile of another ledger in the same processes, to keep it serving too.")
  private List<Path> others = new ArrayList<>();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "The longest wait for each step (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 300;

  @Override
  protected void checkOptions() {
    refuseIdle("here, since every replica is restarted", "--replica");
    if (command == null) {
      refuseIdle("without --with", "--also");
    }
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Polling polling = new Polling(Duration.ofSeconds(waitSeconds));
    if (command != null) {
      requireOperator(client);
      List<ClientProfile> profiles = new ArrayList<>(List.of(readProfile()));
      for (Path other : others) {
        profiles.add(ClientProfile.read(other));
      }
      restart(profiles, new ShellRestarter(command, polling), polling);
    } else {
      restartLocally(client, polling);
    }
    print(new Done(true), "every replica of " + client.ledger() + " has restarted and caught up");
    return true;
  }

  /** Says so before anything is stopped, if the credential is not enough. */
  private static void requireOperator(LedgerClient client) {
    client.operator().condition().join();
  }

  private void restartLocally(LedgerClient client, Polling polling) throws IOException {
    Path folder =
        localFolder().orElseThrow(() -> misuse("say how to restart a replica, with --with"));
    try (var _ = new NetworkFolder(folder).lock();
        LocalNetwork network = LocalNetwork.open(folder)) {
      requireOperator(client);
      List<NodeProcess> processes = network.processesOf(new LedgerName(client.ledger()));
      // One that answers and is not running here is on another machine, and must get no twin.
      if (processes.stream().allMatch(process -> process.pid().isEmpty())
          || processes.stream()
              .anyMatch(process -> process.pid().isEmpty() && answers(network, process))) {
        throw misuse("the processes are not this machine's; say how to restart one, with --with");
      }
      network.prepareToStart();
      network.detach();
      restart(
          processes.getFirst().ledgers().stream().map(network::profile).toList(),
          (replica, _) -> {
            processes.get(replica).kill();
            processes.get(replica).start();
          },
          polling);
    }
  }

  private static boolean answers(LocalNetwork network, NodeProcess process) {
    return network
        .survey()
        .ask(process.ledgers().getFirst(), process.plan().replica())
        .join()
        .isPresent();
  }

  private void restart(
      List<ClientProfile> profiles, RollingRestart.Restarter restarter, Polling polling)
      throws IOException {
    List<ReplicaGroup> groups =
        profiles.stream().map(profile -> new ReplicaGroup(profile, polling)).toList();
    try {
      new RollingRestart(groups, restarter, polling, this::note).run();
    } finally {
      groups.forEach(ReplicaGroup::close);
    }
  }
}
