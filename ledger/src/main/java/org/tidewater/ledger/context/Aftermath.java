package org.tidewater.ledger.context;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;

/** What a rebuild leaves for every trade to heed. Those who set it store it. */
public final class Aftermath {
  private final Map<Asset, Long> unbooked = new TreeMap<>();

  /** The part of that which is known to be children's, and waits for their omnibus to be funded. */
  private final Map<Asset, Long> owedByChildren = new TreeMap<>();

  /** The credits to each child that wait in suspense for their debits. */
  private final Map<LedgerName, Map<Asset, Long>> withheld = new TreeMap<>();

  private long spentCutoffMillis;
  private BiPredicate<LedgerName, Asset> debtors = (_, _) -> false;

  /**
   * What has left this ledger, and is still in its accounts because nobody has said whose it was.
   */
  public long unbooked(Asset asset) {
    return unbooked.isEmpty() ? 0 : unbooked.getOrDefault(asset, 0L);
  }

  /** Whether some of that may have left one of this ledger's own accounts. */
  public boolean mayOweItself(Asset asset) {
    return unbooked(asset) > 0 && unbooked(asset) > owedByChildren.getOrDefault(asset, 0L);
  }

  /** Whether some of that may be this child's, which was lost too and could spend it again. */
  public boolean mayOwe(LedgerName child, Asset asset) {
    return debtors.test(child, asset);
  }

  public void findDebtorsBy(BiPredicate<LedgerName, Asset> test) {
    debtors = test;
  }

  public boolean hasUnbooked(Predicate<Asset> wanted) {
    return unbooked.keySet().stream().anyMatch(wanted);
  }

  public void addUnbooked(Asset asset, long units, boolean isChilds) {
    if (isChilds && owedByChildren.merge(asset, units, Long::sum) == 0) {
      owedByChildren.remove(asset);
    }
    if (unbooked.merge(asset, units, Long::sum) == 0) {
      unbooked.remove(asset);
    }
  }

  /** What this child has been told is its own, and is not yet in its omnibus. */
  public long withheld(LedgerName child, Asset asset) {
    return withheld.isEmpty() ? 0 : withheld.getOrDefault(child, Map.of()).getOrDefault(asset, 0L);
  }

  public boolean withholds(LedgerName child, Predicate<Asset> wanted) {
    return withheld.getOrDefault(child, Map.of()).keySet().stream().anyMatch(wanted);
  }

  public void addWithheld(LedgerName child, Asset asset, long units) {
    Map<Asset, Long> its = withheld.computeIfAbsent(child, _ -> new TreeMap<>());
    if (its.merge(asset, units, Long::sum) == 0) {
      its.remove(asset);
      withheld.remove(child, Map.of());
    }
  }

  /** Rule 10: the venues have forgotten which attempts up to this cut-off were used. */
  public long spentCutoffMillis() {
    return spentCutoffMillis;
  }

  public void spendCutoffsUpTo(long millis) {
    spentCutoffMillis = millis;
  }
}
