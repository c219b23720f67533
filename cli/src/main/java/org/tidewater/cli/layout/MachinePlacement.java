package org.tidewater.cli.layout;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.config.Address;

/**
 * Spreads a network's replicas and keepers over machines, so that each core has about as much to do
 * at the worst moment: when one near site is lost, and the other leads everything. See
 * journal/placement.md.
 */
public final class MachinePlacement {
  /** A replica that would be this much of a usual machine's work gets a machine to itself. */
  private static final double LARGE_SHARE = 0.6;

  private final Packing packing;
  private final Traffic traffic;
  private final List<Filling> fillings;
  private final long sites;
  private final List<String> nearSites;
  private final Map<String, String> siteOfOperator = new HashMap<>();
  private final Map<String, List<Integer>> leaders = new HashMap<>();
  private final Map<String, String> keepers = new HashMap<>();

  /** Each machine's ports will count up from {@code firstPort}. */
  public MachinePlacement(Packing packing, Traffic traffic, List<Machine> machines, int firstPort) {
    long names =
        machines.stream().map(each -> each.name().toLowerCase(Locale.ROOT)).distinct().count();
    if (names != machines.size() || names < packing.replicas()) {
      throw new IllegalArgumentException(
          "list at least " + packing.replicas() + " hosts, one for each replica, and none twice");
    }
    List<Machine> nowhere = machines.stream().filter(each -> each.site().isEmpty()).toList();
    if (!nowhere.isEmpty() && nowhere.size() < machines.size()) {
      throw new IllegalArgumentException(
          nowhere.getFirst().name() + " has no site; give one for every host, or for none");
    }
    this.packing = packing;
    this.traffic = traffic;
    sites = machines.stream().map(Machine::site).distinct().count();
    nearSites = Machine.nearSites(machines.stream().map(Machine::site));
    fillings = machines.stream().map(machine -> new Filling(machine, firstPort)).toList();
  }

  /**
   * Gives each ledger one site, and none of its neighbours the same, as if each operator had a data
   * centre of its own. Three sites are enough, since a ledger has at most two parents.
   */
  public void keepNeighboursApart(Topology topology) {
    Map<String, List<Filling>> bySite =
        fillings.stream().collect(groupingBy(each -> each.site(), TreeMap::new, toList()));
    if (sites < 3 || packing.operators().size() != topology.members().size()) {
      throw new IllegalArgumentException(
          "keeping neighbours apart needs three sites or more, and no packing");
    }
    Map<String, Double> workByCore = new HashMap<>();
    List<LedgerName> parentsFirst = new ArrayList<>(topology.names());
    parentsFirst.sort(
        comparingInt(
            name -> topology.depth(name, Tree.SECURITIES) + topology.depth(name, Tree.CASH)));
    for (LedgerName ledger : parentsFirst) {
      List<String> open = new ArrayList<>(bySite.keySet());
      for (Tree tree : Tree.values()) {
        LedgerName above =
            topology.member(ledger).kind().isRoot()
                ? topology.root(tree)
                : topology.member(ledger).parent(tree);
        open.remove(above == null ? null : siteOfOperator.get(above.value()));
      }
      String site =
          open.stream().min(comparingDouble(s -> workByCore.getOrDefault(s, 0.0))).orElseThrow();
      int cores = cores(requireNonNull(bySite.get(site)));
      workByCore.merge(site, traffic.leaderCores(List.of(ledger)) / cores, Double::sum);
      siteOfOperator.put(ledger.value(), site);
    }
  }

  /**
   * The busiest operators choose first, so they get the largest machines. An operator's replicas go
   * on different machines, in as many sites as it may use.
   */
  public Plan place() {
    List<Packing.Operator> operators = new ArrayList<>(packing.operators());
    operators.sort(comparing(this::hasRoot).thenComparingDouble(this::work).reversed());
    double largeWork =
        LARGE_SHARE
            * packing.replicas()
            * operators.stream().mapToDouble(this::work).sum()
            / fillings.size();
    Map<String, List<Filling>> chosen = new HashMap<>();
    for (Packing.Operator operator : operators) {
      List<Filling> own = new ArrayList<>();
      int later = operators.size() - chosen.size() - 1;
      while (own.size() < packing.replicas()) {
        own.add(choose(operator, own, later));
      }
      chooseLeader(operator, own);
      chosen.put(operator.name(), own);
      if (hasRoot(operator) || work(operator) >= largeWork) {
        reserve(operator, own, later);
      } else {
        // Not before all that may have machines to themselves have taken theirs.
        placeKeepers(operators, chosen);
      }
    }
    placeKeepers(operators, chosen);
    return packing.plan((operator, replica) -> {
      Filling filling = requireNonNull(chosen.get(operator.name())).get(replica);
      return Address.parse(filling.machine.name() + ":" + filling.nextPort++);
    });
  }

  /**
   * Orders an operator's machines so that the right one leads first. Most of a trade's hops are
   * between ledgers that have children, so those lead in one site, and the hops stay inside it.
   * Otherwise leaders, which take about three times a follower's CPU, are spread evenly over the
   * near sites.
   */
  private void chooseLeader(Packing.Operator operator, List<Filling> own) {
    List<String> sitesToLeadIn = relays(operator) ? nearSites.subList(0, 1) : nearSites;
    Filling leader =
        Collections.min(
            own,
            comparing((Filling each) -> !sitesToLeadIn.contains(each.site()))
                .thenComparing(each -> !nearSites.contains(each.site()))
                .thenComparingDouble(each -> each.ledWork / each.machine.cores()));
    leader.ledWork += work(operator);
    leader.leaders++;
    Collections.swap(own, own.indexOf(leader), packing.firstLeader(operator));
    if (inSameSite(leader, own) < own.size()) {
      leaders.put(operator.name(), succession(leader, own));
    }
  }

  private List<Integer> succession(Filling leader, List<Filling> own) {
    return own.stream()
        .filter(each -> each.equals(leader) || nearSites.contains(each.site()))
        .sorted(
            comparing((Filling each) -> !each.equals(leader))
                .thenComparing(each -> !each.site().equals(leader.site())))
        .map(own::indexOf)
        .toList();
  }

  /**
   * For each operator that has been placed in several sites, the replicas that should lead: its
   * first leader, and then the others in the near sites.
   */
  public Map<String, List<Integer>> leaders() {
    return Map.copyOf(leaders);
  }

  /** For each operator that has been placed, the machine of its keeper. */
  public Map<String, String> keepers() {
    return Map.copyOf(keepers);
  }

  /** What has been placed in each site, as lines for a user. */
  public List<String> describe() {
    return PlacementSummary.of(fillings);
  }

  private void placeKeepers(List<Packing.Operator> inOrder, Map<String, List<Filling>> chosen) {
    for (Packing.Operator operator : inOrder.subList(keepers.size(), chosen.size())) {
      placeKeeper(operator, requireNonNull(chosen.get(operator.name())));
    }
  }

  /**
   * A ledger whose keeper is lost takes many more entries, and sends all its history again when the
   * keeper returns. So the busiest leaves keep theirs in the distant site, which outlasts either
   * near one, and pay its round trip three times in a trade. A relay would pay it far more often.
   */
  private void placeKeeper(Packing.Operator operator, List<Filling> own) {
    double work = operator.loops().stream().mapToDouble(traffic::keeperCores).sum();
    String leadersSite = own.get(packing.firstLeader(operator)).site();
    boolean wantsNear = relays(operator);
    Map<String, Integer> bySite =
        fillings.stream().collect(groupingBy(Filling::site, summingInt(each -> each.keepers)));
    int mostInASite = packing.operators().size() / 2;
    Filling best =
        Collections.min(
            fillings,
            Comparator.<Filling, Boolean>comparing(own::contains)
                .thenComparing(each -> each.owner != null)
                .thenComparing(
                    each -> sites >= 3 && bySite.getOrDefault(each.site(), 0) >= mostInASite)
                .thenComparingLong(each -> inSameSite(each, own))
                .thenComparing(each -> nearSites.contains(each.site()) != wantsNear)
                // A site's loss then takes the leader or the keeper, and not both.
                .thenComparing(each -> each.site().equals(leadersSite))
                .thenComparing(each -> each.keepers >= JvmOptions.mostKeepers(each.machine))
                .thenComparingDouble(each -> each.loadWith(work)));
    best.work += work;
    best.keepers++;
    keepers.put(operator.name(), best.machine.name());
  }

  /**
   * Every trade waits for a root several times, and the kernel starves the busiest thread of a full
   * machine first. So such replicas share their machines with nothing, as long as that leaves the
   * others half of the cores and room to spare.
   */
  private void reserve(Packing.Operator operator, List<Filling> own, int later) {
    int unplaced = later * packing.replicas();
    List<Filling> rest =
        fillings.stream().filter(each -> each.hasRoom() && !own.contains(each)).toList();
    int room = rest.stream().mapToInt(each -> JvmOptions.mostProcesses(each.machine)).sum();
    boolean everySiteHasEnough =
        own.stream().allMatch(each -> inSameSite(each, rest) >= packing.replicas());
    if (2 * cores(rest) >= cores(fillings) && 3 * room >= 4 * unplaced && everySiteHasEnough) {
      own.stream()
          .filter(each -> each.processes + each.keepers == 1)
          .forEach(each -> each.owner = operator.name());
      if (sparePlaces(later) < 0) {
        own.forEach(each -> each.owner = null);
      }
    }
  }

  private boolean hasRoot(Packing.Operator operator) {
    return operator.loops().stream().flatMap(List::stream).anyMatch(traffic::isRoot);
  }

  private boolean relays(Packing.Operator operator) {
    return operator.loops().stream().flatMap(List::stream).anyMatch(traffic::hasChildren);
  }

  private static int cores(List<Filling> some) {
    return some.stream().mapToInt(each -> each.machine.cores()).sum();
  }

  private Filling choose(Packing.Operator operator, List<Filling> own, int later) {
    double work = work(operator);
    String site = siteOfOperator.get(operator.name());
    List<Filling> ranked =
        fillings.stream()
            .filter(each -> each.hasRoom() && !own.contains(each))
            .filter(each -> site == null || site.equals(each.site()))
            .sorted(
                comparingLong((Filling each) -> inSameSite(each, own))
                    .thenComparingDouble(each -> each.loadWith(work * (1 + shared(each, own)))))
            .toList();
    if (ranked.isEmpty()) {
      throw new IllegalArgumentException(
          "no host has memory left for a replica of %s; add hosts%s"
              .formatted(operator.name(), site == null ? "" : " in " + site));
    }
    List<Filling> allowed =
        ranked.stream().filter(each -> inSameSite(each, own) < mostInASite()).toList();
    // Its own replicas that are still to come may each need a spare place too.
    long wanted = Math.min(sparePlaces(later), packing.replicas() - own.size() - 1);
    Filling best =
        LongStream.of(wanted, 0)
            .boxed()
            .flatMap(least -> allowed.stream().filter(each -> spareAfter(each, later) >= least))
            .findFirst()
            .orElse(ranked.getFirst());
    if (site == null && inSameSite(best, own) >= mostInASite()) {
      throw new IllegalArgumentException(
          "a majority of %s's replicas would be in %s, and losing that site would stop it; add hosts or memory in the other sites"
              .formatted(operator.name(), best.site()));
    }
    best.work += work;
    best.processes++;
    for (Filling peer : own) {
      best.shared.merge(peer, 1, Integer::sum);
      peer.shared.merge(best, 1, Integer::sum);
    }
    return best;
  }

  /**
   * Machines fill in the same order in every site, so they would come in sets that share all their
   * ledgers. A machine that failed or was robbed would then put all its leaders on one other. Where
   * there are few machines that cannot be helped, and only the excess counts.
   */
  private int shared(Filling candidate, List<Filling> own) {
    int usual = (int) (sites * candidate.processes / fillings.size());
    return own.stream().anyMatch(peer -> candidate.shared.getOrDefault(peer, 0) > usual) ? 1 : 0;
  }

  /** A small site that fills early may leave the last operators too few to spread over. */
  private long spareAfter(Filling candidate, int later) {
    candidate.processes++;
    long spare = sparePlaces(later);
    candidate.processes--;
    return spare;
  }

  /** Each operator can use a machine once, and a site only for a minority. */
  private long sparePlaces(int operators) {
    Map<String, Long> bySite = new HashMap<>();
    for (Filling each : fillings) {
      bySite.merge(each.site(), (long) Math.min(each.room(), operators), Long::sum);
    }
    long mostEach = (long) operators * mostInASite();
    return bySite.values().stream().mapToLong(places -> Math.min(places, mostEach)).sum()
        - (long) operators * packing.replicas();
  }

  /** Of one operator's replicas. With fewer than three sites, one must have a majority. */
  private int mostInASite() {
    return sites >= 3 && siteOfOperator.isEmpty()
        ? Math.max(1, packing.replicas() / 2)
        : packing.replicas();
  }

  private static long inSameSite(Filling candidate, List<Filling> own) {
    return own.stream().filter(each -> each.site().equals(candidate.site())).count();
  }

  private double work(Packing.Operator operator) {
    return operator.loops().stream().mapToDouble(traffic::leaderCores).sum();
  }
}
