package org.tidewater.ledger.book;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Leg;

/** A leg resolved to the accounts that pay or receive it. Each has a share, counted from 0. */
public final class ResolvedLeg {
  private final Asset asset;
  private final Account account;
  private final long units;

  /** A block's shares after the first. */
  private final ResolvedLeg @Nullable [] others;

  ResolvedLeg(Asset asset, Account account, long units, ResolvedLeg @Nullable [] others) {
    this.asset = asset;
    this.account = account;
    this.units = units;
    this.others = others;
  }

  public static ResolvedLeg of(Account account, Leg leg) {
    return of(account, leg.asset(), leg.amount().units());
  }

  public static ResolvedLeg of(Account account, Asset asset, long units) {
    return new ResolvedLeg(asset, account, units, null);
  }

  public Asset asset() {
    return asset;
  }

  public int shares() {
    return others == null ? 1 : 1 + others.length;
  }

  public Account account(int share) {
    return share(share).account;
  }

  public long units(int share) {
    return share(share).units;
  }

  private ResolvedLeg share(int share) {
    return others == null || share == 0 ? this : others[share - 1];
  }

  /** Whether every account has its share, locked or not. */
  public boolean isCovered() {
    for (int share = 0; share < shares(); share++) {
      if (account(share).balance(asset) < units(share)) {
        return false;
      }
    }
    return true;
  }

  /** Whether every account can pay its share now. */
  public boolean isFunded() {
    for (int share = 0; share < shares(); share++) {
      if (account(share).available(asset) < units(share)) {
        return false;
      }
    }
    return true;
  }
}
