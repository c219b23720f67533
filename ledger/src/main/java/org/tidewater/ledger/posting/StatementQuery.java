package org.tidewater.ledger.posting;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;

/**
 * Asks for the movements of a period.
 *
 * @param account an account, a group or a child's omnibus; null for the whole ledger
 * @param asset only this asset, or null for all
 * @param fromMillis the first instant of the period, by the log's clock
 * @param toMillis the first instant after it
 */
public record StatementQuery(
    @Nullable AccountPath account, @Nullable Asset asset, long fromMillis, long toMillis) {

  boolean covers(AccountPath path, Asset held) {
    return (asset == null || asset.hasCodeOf(held)) && (account == null || account.contains(path));
  }
}
