package org.tidewater.simulator.seed;

import static java.util.Objects.requireNonNull;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Split;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.client.ClientHistory;
import org.tidewater.simulator.client.DealSide;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** Every ledger's own accounts in a seeded run, and their funding. */
final class FundedAccounts {
  /** More than all of a run's deals together can take. */
  private static final long PLENTY = 1_000_000_000;

  private static final int MOST_SHARES = 1_000;
  private static final int MOST_CASH = 100_000;

  /** Of runs. Theirs mix every size, and need all 63 bits for what is in issue. */
  private static final int LARGE_AMOUNTS_PERCENT = 30;

  private final Topology topology;
  private final Dice dice;
  private final boolean hasLargeAmounts;
  private final long plenty;
  private final List<Asset> assets = new ArrayList<>(List.of(SHARES, CASH));
  private final Map<LedgerName, List<AccountPath>> rich = new TreeMap<>();
  private final Map<LedgerName, List<AccountPath>> all = new TreeMap<>();

  FundedAccounts(Topology topology, Dice dice) {
    this.topology = topology;
    this.dice = dice;
    hasLargeAmounts = dice.fork("sizes").percent(Draw.LARGE_AMOUNTS, LARGE_AMOUNTS_PERCENT);
    plenty = hasLargeAmounts ? Long.MAX_VALUE / (2 * mostHolders() + 1) : PLENTY;
    assets.addAll(
        dice.pick(List.of(List.of(), List.of(Asset.of("GB0002634946")), List.of(Asset.of("EUR")))));
    for (LedgerName ledger : topology.names()) {
      List<AccountPath> accounts = IntStream.range(0, 4).mapToObj(i -> path(ledger, i)).toList();
      rich.put(ledger, accounts.subList(0, 2));
      all.put(ledger, accounts);
    }
  }

  /** Rich accounts get plenty, and the others about one deal's worth or nothing. */
  void fund(Simulation simulation) {
    simulation.open(all);
    if (hasLargeAmounts) {
      Map<LedgerName, List<AccountPath>> empty = new TreeMap<>();
      topology.names().forEach(ledger -> empty.put(ledger, List.of(transit(ledger))));
      simulation.open(empty);
    }
    List<DealSide> stakes = new ArrayList<>();
    for (LedgerName ledger : topology.names()) {
      for (Asset asset : assets) {
        if (topology.depth(ledger, asset.tree()) > 1) {
          stakes.add(DealSide.of(ledger, opening(ledger, asset)));
        }
      }
    }
    simulation.fund(stakes);
  }

  Asset asset(Tree tree) {
    return dice.pick(assets.stream().filter(asset -> asset.tree() == tree).toList());
  }

  Leg leg(Tree tree) {
    int most = tree == Tree.SECURITIES ? MOST_SHARES : MOST_CASH;
    boolean isLarge = hasLargeAmounts && dice.nextBoolean();
    return new Leg(asset(tree), new Amount(isLarge ? largeUnits() : dice.between(4, most)));
  }

  /** A deal that need not be funded may be for more than anybody has, up to the limit. */
  Leg leg(Tree tree, boolean funded) {
    return hasLargeAmounts && !funded && dice.percent(15)
        ? new Leg(asset(tree), new Amount(Long.MAX_VALUE - (dice.anyScale(1, plenty) - 1)))
        : leg(tree);
  }

  boolean hasLargeAmounts() {
    return hasLargeAmounts;
  }

  /** Often at the edge of a narrower number. */
  private long largeUnits() {
    return dice.percent(40)
        ? (1L << dice.pick(List.of(16, 31, 32, 48))) + dice.between(-1, 1)
        : dice.anyScale(MOST_CASH, plenty / 200);
  }

  private long mostHolders() {
    return Stream.of(Tree.values())
        .mapToLong(tree ->
            topology.names().stream().filter(ledger -> topology.depth(ledger, tree) > 1).count())
        .max()
        .orElseThrow();
  }

  /** Only in a run with large amounts. It starts empty, and no deal uses it. */
  AccountPath transit(LedgerName ledger) {
    return new AccountPath(ClientHistory.marker(ledger) + "transit");
  }

  AccountPath richAccount(LedgerName ledger) {
    return dice.pick(accounts(ledger, true));
  }

  AccountPath account(LedgerName ledger) {
    return dice.pick(accounts(ledger, false));
  }

  /** Usually one account, and sometimes a block over several. */
  Split split(LedgerName ledger, Leg leg, boolean richOnly) {
    return split(ledger, leg, richOnly, dice);
  }

  Split split(LedgerName ledger, Leg leg, boolean richOnly, Dice dice) {
    List<AccountPath> accounts = dice.shuffled(accounts(ledger, richOnly));
    if (!richOnly && dice.percent(80)) {
      accounts.removeAll(accounts(ledger, true));
    }
    int count = dice.percent(25) ? dice.between(2, accounts.size()) : 1;
    List<Allocation> shares = new ArrayList<>();
    long left = leg.amount().units();
    for (int i = count; i > 0; i--) {
      long share = i == 1 ? left : dice.nextLong(1, left - i + 2);
      shares.add(new Allocation(accounts.get(i - 1), new Amount(share)));
      left -= share;
    }
    return new Split(leg.asset(), shares);
  }

  private List<AccountPath> accounts(LedgerName ledger, boolean richOnly) {
    return requireNonNull((richOnly ? rich : all).get(ledger));
  }

  private Split opening(LedgerName ledger, Asset asset) {
    List<Allocation> shares = new ArrayList<>();
    for (AccountPath account : accounts(ledger, false)) {
      if (accounts(ledger, true).contains(account)) {
        shares.add(new Allocation(account, new Amount(plenty)));
      } else if (dice.percent(70)) {
        shares.add(new Allocation(account, leg(asset.tree()).amount()));
      }
    }
    return new Split(asset, shares);
  }

  /** Accounts share groups, and are up to five levels deep. */
  private AccountPath path(LedgerName ledger, int number) {
    StringBuilder path = new StringBuilder();
    for (int level = dice.between(1, AccountPath.MAX_SEGMENTS); level > 1; level--) {
      path.append(path.isEmpty() ? ClientHistory.marker(ledger) : "")
          .append("g")
          .append(dice.nextInt(2))
          .append('/');
    }
    return new AccountPath(path + ClientHistory.marker(ledger) + "a" + number);
  }
}
