package org.tidewater.cli.layout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Address;

/** Which ledgers share an operator, and so a process, and which of those share a loop. */
public record Packing(List<Operator> operators, int replicas) {
  /** With fewer loops than this, two that held only a root would starve the rest. */
  private static final int LOOPS_FOR_LONE_ROOTS = 5;

  /** Each process compiles the same code again, but a kill of a larger one takes down more. */
  private static final int LOOPS_A_PROCESS = 16;

  /** What a loop of followers takes of a core, beside a loop of leaders that has a whole one. */
  private static final double FOLLOWER_CORES = 0.57;

  /**
   * Packets grow with the square of the loops, so past this many, followers get whole cores too.
   */
  private static final int MOST_CROWDED_LOOPS = 24;

  /** An operator runs one process for each replica, and each has these loops. */
  public record Operator(String name, List<List<LedgerName>> loops) {
    String process(int replica) {
      return name + "-" + replica;
    }

    HostId host(int replica, int loop) {
      return new HostId(loops.size() == 1 ? process(replica) : process(replica) + "." + loop);
    }
  }

  /** Gives out addresses, two for each loop. */
  public interface Ports {
    Address next(Operator operator, int replica);
  }

  public Packing {
    operators = List.copyOf(operators);
    if (replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("a ledger has 3 or 5 replicas, not " + replicas);
    }
  }

  /** As in a real network: each ledger is an operator, and each replica a process. */
  public static Packing unpacked(Topology topology, int replicas) {
    return new Packing(
        topology.names().stream()
            .map(ledger -> new Operator(ledger.value(), List.of(List.of(ledger))))
            .toList(),
        replicas);
  }

  /** As many loops as keep the cores busy, with the work spread evenly over them. */
  public static Packing toFit(Topology topology, int replicas, int cores, Traffic traffic) {
    List<LedgerName> rest = new ArrayList<>(topology.names());
    double coresEach = 1 + FOLLOWER_CORES * (replicas - 1);
    double crowded = Math.min(cores / coresEach, MOST_CROWDED_LOOPS);
    int loops =
        Math.clamp(Math.round(Math.max(crowded, (double) cores / replicas)), 1, rest.size());
    List<Operator> operators = new ArrayList<>();
    if (loops >= LOOPS_FOR_LONE_ROOTS) {
      List<LedgerName> roots = List.of(topology.root(Tree.SECURITIES), topology.root(Tree.CASH));
      operators.add(new Operator("rig-roots", roots.stream().map(List::of).toList()));
      rest.removeAll(roots);
      loops -= roots.size();
    }
    List<List<LedgerName>> shares =
        inTiers(topology, rest, loops, traffic, ledger -> traffic.weightOnALoop(ledger, cores));
    int count = Math.ceilDiv(loops, LOOPS_A_PROCESS);
    for (int i = 0; i < count; i++) {
      List<List<LedgerName>> own = shares.subList(i * loops / count, (i + 1) * loops / count);
      operators.add(new Operator("rig" + (i + 1), own));
    }
    return new Packing(operators, replicas);
  }

  /** The same, with that ledger as an operator of its own. */
  public Packing withOwnProcesses(LedgerName ledger) {
    List<Operator> all = new ArrayList<>();
    for (Operator operator : operators) {
      List<List<LedgerName>> loops =
          operator.loops().stream()
              .map(loop -> loop.stream().filter(other -> !other.equals(ledger)).toList())
              .filter(loop -> !loop.isEmpty())
              .toList();
      if (!loops.isEmpty()) {
        all.add(new Operator(operator.name(), loops));
      }
    }
    all.add(new Operator(ledger.value(), List.of(List.of(ledger))));
    return new Packing(all, replicas);
  }

  public int portsNeeded() {
    return 2 * replicas * operators.stream().mapToInt(operator -> operator.loops().size()).sum();
  }

  /** The replica that will lead an operator's first loop, until it fails or hands over. */
  int firstLeader(Operator operator) {
    return ReplicaConfig.preferredLeader(operator.host(0, 0), replicas);
  }

  public Plan plan(Ports ports) {
    List<ProcessPlan> processes = new ArrayList<>();
    for (Operator operator : operators) {

      for (int replica = 0; replica < replicas; replica++) {
        List<LoopPlan> loops = new ArrayList<>();
        for (List<LedgerName> ledgers : operator.loops()) {
          HostId host = operator.host(replica, loops.size());
          Address peer = ports.next(operator, replica);
          loops.add(new LoopPlan(host, peer, ports.next(operator, replica), ledgers));
        }
        processes.add(new ProcessPlan(operator.process(replica), operator.name(), replica, loops));
      }
    }
    return new Plan(Plan.VERSION, processes);
  }

  /**
   * A loop's turn grows with the ledgers that it visits. Most of a trade's commits are at the few
   * ledgers above the institutions, so those get loops of their own, which turn faster.
   */
  private static List<List<LedgerName>> inTiers(
      Topology topology,
      List<LedgerName> ledgers,
      int loops,
      Traffic traffic,
      ToDoubleFunction<LedgerName> weight) {
    List<LedgerName> lower = new ArrayList<>(topology.names(LedgerKind.INSTITUTION));
    lower.removeIf(traffic::hasChildren); // They keep a hub's beat.
    List<LedgerName> upper = new ArrayList<>(ledgers);
    upper.removeAll(Set.copyOf(lower));
    int fewest = Math.max(1, loops - lower.size());
    int most = Math.min(loops - 1, upper.size());
    if (fewest > most) {
      return balance(ledgers, loops, weight);
    }
    double share =
        upper.stream().mapToDouble(weight).sum() / ledgers.stream().mapToDouble(weight).sum();
    int upperLoops = Math.clamp(Math.round(loops * share), fewest, most);
    List<List<LedgerName>> shares = balance(upper, upperLoops, weight);
    shares.addAll(balance(lower, loops - upperLoops, weight));
    return shares;
  }

  /** Heaviest first, each to the loop that has least so far. */
  private static List<List<LedgerName>> balance(
      List<LedgerName> ledgers, int loops, ToDoubleFunction<LedgerName> weight) {
    List<List<LedgerName>> shares = new ArrayList<>();
    List<Double> work = new ArrayList<>(Collections.nCopies(loops, 0.0));
    work.forEach(_ -> shares.add(new ArrayList<>()));
    ledgers.sort(Comparator.comparingDouble(weight).reversed());
    for (LedgerName ledger : ledgers) {
      int lightest = work.indexOf(Collections.min(work));
      shares.get(lightest).add(ledger);
      work.set(lightest, work.get(lightest) + weight.applyAsDouble(ledger));
    }
    // Only a loop that is shared shortens its beat when there is room, so each gets a small ledger.
    for (List<LedgerName> share : shares) {
      List<LedgerName> longest = Collections.max(shares, Comparator.comparingInt(List::size));
      if (share.size() == 1 && longest.size() > 2) {
        share.add(longest.removeLast());
      }
    }
    return shares;
  }
}
