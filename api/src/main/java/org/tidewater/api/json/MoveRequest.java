package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.text.Decimals;
import org.tidewater.protocol.value.Asset;

/**
 * Moves value between two of one ledger's own accounts, at once.
 *
 * @param opening true for an opening position, which an account gets once for each asset
 */
public record MoveRequest(
    String reference,
    String from,
    String to,
    String asset,
    String amount,
    @Nullable Boolean opening) {
  public MoveRequest(String reference, String from, String to, String asset, String amount) {
    this(reference, from, to, asset, amount, null);
  }

  public static MoveRequest of(String reference, String from, String to, Asset asset, long units) {
    return new MoveRequest(reference, from, to, asset.code(), Decimals.format(asset, units));
  }

  public MoveRequest asOpening(boolean is) {
    return new MoveRequest(reference, from, to, asset, amount, is ? true : null);
  }
}
