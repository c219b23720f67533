package org.tidewater.cli.network;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.tidewater.api.json.Cover;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.text.Remedies;
import org.tidewater.cli.local.GroupStatus;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.protocol.value.LedgerName;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tidewater status}. */
@Command(
    name = "status",
    description = "Shows each ledger's replicas. Exits 0 if every ledger can serve.")
public final class StatusCommand implements Callable<Integer> {
  @Mixin FolderOption folder = new FolderOption();

  @Override
  public Integer call() throws IOException {
    try (LocalNetwork network = LocalNetwork.open(folder.path)) {
      Map<LedgerName, GroupStatus> groups =
          network.survey().askPatiently(network.profiles().keySet());
      long silent =
          groups.entrySet().stream()
              .mapToLong(entry -> silent(network.processesOf(entry.getKey()), entry.getValue()))
              .sum();
      if (silent == 0 && groups.values().stream().allMatch(group -> group.answers().isEmpty())) {
        System.out.println(
            "No replica answers. Start them with 'tidewater up" + folder.asArgument() + "'.");
        return 1;
      }
      int width = groups.keySet().stream().mapToInt(name -> name.value().length()).max().orElse(0);
      groups.forEach((ledger, group) -> {
        String name = ledger + " ".repeat(width - ledger.value().length());
        String replicas = replicas(network.processesOf(ledger), group);
        System.out.println(name + "  " + replicas + work(group));
        remedies(group).forEach(remedy -> System.out.println("  " + remedy));
      });
      for (KeeperProcess keeper : network.keepers()) {
        if (keeper.hasRunHere()) {
          System.out.println(
              keeper
                  + "  "
                  + keeper.pid().map(id -> "running (pid " + id + ")").orElse("NOT RUNNING"));
        }
      }
      long serving = groups.values().stream().filter(StatusCommand::serves).count();
      long caughtUp = groups.values().stream().mapToLong(GroupStatus::caughtUp).sum();
      long replicas = groups.values().stream().mapToLong(GroupStatus::replicas).sum();
      if (silent > 0) {
        System.out.printf(
            "Replicas that are running but did not answer in time: %d. They may be paused or only busy, and count as failed below.%n",
            silent);
      }
      System.out.printf(
          "%d of %d ledgers are serving, and %d of %d replicas have caught up.%n",
          serving, groups.size(), caughtUp, replicas);
      return serving == groups.size() ? 0 : 1;
    }
  }

  private static List<String> remedies(GroupStatus group) {
    return group.answers().stream()
        .filter(one -> group.leader().isEmpty() && one.role() == LedgerStatus.Phase.PROBING)
        .flatMap(one -> one.whyLeaderless().stream())
        .toList();
  }

  private static long silent(List<NodeProcess> processes, GroupStatus group) {
    return IntStream.range(0, group.replicas())
        .filter(replica -> processes.get(replica).pid().isPresent())
        .filter(replica -> group.answers().stream().noneMatch(one -> one.replica() == replica))
        .count();
  }

  private static boolean serves(GroupStatus group) {
    return group.isServing()
        && group.leader().filter(LedgerStatus::frozen).isEmpty()
        && group.cover().filter(cover -> cover.state() == Cover.State.HALTED).isEmpty();
  }

  private static String replicas(List<NodeProcess> processes, GroupStatus group) {
    return IntStream.range(0, group.replicas())
        .mapToObj(replica -> {
          String role =
              group.answers().stream()
                  .filter(answer -> answer.replica() == replica)
                  .map(answer -> answer.role().name().toLowerCase(Locale.ROOT))
                  .findAny()
                  .orElse("no answer");
          String pid = processes.get(replica).pid().map(id -> " (pid " + id + ")").orElse("");
          return "%-24s".formatted(role + pid);
        })
        .collect(joining(" "));
  }

  private static String work(GroupStatus group) {
    return group
        .leader()
        .map(StatusCommand::work)
        .orElse(
            (group.answers().size() < group.replicas() ? "NO LEADER ANSWERS" : "NO LEADER")
                + group
                    .cover()
                    .filter(cover -> !cover.letsServe())
                    .map(cover -> ", " + cover.describe())
                    .orElse(""));
  }

  private static String work(LedgerStatus leader) {
    List<String> notes = new ArrayList<>();
    notes.add(leader.work().openInstructions() + " open");
    notes.add(leader.work().locks() + " locks");
    if (leader.work().overdueLocks() > 0) {
      notes.add(leader.work().overdueLocks() + " OVERDUE");
    }
    leader.stalledLinks().forEach(neighbour -> notes.add("link to " + neighbour + " STALLED"));
    if (leader.keeper() != null) {
      notes.add(leader.keeper().describe());
    }
    leader.alarms().keySet().forEach(alarm -> notes.add("ALARM " + Remedies.explain(alarm)));
    return String.join(", ", notes);
  }
}
