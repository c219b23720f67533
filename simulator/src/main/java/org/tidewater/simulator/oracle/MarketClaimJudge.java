package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.oracle.RebuildJudge.Settlement;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Both parties list the same market claim, for just what settled on the wrong side of the record
 * time. Where the papers' own dates say who is entitled, that is the claim that they list.
 */
public record MarketClaimJudge(Cluster cluster, RebuildJudge outcomes) {
  /** What the seller owes the buyer, which is negative if it is owed. */
  private record Debt(long quantity, long amount, boolean isInDoubt) {
    static final Debt NONE = new Debt(0, 0, false);
  }

  /** Once every paper has its outcome, and both sides of each are known to agree. */
  public void judge(ActionTerms action, List<Paper> papers) {
    Map<HashLock, List<Paper>> trades = new TreeMap<>();
    Map<Reference, MarketClaim> listed = new HashMap<>();
    cluster.topology().names(LedgerKind.INSTITUTION).forEach(one -> list(one, action, listed));
    for (Paper paper : papers) {
      List<Settlement> settled = outcomes.settlementsOf(paper);
      if (!settled.isEmpty()
          && paper.request().order() instanceof Order.Settle order
          && order.kind() == Kind.TRADE
          && requireNonNull(order.securities()).asset().equals(action.security())) {
        trades
            .computeIfAbsent(requireNonNull(settled.getFirst().hash()), _ -> new ArrayList<>())
            .add(paper);
      }
    }
    trades
        .values()
        .forEach(sides ->
            judge(
                action,
                sides,
                sides.stream()
                    .map(side -> debtIn(listed.remove(side.reference()), side))
                    .toList()));
    if (!listed.isEmpty()) {
      throw Promise.PROCEEDS.broken("no settled trade is behind " + listed.values());
    }
  }

  private void list(LedgerName ledger, ActionTerms action, Map<Reference, MarketClaim> into) {
    MarketClaim.Page page =
        cluster.books(ledger).marketClaims().page(action.id(), _ -> true, null, Integer.MAX_VALUE);
    if (page == null || page.next() != null) {
      throw Promise.PROCEEDS.broken(ledger + " cannot list its claims on " + action.id());
    }
    for (MarketClaim claim : page.claims()) {
      if (into.put(claim.reference(), claim) != null) {
        throw Promise.PROCEEDS.broken(ledger + " lists this twice: " + claim);
      }
    }
  }

  private static Debt debtIn(@Nullable MarketClaim claim, Paper side) {
    if (claim == null) {
      return Debt.NONE;
    }
    Set<AccountPath> accounts =
        requireNonNull(orderOf(side).securities()).allocations().stream()
            .map(Allocation::account)
            .collect(Collectors.toSet());
    if (!claim.shares().stream().map(MarketClaim.Share::account).allMatch(accounts::contains)) {
      throw Promise.PROCEEDS.broken(claim + " is for other accounts than " + accounts);
    }
    int sign = claim.owes() == (orderOf(side).side() == Side.DELIVER) ? 1 : -1;
    return new Debt(
        sign * claim.shares().stream().mapToLong(MarketClaim.Share::quantity).sum(),
        sign * claim.shares().stream().mapToLong(MarketClaim.Share::amount).sum(),
        claim.isInDoubt());
  }

  private void judge(ActionTerms action, List<Paper> sides, List<Debt> debts) {
    Set<Debt> possible = possibleDebts(action, sides);
    Set<Debt> told = new HashSet<>();
    boolean isRight = true;
    for (int i = 0; i < sides.size(); i++) {
      Debt debt = debts.get(i);
      // A ledger that has lost the match may doubt what its counterparty knows.
      if (!debt.isInDoubt || cluster.books(sides.get(i).ledger()).loss().epoch() == 0) {
        told.add(debt);
        isRight &= possible.contains(debt);
      }
    }
    if (!isRight || told.size() > 1) {
      throw Promise.PROCEEDS.broken(
          "on %s, these list %s, where the papers allow %s: %s"
              .formatted(action, debts, possible, sides.stream().map(outcomes::lookUp).toList()));
    }
  }

  private Set<Debt> possibleDebts(ActionTerms action, List<Paper> sides) {
    Map<HashLock, Long> cutoffs = Entitlements.cutoffsAt(cluster, sides.getFirst().ledger());
    long late = 0;
    long early = 0;
    for (Settlement one : outcomes.settlementsOf(sides.getFirst())) {
      long units = requireNonNull(((Order.Settle) one.order()).securities()).units();
      boolean isLate = requireNonNull(cutoffs.get(one.hash())) > action.recordMillis();
      late += isLate ? units : 0;
      early += isLate ? 0 : units;
    }
    Debt entitled = new Debt(late, amountOf(action, late), false);
    int tradeDay =
        sides.stream()
            .flatMap(side -> Stream.ofNullable(orderOf(side).byName()))
            .mapToInt(ByName::tradeDay)
            .max()
            .orElse(0);
    if (action.exDay() != 0 && tradeDay != 0) {
      return Set.of(
          tradeDay < action.exDay() ? entitled : new Debt(-early, -amountOf(action, early), false));
    } else if (late == 0 || early > 0 || orderOf(sides.getFirst()).date().isStated()) {
      return Set.of(entitled); // Every stated date is one that had opened by the record time.
    }
    return orderOf(sides.getFirst()).byName() != null
        ? Set.of(entitled, Debt.NONE)
        : Set.of(new Debt(late, entitled.amount, true), Debt.NONE);
  }

  private static long amountOf(ActionTerms action, long quantity) {
    return quantity * action.numerator() / action.denominator();
  }

  private static Order.Settle orderOf(Paper paper) {
    return (Order.Settle) paper.request().order();
  }
}
