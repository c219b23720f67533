package org.tidewater.api.json;

import org.tidewater.api.text.Decimals;
import org.tidewater.protocol.value.Asset;

/** Issues into, or redeems from, one of a root's own accounts. */
public record SupplyRequest(String reference, String account, String asset, String amount) {
  public static SupplyRequest of(String reference, String account, Asset asset, long units) {
    return new SupplyRequest(reference, account, asset.code(), Decimals.format(asset, units));
  }
}
