package org.tidewater.ledger.corporate;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    Map<Asset, Long> spare = new TreeMap<>();
    Map<Asset, Long> owed = new TreeMap<>();
    for (Distribution one : due) {
      spare.computeIfAbsent(one.terms().currency(), till.income()::balance);
      if (one.isFunded()) {
        spare.merge(one.terms().currency(), -till.left(one), Long::sum);
      } else if (one.secret == null) {
        owed.merge(one.voucher(), till.left(one), Collector::sum);
      }
    }
    List<Distribution> waiting =
        due.stream().filter(one -> !one.isFunded() && one.secret == null).toList();
    for (Distribution one : waiting) {
      long left = till.left(one);
      long cash = spare.getOrDefault(one.terms().currency(), 0L);
      long raised = owed.getOrDefault(one.voucher(), 0L) - till.unsold(one.voucher());
      // Beyond what its own vouchers have raised, it may take what somebody has put there by hand.
      long byHand = mayLackSales ? 0 : cash - raisedByOthers(one, owed);
      if (context.config().role() != Role.INSTITUTION
          || left <= Math.max(0, Math.max(Math.min(cash, raised), byHand))) {
        one.fundedMillis = Math.max(1, context.nowMillis());
        spare.merge(one.terms().currency(), -left, Long::sum);
        owed.merge(one.voucher(), -left, Long::sum);
      }
    }
    return waiting.stream().filter(Distribution::isFunded).toList();
  }

  /** A voucher that is locked counts as sold, since the cash of a sale may come first. */
  private long raisedByOthers(Distribution one, Map<Asset, Long> owed) {
    return owed.entrySet().stream()
        .filter(other ->
            !other.getKey().equals(one.voucher())
                && one.terms().currency().equals(Vouchers.currencyOf(other.getKey())))
        .mapToLong(other -> Math.max(0, other.getValue() - unlocked(other.getKey())))
        .reduce(0, Collector::sum);
  }

  private long unlocked(Asset voucher) {
    long locked = till.income().balance(voucher) - till.income().available(voucher);
    return Math.max(0, till.unsold(voucher) - locked);
  }
}
