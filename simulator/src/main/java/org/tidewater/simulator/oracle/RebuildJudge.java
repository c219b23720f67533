package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Judges a network in which whole ledgers have gone back in time, once desks have made their
 * claims. Every deal is whole, none that a surviving ledger had booked is undone, and every account
 * and omnibus holds exactly what the outcomes add up to.
 */
public final class RebuildJudge {
  /** An instruction as its client has it. */
  public record Paper(LedgerName ledger, Command.Instruct request) {
    public Reference reference() {
      return request.reference();
    }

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

  record Pocket(LedgerName ledger, AccountPath account, Asset asset) {}

  /** All of a paper, or one of its parts as an order of that size. A move has no hash. */
  record Settlement(LedgerName ledger, @Nullable HashLock hash, Order order) {}

  private final Cluster cluster;
  private final Set<HashLock> witnessed = new HashSet<>();

  /** Each has settled where that cannot be lost, under this hash. */
  private final Map<Paper, HashLock> safe = new LinkedHashMap<>();

  /** Each had never locked in books that were lost at this time. */
  private final Map<Paper, Long> neverSettle = new LinkedHashMap<>();

  private final LostReadsJudge reads;
  private Predicate<Asset> isLeftOut = _ -> false;

  /** What a party that lost nothing had settled, though the ledger that decided it was lost. */
  private final List<Runnable> survived = new ArrayList<>();

  public RebuildJudge(Cluster cluster, LostReadsJudge reads) {
    this.reads = reads;
    this.cluster = cluster;
  }

  /** Notes what has settled, unless all who could know of it are about to be struck. */
  public void beforeLossOf(Set<LedgerName> victims, List<Paper> papers) {
    Map<HashLock, Long> prices = pricesIn(papers);
    for (Paper paper : papers) {
      for (Settlement one : settlementsOf(paper)) {
        if (one.order() instanceof Order.Settle order) {
          HashLock hash = requireNonNull(one.hash());
          boolean isWhole = isSettled(paper);
          Runnable note =
              () -> {
                witnessed.add(hash);
                if (isWhole) {
                  safe.put(paper, hash);
                }
                if (order.byName() == null || prices.containsKey(hash)) {
                  post(one, prices.get(hash), (pocket, units) -> reads.expect(pocket, hash, units));
                }
              };
          if (!victims.contains(deciderOf(paper.ledger(), order))) {
            note.run();
          } else if (!victims.contains(paper.ledger())) {
            survived.add(note);
          }
        }
      }
    }
  }

  /** Before {@link #beforeLossOf}, for one that goes back to before an earlier loss. */
  public void forgetWhatWasDecidedAt(LedgerName ledger) {
    for (Paper paper : List.copyOf(safe.keySet())) {
      if (deciderOf(paper.ledger(), (Order.Settle) paper.request().order()).equals(ledger)) {
        HashLock hash = requireNonNull(safe.remove(paper));
        witnessed.remove(hash);
        reads.forget(hash);
      }
    }
  }

  /** Another judge accounts for the balances in these. */
  public void leaveOut(Predicate<Asset> assets) {
    isLeftOut = assets;
  }

  /** Every ledger has now been heard. */
  public void afterRebuilds() {
    survived.forEach(Runnable::run);
    survived.clear();
  }

  private LedgerName deciderOf(LedgerName ledger, Order.Settle order) {
    Tree tree = order.cash() != null ? Tree.CASH : Tree.SECURITIES;
    return routeOf(ledger, tree, order.scope()).getLast();
  }

  private List<LedgerName> routeOf(LedgerName ledger, Tree tree, Scope scope) {
    List<LedgerName> route = cluster.topology().route(ledger, tree);
    return scope.isInternal() ? route.subList(0, scope.stepsUp() + 1) : route;
  }

  public @Nullable Instruction lookUp(Paper paper) {
    return cluster
        .books(paper.ledger())
        .lookUpBriefly(paper.request().client(), paper.request().reference());
  }

  private Instruction outcomeOf(Paper settled) {
    return requireNonNull(lookUp(settled)).withOrder(settled.request().order());
  }

  /** One that the books do not know has ended too. */
  public boolean hasEnded(Paper paper) {
    Instruction found = lookUp(paper);
    return found == null || found.status().isFinal();
  }

  public boolean isSettled(Paper paper) {
    Instruction found = lookUp(paper);
    if (found != null && found.status() == Status.IRREGULAR) {
      throw Promise.NEVER_ONE_LEG.broken(paper.ledger() + " has " + found);
    }
    return found != null && found.status() == Status.SETTLED;
  }

  public void hadNotLockedBy(Paper paper, long lossMillis) {
    neverSettle.putIfAbsent(paper, lossMillis);
  }

  /** Its desk has sent it in a new epoch, which makes it a new instruction. */
  public void isInstructedAnew(Paper paper) {
    neverSettle.remove(paper);
  }

  /** The books would not do, since they may hold an answer that was never given. */
  public void judgeAnswer(Paper paper, Status told) {
    if (isSettled(paper) != (told == Status.SETTLED)) {
      throw Promise.NEVER_ONE_LEG.broken(
          "%s was told %s, and is now %s".formatted(paper.reference(), told, lookUp(paper)));
    }
  }

  /** Nothing that a loss has ended acts again, and nothing that was safe is lost. */
  public void judgeOldWork() {
    safe.keySet().forEach(paper -> judgeAnswer(paper, Status.SETTLED));
    neverSettle.forEach((paper, lossMillis) -> {
      if (isSettled(paper) && !hadLockedBy(paper, lossMillis)) {
        throw Promise.AT_MOST_ONCE.broken(
            "%s had never locked when its books were lost, and is now %s"
                .formatted(paper.reference(), lookUp(paper)));
      }
    });
  }

  /** A keeper may hold an entry that no replica had applied when it was struck. */
  private boolean hadLockedBy(Paper paper, long millis) {
    Milestones timeline = outcomeOf(paper).timeline();
    return paper.request().order() instanceof Order.Move
        ? outcomeOf(paper).finishedMillis() <= millis
        : timeline != null && timeline.attempts() > 0 && timeline.lockedMillis() <= millis;
  }

  public void judge(List<Paper> papers) {
    judgeOldWork();
    Map<HashLock, Integer> sides = new TreeMap<>();

    witnessed.forEach(hash -> sides.put(hash, 0));
    settlementsIn(papers)
        .flatMap(one -> Stream.ofNullable(one.hash()))
        .forEach(hash -> sides.merge(hash, 1, Integer::sum));
    sides.forEach((hash, count) -> {
      if (count != 2) {
        throw Promise.NEVER_ONE_LEG.broken(
            "after a rebuild, " + hash + " has settled for " + count + " of its parties");
      }
    });
    Map<Pocket, Long> expected = balancesAfter(papers);
    cluster.topology().names().forEach(ledger -> subtractBalances(ledger, expected));
    expected.values().removeIf(units -> units == 0);
    expected.keySet().removeIf(pocket -> isLeftOut.test(pocket.asset()));
    if (!expected.isEmpty()) {
      throw Promise.CONSERVATION.broken("after a rebuild, these lack so much: " + expected);
    }
  }

  private Map<Pocket, Long> balancesAfter(List<Paper> papers) {
    Map<Pocket, Long> balances = new LinkedHashMap<>();
    Map<HashLock, Long> prices = pricesIn(papers);
    settlementsIn(papers)
        .forEach(one ->
            post(
                one,
                prices.get(one.hash()),
                (pocket, units) -> balances.merge(pocket, units, Long::sum)));
    return balances;
  }

  private void subtractBalances(LedgerName ledger, Map<Pocket, Long> from) {
    Balances read =
        cluster.books(ledger).allBalances(new BalanceQuery(null, null, null, 1, null, 1)).get();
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

  /**
   * What the outcomes take from accounts beyond what they bring. An instruction may have paid with
   * what a move or an internal trade brought in, which was lost for good.
   */
  public void forEachOverdraft(List<Paper> papers, BiConsumer<LedgerName, Split> action) {
    Map<Pocket, Long> balances = balancesAfter(papers);
    balances.forEach((pocket, units) -> {
      if (units < 0
          && !cluster.topology().names(LedgerKind.INSTITUTION).contains(pocket.ledger())) {
        throw Promise.CONSERVATION.broken("the outcomes overdraw " + pocket);
      } else if (units < 0 && !pocket.account().isOmnibus()) {
        action.accept(
            pocket.ledger(), Split.of(pocket.asset(), new Amount(-units), pocket.account()));
      }
    });
  }

  /** What each seller asked. Two purchases by name may swap sellers, within the tolerance. */
  private Map<HashLock, Long> pricesIn(List<Paper> papers) {
    Map<HashLock, Long> prices = new HashMap<>();
    for (Settlement one : settlementsIn(papers).toList()) {
      if (one.order() instanceof Order.Settle order && order.holdsSecret()) {
        prices.put(requireNonNull(one.hash()), requireNonNull(order.gets()).units());
      }
    }
    return prices;
  }

  private Stream<Settlement> settlementsIn(List<Paper> papers) {
    return papers.stream().flatMap(paper -> settlementsOf(paper).stream());
  }

  /** {@link PartsJudge} checks the size of each part. */
  List<Settlement> settlementsOf(Paper paper) {
    Instruction found = lookUp(paper);
    Match.Parts parts = found == null ? null : found.parts();
    Order whole = paper.request().order();
    if (isSettled(paper) && parts == null) {
      return List.of(new Settlement(paper.ledger(), requireNonNull(found).hash(), whole));
    }
    return Stream.ofNullable(parts)
        .flatMap(all -> all.settled().stream())
        .map(part -> new Settlement(paper.ledger(), part.hash(), cut((Order.Settle) whole, part)))
        .toList();
  }

  private static Order cut(Order.Settle whole, Match.Part part) {
    return new Order.Settle(
        whole.side(),
        requireNonNull(whole.securities()).totalling(part.quantity()),
        requireNonNull(whole.cash()).totalling(part.cashUnits()),
        whole.deadline(),
        whole.scope(),
        0,
        null);
  }

  void post(Settlement settlement, @Nullable Long price, BiConsumer<Pocket, Long> books) {
    LedgerName ledger = settlement.ledger();
    switch (settlement.order()) {
      case Order.Issue(AccountPath to, Leg leg, _) ->
          books.accept(new Pocket(ledger, to, leg.asset()), leg.amount().units());
      case Order.Redeem(AccountPath from, Leg leg) ->
          books.accept(new Pocket(ledger, from, leg.asset()), -leg.amount().units());
      case Order.Move(AccountPath from, AccountPath to, Leg leg, _) -> {
        books.accept(new Pocket(ledger, from, leg.asset()), -leg.amount().units());
        books.accept(new Pocket(ledger, to, leg.asset()), leg.amount().units());
      }
      case Order.Settle order -> {
        Split gives = order.gives();
        if (gives != null && price != null && order.byName() != null && order.mayBid()) {
          gives = gives.totalling(price);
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
