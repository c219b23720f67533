package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.suspense.SuspenseEntry;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Judges a network in which whole ledgers have gone back in time, once clients have sent everything
 * again. Every deal is whole, none that a surviving ledger had booked is undone, and every account
 * and omnibus holds exactly what the outcomes add up to.
 */
public final class RebuildJudge {
  /** An instruction as its client has it. */
  public record Paper(LedgerName ledger, Command.Instruct request) {
    /** As its ticket shows it. No leg has that of one by name. */
    public @Nullable HashLock hash(LedgerReader books) {
      if (request.secret() != null) {
        return books
            .rebuild()
            .marked(request.secret(), request.client(), request.reference())
            .hash();
      }
      return request.order() instanceof Order.Settle settle
          ? requireNonNull(settle.ticket()).hash()
          : null;
    }
  }

  private record Pocket(LedgerName ledger, AccountPath account, Asset asset) {}

  private final Cluster cluster;
  private final Set<HashLock> witnessed = new HashSet<>();

  private final Map<Paper, Status> told = new LinkedHashMap<>();

  public RebuildJudge(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Notes what the ledgers that are about to be struck have settled, though it was decided
   * elsewhere.
   */
  public void beforeLossOf(Set<LedgerName> victims, List<Paper> papers) {
    for (Paper paper : papers) {
      if (paper.request().order() instanceof Order.Settle order
          && isSettled(paper)
          && !victims.contains(deciderOf(paper.ledger(), order))) {
        witnessed.add(outcomeOf(paper).hash());
        told.put(paper, Status.SETTLED);
      }
    }
  }

  private LedgerName deciderOf(LedgerName ledger, Order.Settle order) {
    Tree tree = order.cash() != null ? Tree.CASH : Tree.SECURITIES;
    return routeOf(ledger, tree, order.scope()).getLast();
  }

  private List<LedgerName> routeOf(LedgerName ledger, Tree tree, Scope scope) {
    List<LedgerName> route = cluster.topology().route(ledger, tree);
    return scope.isInternal() ? route.subList(0, scope.stepsUp() + 1) : route;
  }

  private @Nullable Instruction lookUp(Paper paper) {
    return cluster
        .books(paper.ledger())
        .lookUpBriefly(paper.request().client(), paper.request().reference());
  }

  private Instruction outcomeOf(Paper settled) {
    return requireNonNull(lookUp(settled)).withOrder(settled.request().order());
  }

  private boolean isSettled(Paper paper) {
    Instruction found = lookUp(paper);
    if (found != null && found.status() == Status.IRREGULAR) {
      throw Promise.NEVER_ONE_LEG.broken(paper.ledger() + " has " + found);
    }
    return found != null && found.status() == Status.SETTLED;
  }

  /** The books would not do, since they may hold a cancel that was never acknowledged. */
  public void wasToldCancelled(Paper paper) {
    told.put(paper, Status.CANCELLED);
  }

  private void judgeWhatWasTold() {
    told.forEach((paper, status) -> {
      if (isSettled(paper) != (status == Status.SETTLED)) {
        throw Promise.NEVER_ONE_LEG.broken(
            "%s was %s before a loss, and is now %s"
                .formatted(paper.request().reference(), status, lookUp(paper)));
      }
    });
  }

  public void judge(List<Paper> papers) {
    judgeWhatWasTold();
    Map<HashLock, Integer> sides = new TreeMap<>();
    Map<Pocket, Long> expected = new LinkedHashMap<>();
    Map<HashLock, Long> prices = pricesIn(papers);
    witnessed.forEach(hash -> sides.put(hash, 0));
    for (Paper paper : papers) {
      if (isSettled(paper)) {
        Optional.ofNullable(outcomeOf(paper).hash())
            .ifPresent(hash -> sides.merge(hash, 1, Integer::sum));
        post(paper, prices, (pocket, units) -> expected.merge(pocket, units, Long::sum));
      }
    }
    sides.forEach((hash, count) -> {
      if (count != 2) {
        throw Promise.NEVER_ONE_LEG.broken(
            "after a rebuild, " + hash + " has settled for " + count + " of its parties");
      }
    });
    Set<Asset> assets = new TreeSet<>(expected.keySet().stream().map(Pocket::asset).toList());
    for (LedgerName ledger : cluster.topology().names()) {
      Set<Asset> overdrawn = overdrawnAt(ledger, expected);
      // The ledger rightly refuses to read those.
      expected
          .keySet()
          .removeIf(one -> one.ledger().equals(ledger) && overdrawn.contains(one.asset()));
      if (overdrawn.isEmpty()) {
        subtractBalances(ledger, null, expected);
      } else {
        assets.stream()
            .filter(asset -> !overdrawn.contains(asset))
            .forEach(asset -> subtractBalances(ledger, asset, expected));
      }
    }
    expected.values().removeIf(units -> units == 0);
    if (!expected.isEmpty()) {
      throw Promise.CONSERVATION.broken("after a rebuild, these lack so much: " + expected);
    }
  }

  private void subtractBalances(LedgerName ledger, @Nullable Asset asset, Map<Pocket, Long> from) {
    Balances read =
        cluster.books(ledger).allBalances(new BalanceQuery(null, null, asset, 1, null, 1)).get();
    if (!(read instanceof Balances.Page page)) {
      throw Promise.CONSERVATION.broken(ledger + " answers " + read);
    }
    for (Balances.Row row : page.accounts()) {
      for (Balances.Holding held : row.holdings()) {
        from.merge(
            new Pocket(ledger, row.account(), held.asset()), -held.balance().units(), Long::sum);
      }
    }
  }

  /** Whether it is a debit that an instruction has claimed, and that its accounts cannot pay. */
  public static boolean awaitsFunds(SuspenseEntry entry) {
    return entry.owner() != null && entry.owner().origin() != null;
  }

  /**
   * An instruction may have paid with what an internal trade brought in, which was lost for good. A
   * debit may wait only if the outcomes really do overdraw one of its accounts.
   */
  private Set<Asset> overdrawnAt(LedgerName ledger, Map<Pocket, Long> expected) {
    Set<Asset> assets = new TreeSet<>();
    for (SuspenseEntry entry :
        cluster
            .books(ledger)
            .rebuild()
            .suspense()
            .after(null)
            .filter(RebuildJudge::awaitsFunds)
            .toList()) {
      Split owed = requireNonNull(entry.owner()).split();
      if (!cluster.topology().names(LedgerKind.INSTITUTION).contains(ledger)
          || owed.allocations().stream()
              .allMatch(share ->
                  expected.getOrDefault(new Pocket(ledger, share.account(), owed.asset()), 0L)
                      >= 0)) {
        throw Promise.CONSERVATION.broken(ledger + " should be able to pay " + entry);
      }
      assets.add(owed.asset());
    }
    return assets;
  }

  /** Of a network at rest: an account that lacks a settlement which was told has no fresh read. */
  public void judgeReads() {
    told.forEach((paper, status) -> {
      Instruction now = lookUp(paper);
      boolean hasALeg = isSettled(paper) || (now != null && now.isDecided());
      if (status == Status.SETTLED
          && !hasALeg
          && paper.request().order() instanceof Order.Settle order) {
        for (Split leg : Stream.of(order.gives(), order.gets()).filter(Objects::nonNull).toList()) {
          if (hasFreshRead(paper.ledger(), leg.allocations().getFirst().account(), leg.asset())) {
            throw Promise.CONSERVATION.broken(
                "a fresh read of %s lacks %s".formatted(leg.asset(), paper.request().reference()));
          }
        }
      }
    });
  }

  /** Follows the SYNCs that such a read would send. */
  private boolean hasFreshRead(LedgerName ledger, AccountPath account, Asset asset) {
    LedgerName asker = null;
    for (LedgerName at = ledger; at != null; ) {
      LedgerReader books = cluster.books(at);
      if (books.rebuild().mayLackSettlement(asset.tree(), asker)) {
        return false;
      }
      LedgerName next = books.syncTarget(asset.tree(), asker);
      asker = at;
      at = next;
    }
    return cluster.books(ledger).balances(new BalanceQuery(account, null, asset, 0, null, 1))
        instanceof Balances.Page;
  }

  /** What each seller asked. Two purchases by name may swap sellers, within the tolerance. */
  private Map<HashLock, Long> pricesIn(List<Paper> papers) {
    Map<HashLock, Long> prices = new TreeMap<>();
    for (Paper paper : papers) {
      if (paper.request().order() instanceof Order.Settle order
          && order.holdsSecret()
          && isSettled(paper)) {
        prices.put(requireNonNull(outcomeOf(paper).hash()), requireNonNull(order.gets()).units());
      }
    }
    return prices;
  }

  private void post(Paper paper, Map<HashLock, Long> prices, BiConsumer<Pocket, Long> books) {
    LedgerName ledger = paper.ledger();
    switch (paper.request().order()) {
      case Order.Issue(AccountPath to, Leg leg) ->
          books.accept(new Pocket(ledger, to, leg.asset()), leg.amount().units());
      case Order.Redeem(AccountPath from, Leg leg) ->
          books.accept(new Pocket(ledger, from, leg.asset()), -leg.amount().units());
      case Order.Move(AccountPath from, AccountPath to, Leg leg) -> {
        books.accept(new Pocket(ledger, from, leg.asset()), -leg.amount().units());
        books.accept(new Pocket(ledger, to, leg.asset()), leg.amount().units());
      }
      case Order.Settle order -> {
        Split gives = order.gives();
        if (gives != null && order.byName() != null && order.mayBid()) {
          gives = gives.totalling(prices.getOrDefault(outcomeOf(paper).hash(), gives.units()));
        }
        post(ledger, order.scope(), gives, -1, books);
        post(ledger, order.scope(), order.gets(), 1, books);
      }
    }
  }

  private void post(
      LedgerName ledger,
      Scope scope,
      @Nullable Split split,
      int sign,
      BiConsumer<Pocket, Long> books) {
    if (split == null) {
      return;
    }
    split
        .allocations()
        .forEach(share ->
            books.accept(
                new Pocket(ledger, share.account(), split.asset()), sign * share.amount().units()));
    List<LedgerName> route = routeOf(ledger, split.asset().tree(), scope);
    for (int i = 1; i < route.size(); i++) {
      books.accept(
          new Pocket(route.get(i), AccountPath.omnibusOf(route.get(i - 1)), split.asset()),
          sign * split.leg().amount().units());
    }
  }
}
