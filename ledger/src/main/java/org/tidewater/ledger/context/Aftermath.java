package org.tidewater.ledger.context;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.tidewater.protocol.value.Asset;

/** What a rebuild leaves for every trade to heed. Those who set it store it. */
public final class Aftermath {
  private final Map<Asset, Long> unbooked = new TreeMap<>();
  private long spentCutoffMillis;

  /**
   * What has left this ledger, and is still in its accounts because nobody has said whose it was.
   */
  public long unbooked(Asset asset) {
    return unbooked.isEmpty() ? 0 : unbooked.getOrDefault(asset, 0L);
  }

  public boolean hasUnbooked(Predicate<Asset> wanted) {
    return unbooked.keySet().stream().anyMatch(wanted);
  }

  public void addUnbooked(Asset asset, long units) {
    if (unbooked.merge(asset, units, Long::sum) == 0) {
      unbooked.remove(asset);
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
