package org.tidewater.cli.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.config.Address;

/** Gives each operator a keeper of its own, apart from its replicas. */
public final class KeeperPlacement {
  /** The one keeper of a network that is all on this machine. */
  private static final String LOCAL = "local-keeper";

  private final Plan plan;

  private final Map<String, String> planned;
  private final Map<String, Integer> nextPort = new LinkedHashMap<>();
  private final Map<String, Integer> processes = new HashMap<>();
  private final List<String> besideReplicas = new ArrayList<>();

  /**
   * {@code planned} gives operators' keepers their machines. Any other goes where there are fewest
   * processes.
   */
  public KeeperPlacement(Plan plan, Map<String, String> planned, int firstPort) {
    this.plan = plan;
    this.planned = planned;
    plan.processes().forEach(process -> nextPort.put(process.machine(), firstPort));
    planned.values().forEach(machine -> nextPort.put(machine, firstPort));
    for (ProcessPlan process : plan.processes()) {
      processes.merge(process.machine(), 1, Integer::sum);
      for (LoopPlan loop : process.loops()) {
        int last = Math.max(loop.peer().port(), loop.api().port());
        nextPort.merge(process.machine(), last + 1, Math::max);
      }
    }
  }

  /** Writes one keeper for all of a local network's ledgers. */
  public static void placeLocally(NetworkFolder folder, Plan plan, Address address)
      throws IOException {
    folder.keeper(LOCAL).place(folder, plan.processes(), address, null);
  }

  /** The same with one for each operator, since one loop could not keep a packed network. */
  public static void placeEachLocally(NetworkFolder folder, Plan plan, Supplier<Address> addresses)
      throws IOException {
    for (List<ProcessPlan> group : plan.byOperator().values()) {
      folder
          .keeper(KeeperFolder.nameFor(group.getFirst().operator()))
          .place(folder, group, addresses.get(), null);
    }
  }

  /** Writes the keeper of each operator that has none. */
  public void placeAll(NetworkFolder folder, @Nullable String listenHost) throws IOException {
    place(folder, plan.byOperator().values(), listenHost);
  }

  /** The same for some of them. */
  public void place(
      NetworkFolder folder, Collection<List<ProcessPlan>> operators, @Nullable String listenHost)
      throws IOException {
    folder
        .keeperAddresses()
        .forEach(taken ->
            nextPort.computeIfPresent(taken.host(), (_, next) -> Math.max(next, taken.port() + 1)));
    for (List<ProcessPlan> group : operators) {
      if (!folder.isKept(group)) {
        String operator = group.getFirst().operator();
        folder
            .keeper(KeeperFolder.nameFor(operator))
            .place(folder, group, choose(group), listenHost);
      }
    }
  }

  private Address choose(List<ProcessPlan> group) {
    List<String> own = group.stream().map(ProcessPlan::machine).toList();
    String machine =
        planned.getOrDefault(
            group.getFirst().operator(),
            Collections.min(
                nextPort.keySet(),
                Comparator.<String, Boolean>comparing(own::contains)
                    // A process that has a machine to itself is a root's.
                    .thenComparing(each -> processes.getOrDefault(each, 0) == 1)
                    .thenComparingInt(each -> processes.getOrDefault(each, 0))));
    if (own.contains(machine)) {
      besideReplicas.add(group.getFirst().operator());
    }
    processes.merge(machine, 1, Integer::sum);
    return Address.parse(machine + ":" + (nextPort.merge(machine, 1, Integer::sum) - 1));
  }

  /** One for each keeper that had to go on a machine with one of its own replicas. */
  public List<String> warnings() {
    return besideReplicas.stream().map(KeeperPlacement::warningFor).toList();
  }

  public static String warningFor(String operator) {
    return "Warning: the keeper of %s shares a machine with one of its replicas, and would be lost with it. Give each keeper a machine apart, with 'tidewater replace --keeper'."
        .formatted(operator);
  }
}
