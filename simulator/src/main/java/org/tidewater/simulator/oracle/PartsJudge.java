package org.tidewater.simulator.oracle;

import static java.util.Objects.requireNonNull;
import static org.tidewater.simulator.layout.TopologyBuilder.CASH;
import static org.tidewater.simulator.layout.TopologyBuilder.SHARES;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.fail.Fail;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.oracle.RebuildJudge.Paper;
import org.tidewater.simulator.world.Violation.Promise;

/**
 * Judges trades that may settle in parts. Each has an account of its own at both ledgers, so their
 * balances show what it has really moved.
 */
public final class PartsJudge {
  /** One trade, and all that its two accounts have been given. */
  public static final class Trade {
    public final Paper sale;
    public final Paper purchase;
    public long shares;
    public long cents;

    public Trade(Paper sale, Paper purchase) {
      this.sale = sale;
      this.purchase = purchase;
    }

    public List<Paper> sides() {
      return List.of(sale, purchase);
    }

    public long quantity() {
      return requireNonNull(orderOf(sale).securities()).units();
    }

    public long amount() {
      return requireNonNull(orderOf(sale).cash()).units();
    }

    public long step() {
      return Math.max(
          Math.max(leastOf(sale), leastOf(purchase)), Math.ceilDiv(quantity(), amount()));
    }

    long cashUpTo(long delivered) {
      return amount() * delivered / quantity();
    }

    /** The most that whole parts can deliver from what it has been given. */
    public long fundedQuantity() {
      long reached = 0;
      for (long next = step(); reached < quantity(); next = Math.min(quantity(), next + step())) {
        if (next > shares || cashUpTo(next) > cents) {
          break;
        }
        reached = next;
      }
      return reached;
    }

    public boolean refusesParts() {
      return sides().stream()
          .map(PartsJudge::orderOf)
          .anyMatch(order -> order.remarks().partRule().isWhole() || Pooling.isGathered(order));
    }

    @Override
    public String toString() {
      return "the trade of %d for %d, in steps of %d".formatted(quantity(), amount(), step());
    }
  }

  private final Cluster cluster;

  public PartsJudge(Cluster cluster) {
    this.cluster = cluster;
  }

  private static Order.Settle orderOf(Paper paper) {
    return (Order.Settle) paper.request().order();
  }

  private static long leastOf(Paper paper) {
    Leg least = orderOf(paper).remarks().partRule().least();
    return least != null
        ? least.amount().units()
        : requireNonNull(orderOf(paper).securities()).units();
  }

  public @Nullable Instruction lookUp(Paper side) {
    return cluster.books(side.ledger()).lookUpBriefly(side.request().client(), side.reference());
  }

  /** As that side's ledger tells it. */
  public long delivered(Paper side) {
    Instruction now = lookUp(side);
    if (now != null && now.status() == Status.SETTLED) {
      return requireNonNull(orderOf(side).securities()).units();
    }
    Match.Parts parts = now == null ? null : now.parts();
    return parts == null ? 0 : parts.quantity();
  }

  /** Once both sides have ended. {@code everOn} are the ledgers that have ever allowed parts. */
  public void judge(Trade trade, Set<LedgerName> everOn) {
    long delivered = delivered(trade.sale);
    long paid = trade.cashUpTo(delivered);
    judgeOutcomes(trade, everOn);
    List<Long> held =
        List.of(
            balance(trade.sale, SHARES),
            balance(trade.sale, CASH),
            balance(trade.purchase, SHARES),
            balance(trade.purchase, CASH));
    if (!held.equals(List.of(trade.shares - delivered, paid, delivered, trade.cents - paid))) {
      throw Promise.NEVER_ONE_LEG.broken(
          "%s had %d shares and %d cents, is said to have delivered %d, and leaves %s"
              .formatted(trade, trade.shares, trade.cents, delivered, held));
    }
  }

  /** Only what its sides are told, for one whose accounts another judge sees to. */
  public void judgeOutcomes(Trade trade, Set<LedgerName> everOn) {
    long delivered = delivered(trade.sale);
    if (delivered != delivered(trade.purchase)) {
      throw Promise.NEVER_ONE_LEG.broken(
          "of %s, the seller is told %d and the buyer %d"
              .formatted(trade, delivered, delivered(trade.purchase)));
    }
    boolean maySplit =
        !trade.refusesParts()
            && trade.sides().stream().map(Paper::ledger).allMatch(everOn::contains);
    trade.sides().forEach(side -> judgeOutcome(trade, lookUp(side), maySplit));
  }

  private static void judgeOutcome(Trade trade, @Nullable Instruction outcome, boolean maySplit) {
    Match.Parts parts = outcome == null ? null : outcome.parts();
    if (outcome == null || (parts == null && outcome.status() != Status.IRREGULAR)) {
      return;
    } else if (parts == null || outcome.status() == Status.IRREGULAR) {
      throw Promise.NEVER_ONE_LEG.broken(trade + " is " + outcome);
    } else if (!maySplit) {
      throw Promise.CONTROL.broken(trade + " was to stay whole, and has " + parts);
    }
    Match.Agreed agreed = requireNonNull(requireNonNull(outcome.match()).agreed());
    boolean mayHaveLostIt =
        outcome.asLost() != null
            && orderOf(trade.purchase).side() == ((Order.Settle) outcome.order()).side();
    if (agreed.cashUnits() != trade.amount() && (agreed.hasAmount() || !mayHaveLostIt)) {
      throw Promise.MATCHING.broken("%s is shown as %s".formatted(trade, agreed));
    }
    long reached = 0;
    for (Match.Part part : parts.settled()) {
      long next = Math.min(trade.quantity(), reached + trade.step());
      if (part.quantity() != next - reached
          || part.cashUnits() != trade.cashUpTo(next) - trade.cashUpTo(reached)) {
        throw Promise.MATCHING.broken("%s has %s after %d".formatted(trade, part, reached));
      }
      reached = next;
    }
    boolean isPartly = reached > 0 && reached < trade.quantity();
    if (isPartly != (outcome.status() == Status.PARTLY_SETTLED)
        || (reached == trade.quantity()) != (outcome.status() == Status.SETTLED)) {
      throw Promise.MATCHING.broken(
          "%s is %s after %d".formatted(trade, outcome.status(), reached));
    }
  }

  /** A fail is for what was left, and that and what had settled are the whole. */
  public void judgeFails(LedgerName ledger, List<Trade> trades) {
    Fail.standing(() ->
            cluster
                .books(ledger)
                .postings()
                .actions(0, Long.MAX_VALUE)
                .map(JournalLine.Acted::action))
        .map(Fail::of)
        .forEach(fail -> {
          Trade trade =
              trades.stream()
                  .filter(one ->
                      one.sides().stream()
                          .anyMatch(side -> side.reference().value().equals(fail.reference())))
                  .findAny()
                  .orElseThrow();
          if (requireNonNull(fail.securities()).amount().units() + fail.settledUnits()
                  != trade.quantity()
              || fail.settledUnits() % trade.step() != 0
              || fail.settledUnits() > delivered(trade.sale)) {
            throw Promise.MATCHING.broken(trade + " has " + fail);
          }
        });
  }

  private long balance(Paper side, Asset asset) {
    AccountPath account =
        requireNonNull(orderOf(side).securities()).allocations().getFirst().account();
    Balances read =
        cluster.books(side.ledger()).balances(new BalanceQuery(account, null, asset, 0, null, 1));
    if (!(read instanceof Balances.Page page)) {
      throw Promise.CONSERVATION.broken(side.ledger() + " answers " + read);
    }
    return page.totals().isEmpty() ? 0 : page.totals().getFirst().balance().units();
  }
}
