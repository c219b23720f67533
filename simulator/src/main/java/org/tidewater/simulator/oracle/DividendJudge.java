package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.corporate.ActionReader;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.replica.answer.Answer;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Nothing is paid twice or lost. No desk spends the currency of the dividends, so every account
 * must end with just what its replayed positions earn.
 */
public final class DividendJudge {
  public static final Asset CURRENCY = Asset.of("EUR");
  public static final AccountPath AGENT = new AccountPath("paying-agent");
  private static final AccountPath FRACTIONS = new AccountPath("corporate-actions/fractions");

  private record At(LedgerName ledger, ActionId id) {}

  private final Cluster cluster;
  private final Entitlements entitlements;

  /** Where a loss has left the replay with a position below zero: what the operator has chosen. */
  private final Map<At, Map<AccountPath, Long>> rulings = new HashMap<>();

  public DividendJudge(Cluster cluster, Entitlements entitlements) {
    this.cluster = cluster;
    this.entitlements = entitlements;
  }

  public static boolean concerns(Asset asset) {
    return asset.equals(CURRENCY) || Vouchers.isOne(asset);
  }

  public void rule(LedgerName ledger, ActionId id, Map<AccountPath, Long> positions) {
    rulings.put(new At(ledger, id), positions);
  }

  public boolean hasRuling(LedgerName ledger, ActionId id) {
    return rulings.containsKey(new At(ledger, id));
  }

  public List<Map<AccountPath, Long>> positions(
      LedgerName ledger, ActionTerms terms, List<Paper> papers) {
    Map<AccountPath, Long> ruled = rulings.get(new At(ledger, terms.id()));
    return ruled != null ? List.of(ruled) : entitlements.replay(ledger, terms, papers);
  }

  /**
   * Once every payout has ended.
   *
   * @param paid the actions that were not withdrawn
   * @param named each action's paying ledger
   * @param funding what each agent had
   */
  public void judge(
      List<ActionTerms> paid, List<Paper> papers, Map<ActionId, LedgerName> named, long funding) {
    Topology topology = cluster.topology();
    ActionReader announced = cluster.books(topology.root(Tree.SECURITIES)).corporateActions();
    Set<Asset> vouchers = new TreeSet<>();
    paid.forEach(terms -> vouchers.add(requireNonNull(announced.voucherOf(terms.id()))));
    Set<Asset> cash = Set.of(CURRENCY);
    Map<LedgerName, Long> owed = new TreeMap<>();
    for (LedgerName ledger : topology.names()) {
      if (topology.depth(ledger, Tree.SECURITIES) == 0) {
        continue;
      }
      LedgerConfig config = cluster.layout().config(ledger);
      boolean paysCash = config.role() == Role.INSTITUTION;
      Map<AccountPath, Long> own = ownBalances(ledger, paysCash ? cash : vouchers);
      Map<AccountPath, Long> other = ownBalances(ledger, paysCash ? vouchers : cash);
      if (own.containsKey(AGENT) && paysCash) {
        own.remove(AGENT);
        other.remove(AGENT);
        owed.putIfAbsent(ledger, 0L);
      }
      List<Map<AccountPath, Long>> expected = earnings(ledger, paid, papers);
      if (!expected.contains(own) || !other.isEmpty()) {
        throw Promise.PROCEEDS.broken(
            "%s has %s and %s, where the replay gives %s".formatted(ledger, own, other, expected));
      }
      for (ActionTerms terms : paysCash && !config.isFund() ? paid : List.<ActionTerms>of()) {
        long position =
            positions(ledger, terms, papers).getFirst().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        owed.merge(requireNonNull(named.get(terms.id())), earned(terms, position), Long::sum);
      }
    }
    owed.forEach((payer, units) -> {
      long spent = funding - ownBalances(payer, cash).getOrDefault(AGENT, 0L);
      long bought = ownBalances(payer, vouchers).getOrDefault(AGENT, 0L);
      if (spent != units || bought != units) {
        throw Promise.PROCEEDS.broken(
            "the actions that name %s owe institutions %d, but it paid %d for %d vouchers"
                .formatted(payer, units, spent, bought));
      }
    });
  }

  private List<Map<AccountPath, Long>> earnings(
      LedgerName ledger, List<ActionTerms> paid, List<Paper> papers) {
    List<Map<AccountPath, Long>> sums = List.of(Map.of());
    for (ActionTerms terms : paid) {
      List<Map<AccountPath, Long>> answers = positions(ledger, terms, papers);
      sums =
          sums.stream().flatMap(sum -> answers.stream().map(one -> plus(sum, terms, one))).toList();
    }
    return sums;
  }

  private static Map<AccountPath, Long> plus(
      Map<AccountPath, Long> before, ActionTerms terms, Map<AccountPath, Long> positions) {
    Map<AccountPath, Long> sum = new TreeMap<>(before);
    long left = earned(terms, positions.values().stream().mapToLong(Long::longValue).sum());
    for (var position : positions.entrySet()) {
      long share = earned(terms, position.getValue());
      left -= share;
      if (!position.getKey().isOmnibus()) {
        sum.merge(position.getKey(), share, Long::sum);
      }
    }
    sum.merge(FRACTIONS, left, Long::sum);
    sum.values().removeIf(units -> units == 0);
    return sum;
  }

  private static long earned(ActionTerms terms, long position) {
    return Math.floorDiv(Math.multiplyExact(position, terms.numerator()), terms.denominator());
  }

  private Map<AccountPath, Long> ownBalances(LedgerName ledger, Set<Asset> assets) {
    Map<AccountPath, Long> sums = new TreeMap<>();
    assets.forEach(asset ->
        ownBalances(ledger, asset)
            .forEach((account, units) -> sums.merge(account, units, Long::sum)));
    return sums;
  }

  private Map<AccountPath, Long> ownBalances(LedgerName ledger, Asset asset) {
    Balances read =
        cluster
            .books(ledger)
            .allBalances(new BalanceQuery(null, null, asset, AccountPath.MAX_SEGMENTS, null, 1))
            .get();
    if (!(read instanceof Balances.Page page)) {
      throw Promise.PROCEEDS.broken(ledger + " answers " + read);
    }
    Map<AccountPath, Long> balances = new TreeMap<>();
    for (Balances.Row row : page.accounts()) {
      if (row.leaf() && !row.account().isOmnibus()) {
        row.holdings().forEach(held -> balances.put(row.account(), held.balance().units()));
      }
    }
    balances.values().removeIf(units -> units == 0);
    return balances;
  }

  /** Once a fresh read at a parent has shown a child paid, one at that child must show it too. */
  public void readDown(LedgerName parent, ActionId id, Dice dice) {
    readFresh(
        parent,
        id,
        dice,
        above -> {
          boolean pays =
              above.status() == ActionView.Status.DUE || above.status() == ActionView.Status.PAID;
          for (LedgerName child : cluster.topology().children(parent, Tree.SECURITIES)) {
            if (pays
                && !above.unpaidChildren().contains(child)
                && !cluster.layout().config(child).isFund()) {
              readFresh(child, id, dice, below -> demandProceeds(child, below));
            }
          }
        });
  }

  private static void demandProceeds(LedgerName child, ActionView view) {
    boolean isDue =
        view.status() == ActionView.Status.DUE && view.waitsFor() != ActionView.Wait.PROCEEDS;
    if (!isDue && view.status() != ActionView.Status.PAID) {
      throw Promise.FRESH_READS.broken(
          child + "'s parent had shown it paid, and then it read " + view);
    }
  }

  /** A ledger that has yet to hear of the action cannot know to ask. */
  private void readFresh(LedgerName ledger, ActionId id, Dice dice, Consumer<ActionView> then) {
    SimulatedMachine machine = dice.pick(cluster.group(ledger));
    machine.call(
        ledger,
        replica -> {
          if (replica.inspect().corporateActions().find(id) != null) {
            replica.readFresh(
                Set.of(Tree.SECURITIES),
                books -> Optional.ofNullable(books.corporateActions().find(id)),
                answer -> {
                  if (answer instanceof Answer.Ok<Optional<ActionView>>(var view)) {
                    machine.reply(() -> view.ifPresent(then));
                  }
                });
          }
        });
  }
}
