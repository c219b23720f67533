package org.tidewater.ledger.view;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.ActionId;

/**
 * A trade that settled on the wrong side of a record time. Nothing pays it by itself.
 *
 * @param owes whether this side was paid and owes the proceeds, or is owed them
 * @param isInDoubt the ledgers cannot tell whether the buyer was entitled
 */
public record MarketClaim(
    ActionId action,
    ClientId client,
    Reference reference,
    boolean owes,
    boolean isInDoubt,
    List<Share> shares) {
  /** One account's part. */
  public record Share(AccountPath account, long quantity, long amount) {}

  /** Where a listing goes on: at that share of that client's claim with that number. */
  public record Place(ClientId client, long number, int share) {}

  /** The first and the last may have only some of their shares. */
  public record Page(List<MarketClaim> claims, @Nullable Place next) {}

  public MarketClaim withShares(int from, int to) {
    return new MarketClaim(action, client, reference, owes, isInDoubt, shares.subList(from, to));
  }
}
