package org.tidewater.ledger.book;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** A leg resolved to the accounts that pay or receive it. */
public record Stake(Asset asset, List<Share> shares) {
  /** One account's part. */
  public record Share(Account account, long units) {}

  public static Stake of(Account account, Leg leg) {
    return new Stake(leg.asset(), List.of(new Share(account, leg.amount().units())));
  }

  /** The first share that its account cannot pay now, or null if all can. */
  public @Nullable Share shortfall() {
    for (Share share : shares) {
      if (share.account().available(asset) < share.units()) {
        return share;
      }
    }
    return null;
  }

  public boolean isFunded() {
    return shortfall() == null;
  }
}
