package org.tidewater.harness.generate;

import static org.tidewater.network.topology.LedgerKind.BANK;
import static org.tidewater.network.topology.LedgerKind.CENTRAL_BANK;
import static org.tidewater.network.topology.LedgerKind.CUSTODIAN;
import static org.tidewater.network.topology.LedgerKind.DEPOSITORY;
import static org.tidewater.network.topology.LedgerKind.INSTITUTION;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/** The networks that workloads run on. Institutions are listed busiest first. */
public final class Networks {
  private static final LedgerName MERIDIAN = new LedgerName("meridian-csd");
  private static final LedgerName CALDERA = new LedgerName("caldera-reserve");
  private static final int ONE_FUND_IN = 15;

  private final List<Member> members = new ArrayList<>();

  private Networks() {
    members.add(new Member(MERIDIAN, DEPOSITORY, null, null));
    members.add(new Member(CALDERA, CENTRAL_BANK, null, null));
  }

  /** The six ledgers that {@code up} starts. */
  public static Topology tiny() {
    return Topology.example();
  }

  /** Fifteen ledgers. Two funds of different institutions are six deep in both trees. */
  public static Topology small() {
    Networks network = new Networks();
    LedgerName harbor = network.agent(CUSTODIAN, "harbor-custody", MERIDIAN);
    LedgerName quay = network.agent(CUSTODIAN, "quay-custody", harbor);
    LedgerName jetty = network.agent(CUSTODIAN, "jetty-custody", quay);
    LedgerName granite = network.agent(BANK, "granite-bank", CALDERA);
    LedgerName slate = network.agent(BANK, "slate-bank", granite);
    LedgerName flint = network.agent(BANK, "flint-bank", slate);
    network.institution("alder", harbor, granite);
    LedgerName birch = network.institution("birch", jetty, flint);
    network.institution("birch-growth", birch, birch);
    LedgerName cedar = network.institution("cedar", jetty, flint);
    network.institution("cedar-income", cedar, cedar);
    network.institution("birch-value", birch, birch);
    network.institution("dogwood", quay, granite);
    return new Topology(network.members);
  }

  /** Thirty ledgers. */
  public static Topology medium(RandomGenerator random) {
    return tiered(random, List.of(2, 1, 1, 1), List.of(1, 1, 1, 1), 19);
  }

  /** Eighty-six ledgers: an eighth of the reference network, with routes about as long. */
  public static Topology eighth(RandomGenerator random) {
    return tiered(random, List.of(2, 2, 1), List.of(2, 1, 1), 75);
  }

  /** Twelve ledgers: eight institutions, which share one custodian and one bank. */
  static Topology star(RandomGenerator random) {
    return tiered(random, List.of(1), List.of(1), 8);
  }

  /** The reference network of 667 ledgers: 40 custodians, 25 banks and 600 institutions. */
  public static Topology full(RandomGenerator random) {
    return tiered(random, List.of(14, 14, 8, 4), List.of(10, 8, 4, 3), 600);
  }

  private record Agent(LedgerName name, int depth) {}

  private static Topology tiered(
      RandomGenerator random, List<Integer> custodianTiers, List<Integer> bankTiers, int count) {
    Networks network = new Networks();
    List<Agent> custodians = network.agents(Tree.SECURITIES, custodianTiers, random);
    List<Agent> banks = network.agents(Tree.CASH, bankTiers, random);
    WeightedChoice custodianChoice = WeightedChoice.zipf(custodians.size(), 0.8);
    WeightedChoice bankChoice = WeightedChoice.zipf(banks.size(), 0.8);
    List<LedgerName> withRoomForFunds = new ArrayList<>();
    for (int rank = 1; rank <= count; rank++) {
      if (rank % ONE_FUND_IN == 0 && !withRoomForFunds.isEmpty()) {
        LedgerName parent = withRoomForFunds.get(random.nextInt(withRoomForFunds.size()));
        network.institution(numbered("fund", rank), parent, parent);
        continue;
      }
      // Whatever the seed, some institutions are six deep in both trees.
      boolean deepest = rank % ONE_FUND_IN == 3;
      Agent custodian =
          custodians.get(
              deepest
                  ? custodians.size() - 1 - random.nextInt(custodianTiers.getLast())
                  : custodianChoice.draw(random));
      Agent bank =
          banks.get(
              deepest
                  ? banks.size() - 1 - random.nextInt(bankTiers.getLast())
                  : bankChoice.draw(random));
      LedgerName name =
          network.institution(numbered("institution", rank), custodian.name(), bank.name());
      if (Math.max(custodian.depth(), bank.depth()) + 2 <= Ladder.MAX_ROUTE) {
        withRoomForFunds.add(name);
      }
    }
    return new Topology(network.members);
  }

  /** Each tier hangs from the one before it, mostly from its largest members. */
  private List<Agent> agents(Tree tree, List<Integer> tiers, RandomGenerator random) {
    LedgerKind kind = LedgerKind.agentOf(tree);
    List<Agent> agents = new ArrayList<>();
    List<Agent> above = List.of(new Agent(tree == Tree.SECURITIES ? MERIDIAN : CALDERA, 1));
    for (int size : tiers) {
      WeightedChoice parents = WeightedChoice.zipf(above.size(), 1);
      List<Agent> tier = new ArrayList<>();
      for (int index = 1; index <= size; index++) {
        Agent parent = above.get(parents.draw(random));
        String name = numbered(kind.label(), agents.size() + index);
        tier.add(new Agent(agent(kind, name, parent.name()), parent.depth() + 1));
      }
      agents.addAll(tier);
      above = tier;
    }
    return Collections.unmodifiableList(agents);
  }

  private LedgerName agent(LedgerKind kind, String name, LedgerName parent) {
    return add(
        new Member(
            new LedgerName(name),
            kind,
            kind == CUSTODIAN ? parent : null,
            kind == BANK ? parent : null));
  }

  private LedgerName institution(String name, LedgerName custodian, LedgerName bank) {
    return add(new Member(new LedgerName(name), INSTITUTION, custodian, bank));
  }

  private LedgerName add(Member member) {
    members.add(member);
    return member.name();
  }

  private static String numbered(String prefix, int number) {
    return String.format(Locale.ROOT, "%s-%03d", prefix, number);
  }
}
