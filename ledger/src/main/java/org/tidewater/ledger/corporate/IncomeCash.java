package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Vouchers;

/**
 * Says which actions the cash in {@code income} can pay. What one paying ledger has given never
 * pays an action that names another. Nothing here depends on how far a pass has got.
 */
record IncomeCash(Context context, Till till) {
  /**
   * Marks each action whose cash is all there, the earliest first, and returns those.
   *
   * @param mayLackSales whether some cash may be that of a lost sale which is not yet booked whole
   */
  List<Distribution> setCashAside(List<Distribution> due, boolean mayLackSales) {
    Map<Asset, Long> spare = spareAfter(due);
    Map<Asset, Long> owed = owedFor(due);
    List<Distribution> waiting =
        due.stream().filter(one -> !one.isFunded() && one.secret == null).toList();
    // Those whose earliest action lacks cash. What they raise is kept for it.
    Set<Asset> behind = new TreeSet<>();
    for (Distribution one : waiting) {
      long left = till.left(one);
      long cash = spare.getOrDefault(one.terms().currency(), 0L);
      long raised = owed.getOrDefault(one.voucher(), 0L) - till.unsold(one.voucher());
      // Beyond what its own vouchers have raised, it may take what somebody has put there by hand.
      long byHand = mayLackSales ? 0 : cash - raisedByOthers(one.voucher(), owed);
      if (behind.contains(one.voucher())) {
        byHand -= raisedBy(one.voucher(), owed);
        raised = 0;
      }
      if (context.config().role() != Role.INSTITUTION
          || left <= Math.max(0, Math.max(Math.min(cash, raised), byHand))) {
        one.fundedMillis = Math.max(1, context.nowMillis());
        spare.merge(one.terms().currency(), -left, Long::sum);
        owed.merge(one.voucher(), -left, Long::sum);
      } else {
        behind.add(one.voucher());
      }
    }
    return waiting.stream().filter(Distribution::isFunded).toList();
  }

  /** What the actions of this voucher need beyond all the cash that they could take already. */
  long lacking(Asset voucher, List<Distribution> due) {
    Map<Asset, Long> owed = owedFor(due);
    if (!owed.containsKey(voucher)) {
      return 0;
    }
    long cash = spareAfter(due).getOrDefault(requireNonNull(Vouchers.currencyOf(voucher)), 0L);
    long theirs = Math.max(0, Math.max(0, cash) - raisedByOthers(voucher, owed));
    return Math.max(0, owed.get(voucher) - theirs);
  }

  /** The cash in each currency that no funded action has yet to pay out. */
  private Map<Asset, Long> spareAfter(List<Distribution> due) {
    Map<Asset, Long> spare = new TreeMap<>();
    for (Distribution one : due) {
      spare.computeIfAbsent(one.terms().currency(), till.income()::balance);
      if (one.isFunded()) {
        spare.merge(one.terms().currency(), -till.left(one), Long::sum);
      }
    }
    return spare;
  }

  /** What the actions of each voucher that are not funded have to pay. */
  private Map<Asset, Long> owedFor(List<Distribution> due) {
    Map<Asset, Long> owed = new TreeMap<>();
    due.stream()
        .filter(one -> !one.isFunded() && one.secret == null)
        .forEach(one -> owed.merge(one.voucher(), till.left(one), Collector::sum));
    return owed;
  }

  private long raisedByOthers(Asset voucher, Map<Asset, Long> owed) {
    Asset currency = requireNonNull(Vouchers.currencyOf(voucher));
    return owed.entrySet().stream()
        .filter(other ->
            !other.getKey().equals(voucher) && currency.equals(Vouchers.currencyOf(other.getKey())))
        .mapToLong(other -> raisedBy(other.getKey(), owed))
        .reduce(0, Collector::sum);
  }

  /** A voucher that is locked counts as sold, since the cash of a sale may come first. */
  private long raisedBy(Asset voucher, Map<Asset, Long> owed) {
    return Math.max(0, owed.getOrDefault(voucher, 0L) - unlocked(voucher));
  }

  private long unlocked(Asset voucher) {
    long locked = till.income().balance(voucher) - till.income().available(voucher);
    return Math.max(0, till.unsold(voucher) - locked);
  }
}
