package org.tidewater.api.json;

import org.tidewater.api.text.Decimals;
import org.tidewater.protocol.value.Asset;

/** Moves value between two of one ledger's own accounts, at once. */
public record MoveRequest(String reference, String from, String to, String asset, String amount) {
  public static MoveRequest of(String reference, String from, String to, Asset asset, long units) {
    return new MoveRequest(reference, from, to, asset.code(), Decimals.format(asset, units));
  }
}
