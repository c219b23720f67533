package org.tidewater.cli.layout;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.harness.generate.Networks;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.network.topology.TrafficSample;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.port.HostId;
import org.tidewater.server.config.Heap;

class MachinePlacementTest {
  private static final Topology FULL = Networks.full(new SplittableRandom(1));
  private static final Traffic TRAFFIC = Traffic.even(FULL);

  /** Six large machines and 201 small ones. A name starts with its site. */
  private static final List<Machine> FLEET =
      IntStream.range(0, 207).mapToObj(n -> machine(n, n < 6 ? 8 : 2)).toList();

  @Test
  void theRootsGetTheLargeMachinesAndEachLedgerSpansTheSites() {
    Plan plan = machines(FLEET).place();

    assertThat(plan.processes())
        .filteredOn(process -> FULL.member(process.ledgers().getFirst()).kind().isRoot())
        .extracting(ProcessPlan::machine)
        .containsExactlyInAnyOrderElementsOf(FLEET.stream().limit(6).map(Machine::name).toList());
    assertThat(sites(plan).values()).allMatch(sites -> sites.size() == 3);
  }

  @Test
  void ledgersWithChildrenLeadInTheFirstSiteAndTheOthersEvenlyInTheFirstTwo() {
    List<ProcessPlan> leaders =
        machines(FLEET).place().processes().stream()
            .filter(MachinePlacementTest::leadsFirst)
            .toList();

    assertThat(leaders)
        .filteredOn(process -> TRAFFIC.hasChildren(process.ledgers().getFirst()))
        .hasSizeGreaterThan(67)
        .allMatch(process -> process.machine().startsWith(FLEET.getFirst().site()));
    assertThat(leaders.stream().collect(groupingBy(ProcessPlan::machine)).values())
        .allMatch(led -> led.size() <= 10);
    assertThat(leaders).allMatch(process -> isNear(process.machine()));
  }

  @Test
  void theLeadPassesToTheOtherNearSiteAndNotToTheThird() {
    MachinePlacement placing = machines(FLEET);

    placing
        .place()
        .byOperator()
        .forEach((operator, group) ->
            assertThat(placing.leaders().get(operator))
                .map(group::get)
                .hasSize(2)
                .allMatch(process -> isNear(process.machine()))
                .first()
                .matches(MachinePlacementTest::leadsFirst));
  }

  private static boolean isNear(String machine) {
    return FLEET.stream().map(Machine::site).distinct().limit(2).anyMatch(machine::startsWith);
  }

  @Test
  void aKeeperIsApartFromItsLedgerAndNoSiteHasMostOfThem() {
    MachinePlacement placing = machines(FLEET);
    Plan plan = placing.place();
    Map<String, String> keepers = placing.keepers();

    for (List<ProcessPlan> group : plan.byOperator().values()) {
      String keeper = keepers.get(group.getFirst().operator());
      assertThat(group).noneMatch(process -> process.machine().equals(keeper));
      assertThat(group)
          .filteredOn(MachinePlacementTest::leadsFirst)
          .extracting(process -> process.machine().charAt(0))
          .doesNotContain(keeper.charAt(0));
      if (TRAFFIC.hasChildren(group.getFirst().ledgers().getFirst())) {
        assertThat(isNear(keeper)).isTrue();
      }
    }
    assertThat(keepers.values().stream().collect(groupingBy(host -> host.charAt(0))).values())
        .hasSize(3)
        .allMatch(inSite -> 2 * inSite.size() <= keepers.size());
  }

  /** At 100,000 trades a second, among institutions whose shares fall off as 1 / rank. */
  private static Traffic uneven() {
    List<LedgerName> parties = List.copyOf(FULL.names(LedgerKind.INSTITUTION));
    TrafficSample sample = new TrafficSample();
    for (int rank = 1; rank <= parties.size(); rank++) {
      for (int left = 14_000 / rank; left > 0; left--) {
        sample.add(1_000, parties.get(rank - 1), parties.get(rank - 1));
      }
    }
    return Traffic.of(FULL, sample);
  }

  @Test
  void theBusiestLedgersHaveMachinesToThemselvesAndTheRestAreLevelIfASiteLeadsAll() {
    Traffic traffic = uneven();
    List<Machine> fleet = IntStream.range(0, 246).mapToObj(n -> machine(n, 2)).toList();
    MachinePlacement placing =
        new MachinePlacement(Packing.unpacked(FULL, 3), traffic, fleet, 7_400);
    Plan plan = placing.place();
    Map<String, List<Double>> work = new HashMap<>();
    for (ProcessPlan process : plan.processes()) {
      work.computeIfAbsent(process.machine(), _ -> new ArrayList<>())
          .add(traffic.leaderCores(process.ledgers()));
      if (process.replica() == 0) {
        work.computeIfAbsent(placing.keepers().get(process.operator()), _ -> new ArrayList<>())
            .add(traffic.keeperCores(process.ledgers()));
      }
    }

    for (LedgerKind kind : List.of(LedgerKind.BANK, LedgerKind.INSTITUTION)) {
      LedgerName largest = Collections.max(FULL.names(kind), comparingLong(traffic::at));
      assertThat(plan.byOperator().get(largest.value()))
          .allMatch(process -> work.get(process.machine()).size() == 1);
      assertThat(placing.describe()).filteredOn(line -> line.contains(largest.value())).hasSize(3);
    }
    for (String site : List.of("a", "b", "c")) {
      DoubleSummaryStatistics shared =
          work.entrySet().stream()
              .filter(host -> host.getKey().startsWith(site) && host.getValue().size() > 1)
              .mapToDouble(host -> host.getValue().stream().mapToDouble(each -> each).sum())
              .summaryStatistics();
      assertThat(shared.getMax()).isLessThan(1.15 * shared.getAverage());
    }
  }

  @Test
  void aMachinesLedgersHaveTheirOtherReplicasOnManyMachines() {
    Map<List<String>, Integer> pairs = new HashMap<>();
    for (List<ProcessPlan> group : machines(FLEET).place().byOperator().values()) {
      List<String> hosts = group.stream().map(ProcessPlan::machine).sorted().toList();
      for (int one = 0; one < hosts.size(); one++) {
        pairs.merge(List.of(hosts.get(one), hosts.get((one + 1) % hosts.size())), 1, Integer::sum);
      }
    }

    assertThat(Collections.max(pairs.values())).isLessThanOrEqualTo(2);
  }

  private static boolean leadsFirst(ProcessPlan process) {
    HostId first = new HostId(process.operator() + "-0");
    return process.replica() == ReplicaConfig.preferredLeader(first, 3);
  }

  @Test
  void aRootSharesItsMachinesOnlyWhereThereAreFew() {
    List<Machine> alike = IntStream.range(0, 108).mapToObj(n -> machine(n, 2)).toList();
    List<Machine> few = IntStream.range(0, 9).mapToObj(n -> machine(n, 32)).toList();

    assertThat(processesBesideRoots(alike)).isZero();
    assertThat(processesBesideRoots(few)).isPositive();
  }

  @Test
  void neighboursCanBeKeptInDifferentSites() {
    MachinePlacement machines = machines(FLEET);
    machines.keepNeighboursApart(FULL);

    Map<LedgerName, Set<Character>> sites = sites(machines.place());

    assertThat(sites.values()).allMatch(own -> own.size() == 1);
    assertThat(sites.get(FULL.root(Tree.CASH))).isNotEqualTo(sites.get(FULL.root(Tree.SECURITIES)));
    for (Member member : FULL.members()) {
      for (Tree tree : Tree.values()) {
        assertThat(sites.get(member.name())).isNotEqualTo(sites.get(member.parent(tree)));
      }
    }
  }

  @Test
  void aSiteIsOneSiteHoweverItIsTyped(@TempDir Path folder) throws IOException {
    Path hosts =
        Files.writeString(
            folder.resolve("hosts.csv"),
            """
            host,cores,memory_gb,site
            a1,8,32,Zürich west
            a2,8,32,ZU\u0308RICH-West.
            b1,8,32,Zürich east
            """);

    assertThat(Machine.readAll(hosts).stream().map(Machine::site).distinct()).hasSize(2);
  }

  @Test
  void aListThatCouldHideTwoReplicasInOnePlaceIsRefused() {
    Machine a = Machine.of("a.example", 8, 32, "north");
    Machine b = Machine.of("b.example", 8, 32, "south");

    assertThatThrownBy(() -> machines(List.of(a, b, Machine.of("A.example", 8, 32, "west"))))
        .hasMessageContaining("none twice");
    assertThatThrownBy(() -> machines(List.of(a, b, Machine.of("c.example", 8, 32, ""))))
        .hasMessageContaining("c.example has no site");
  }

  @Test
  void aSiteThatIsTooSmallIsNotMadeUpForByAMajorityInAnother() {
    List<Machine> fleet =
        new ArrayList<>(
            IntStream.range(0, 30).filter(n -> n % 3 != 2).mapToObj(n -> machine(n, 32)).toList());
    fleet.add(machine(2, 1));

    assertThatThrownBy(() -> machines(fleet).place()).hasMessageContaining("a majority of");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "zone",
        "Region",
        "Availability Zone",
        "data_center",
        "AZ",
        "location",
        "Site Name",
        "site_id",
        "Data Center Name"
      })
  void anotherWordForSiteIsNotSkipped(String title, @TempDir Path folder) throws IOException {
    Path hosts = folder.resolve("hosts.csv");
    Files.writeString(hosts, "host,cores,memory_gb," + title + "\na1,8,32,north\n");
    assertThatThrownBy(() -> Machine.readAll(hosts)).hasMessageContaining("may mean site");

    Files.writeString(
        hosts, "host,cores,memory_gb,owner,site," + title + "\na1,8,32,me,n1,north\n");
    assertThat(Machine.readAll(hosts)).extracting(Machine::site).containsExactly("n1");
  }

  @Test
  void aColumnThatOnlyEndsLikeOneIsTheUsersOwn(@TempDir Path folder) throws IOException {
    String text =
        "host,cores,memory_gb,cost_center,Time Zone,allocation,website\na1,8,32,a,b,c,d\n";

    assertThat(Machine.readAll(Files.writeString(folder.resolve("hosts.csv"), text))).hasSize(1);
  }

  @Test
  void fourSitesOrMoreAreRefusedOnlyIfNoPlanFits() {
    Topology shape = Networks.tiny();
    int operators = shape.members().size();
    SplittableRandom random = new SplittableRandom(1);
    int tight = 0;
    for (int round = 0; round < 2_000; round++) {
      List<Machine> fleet = new ArrayList<>();
      int places = 0;
      for (char site = 'a', last = (char) ('d' + random.nextInt(3)); site <= last; site++) {
        int room = 0;
        for (int host = random.nextInt(2); host >= 0; host--) {
          fleet.add(
              new Machine(
                  site + "" + host, 1 << random.nextInt(6), random.nextInt(600, 2_500), "" + site));
          room += JvmOptions.mostProcesses(fleet.getLast());
        }
        places += Math.min(room, operators);
      }
      if (places >= 3 * operators) {
        tight += places == 3 * operators ? 1 : 0;
        Plan plan =
            new MachinePlacement(Packing.unpacked(shape, 3), Traffic.even(shape), fleet, 7_400)
                .place();
        assertThat(sites(plan).values()).allMatch(own -> own.size() == 3);
      }
    }
    assertThat(tight).isGreaterThan(10);
  }

  @Test
  void norAreHostsForFiveReplicas() {
    Topology shape = Networks.tiny();
    int operators = shape.members().size();
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      List<Machine> fleet = new ArrayList<>();
      int places = 0;
      for (char site = 'a'; site <= 'c'; site++) {
        int room = 0;
        for (int host = random.nextInt(1, 3); host >= 0; host--) {
          fleet.add(
              new Machine(
                  site + "" + host, 1 << random.nextInt(6), random.nextInt(300, 3_500), "" + site));
          room += Math.min(operators, JvmOptions.mostProcesses(fleet.getLast()));
        }
        places += Math.min(room, 2 * operators);
      }
      if (places >= 5 * operators) {
        Plan plan =
            new MachinePlacement(Packing.unpacked(shape, 5), Traffic.even(shape), fleet, 7_400)
                .place();
        assertThat(sites(plan).values()).allMatch(own -> own.size() == 3);
      }
    }
  }

  @Test
  void everyHeapFitsItsMachineEvenWhenAllAreFull() {
    Map<String, List<ProcessPlan>> placed =
        machines(FLEET).place().processes().stream().collect(groupingBy(ProcessPlan::machine));

    for (Machine machine : FLEET) {
      List<ProcessPlan> own = placed.getOrDefault(machine.name(), List.of());
      JvmOptions options = new JvmOptions(machine, own, each -> TRAFFIC.cost(each.ledgers()));
      long heapsMib =
          own.stream()
              .flatMap(process -> options.unpacked(process, 0).stream())
              .filter(option -> option.startsWith("-Xmx"))
              .mapToLong(option -> Long.parseLong(option.replaceAll("[^0-9]", "")))
              .sum();
      assertThat(heapsMib + 100L * own.size())
          .isBetween(machine.memoryMib() / 2, machine.memoryMib() * 85 / 100);
    }
  }

  @Test
  void aCrowdedHostNeverOptimisesAndOnlyAHubTakesItsHeapAtOnce() {
    List<ProcessPlan> all = machines(FLEET).place().processes();
    ProcessPlan process = all.getFirst();
    JvmOptions alone = new JvmOptions(machine(0, 2), List.of(process), _ -> 1);
    JvmOptions crowded = new JvmOptions(machine(0, 2), all.subList(0, 10), _ -> 1);

    assertThat(crowded.unpacked(process, 5_000)).contains("-XX:TieredStopAtLevel=1");
    assertThat(alone.unpacked(process, 5)).contains("-Xms32m");
    assertThat(alone.unpacked(process, 5_000)).contains("-XX:+AlwaysPreTouch");
  }

  @Test
  void aHubsHeapCannotGrowWithinAPause() {
    ProcessPlan process = machines(FLEET).place().processes().getFirst();
    JvmOptions modest = new JvmOptions(Machine.of("a", 4, 5, ""), List.of(process), _ -> 1);

    assertThat(modest.unpacked(process, 5_000)).contains("-Xms4000m", "-Xmx4000m");
  }

  @Test
  void aHubOnAHugeMachineTakesOnlyWhatItsMemoryLimitNeeds() {
    ProcessPlan process = machines(FLEET).place().processes().getFirst();
    JvmOptions huge = new JvmOptions(Machine.of("a", 4, 512, ""), List.of(process), _ -> 1);

    assertThat(huge.unpacked(process, 5_000)).contains("-Xms10304m", "-Xmx10304m");
    assertThat(Heap.limitFitting(List.of(huge.unpacked(process, 5_000)))).isEqualTo(4_096);

    huge.makeRoomFor(_ -> 10_000);
    assertThat(huge.unpacked(process, 5_000)).contains("-Xms25064m", "-Xmx25064m");
  }

  @Test
  void onlyABusyProcessWithTwoCoresOfItsOwnHandsWorkToOtherThreads() {
    List<ProcessPlan> all = machines(FLEET).place().processes();
    ProcessPlan process = all.getFirst();
    JvmOptions alone = new JvmOptions(machine(0, 2), List.of(process), _ -> 1);
    JvmOptions shared = new JvmOptions(machine(0, 2), all.subList(0, 2), _ -> 1);
    String spareCores = "-Dtidewater.spare-cores=true";

    assertThat(alone.unpacked(process, 5_000)).contains(spareCores);
    assertThat(alone.unpacked(process, 5)).doesNotContain(spareCores);
    assertThat(shared.unpacked(process, 5_000)).doesNotContain(spareCores);
  }

  @Test
  void aPackedHeapDoesNotGrowJustBecauseItsPausesAreLong() {
    ProcessPlan process = machines(FLEET).place().processes().getFirst();

    assertThat(new JvmOptions(machine(0, 2), List.of(process), _ -> 1).packed(process))
        .contains("-XX:GCTimeRatio=1");
  }

  @Test
  void norDoesOneOfALargeNetworkWhichWouldTouchItAllWithinAPause() {
    Plan plan = machines(FLEET).place();

    assertThat(JvmOptions.local(plan).packed(plan.processes().getFirst()))
        .contains("-XX:+AlwaysPreTouch", "-XX:GCTimeRatio=1");
  }

  @Test
  void tooLittleMemoryIsRefused() {
    assertThatThrownBy(() -> machines(FLEET.subList(6, 30)).place())
        .hasMessageContaining("no host has memory left");
  }

  private static long processesBesideRoots(List<Machine> fleet) {
    List<ProcessPlan> all = machines(fleet).place().processes();
    List<String> ofRoots =
        all.stream()
            .filter(process -> TRAFFIC.isRoot(process.ledgers().getFirst()))
            .map(ProcessPlan::machine)
            .toList();
    return all.stream().filter(each -> ofRoots.contains(each.machine())).count() - ofRoots.size();
  }

  private static Machine machine(int number, int cores) {
    String site = Character.toString('a' + number % 3);
    return Machine.of(site + number + ".example", cores, 4 * cores, site);
  }

  private static MachinePlacement machines(List<Machine> fleet) {
    return new MachinePlacement(Packing.unpacked(FULL, 3), TRAFFIC, fleet, 7_400);
  }

  private static Map<LedgerName, Set<Character>> sites(Plan plan) {
    return plan.processes().stream()
        .collect(
            groupingBy(
                process -> process.ledgers().getFirst(),
                mapping(process -> process.machine().charAt(0), toSet())));
  }
}
