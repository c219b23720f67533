package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Decimals;
import org.tidewater.protocol.value.Asset;

/**
 * Issues into, or redeems from, one of a root's own accounts.
 *
 * @param opening for an issue, as in {@link MoveRequest}
 */
public record SupplyRequest(
    String reference, String account, String asset, String amount, @Nullable Boolean opening) {
  public SupplyRequest(String reference, String account, String asset, String amount) {
    this(reference, account, asset, amount, null);
  }

  public static SupplyRequest of(String reference, String account, Asset asset, long units) {
    return new SupplyRequest(reference, account, asset.code(), Decimals.format(asset, units));
  }

  public SupplyRequest asOpening(boolean is) {
    return new SupplyRequest(reference, account, asset, amount, is ? true : null);
  }
}
