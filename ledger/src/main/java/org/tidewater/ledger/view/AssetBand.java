package org.tidewater.ledger.view;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;

/**
 * The assets that a page of balances covers. A listing of very many goes through its accounts once
 * for each band of them, so that every page is bounded and still adds up.
 *
 * @param after a packed asset, which is left out
 * @param through another, which is included; 0 if the page is to choose it
 */
public record AssetBand(long after, long through) {
  public static final int MOST_ASSETS = 16_384;
  public static final AssetBand ALL = new AssetBand(0, Long.MAX_VALUE);
  public static final AssetBand FIRST = new AssetBand(0, 0);

  public boolean covers(Asset asset) {
    return asset.packed() > after && (through == 0 || asset.packed() <= through);
  }

  /** With its end chosen from the assets that it covers, in order. */
  public AssetBand closedOver(long[] assets) {
    return through != 0
        ? this
        : new AssetBand(
            after, assets.length > MOST_ASSETS ? assets[MOST_ASSETS - 1] : Long.MAX_VALUE);
  }

  public @Nullable AssetBand next() {
    return through == Long.MAX_VALUE ? null : new AssetBand(through, 0);
  }
}
