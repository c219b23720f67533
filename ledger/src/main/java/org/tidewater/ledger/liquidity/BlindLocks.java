package org.tidewater.ledger.liquidity;

import java.util.function.BiPredicate;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.protocol.value.Asset;

/**
 * Says when a bid or a transfer may lock. Neither knows if its counterparty is there, and many such
 * locks in turn would keep an account from everybody else.
 */
public final class BlindLocks {
  /** Payers wait at most this long, which is enough for earlier locks to come back. */
  public static final long MARGINS_OF_A_LULL = 4;

  private final Surroundings room;
  private final Lines lines;

  BlindLocks(Surroundings room, Lines lines) {
    this.room = room;
    this.lines = lines;
  }

  public boolean hasLulls() {
    return !room.lulls().isEmpty();
  }

  /** Otherwise the buyer asks first, and locks once its seller has. */
  public boolean mayBid(long number, int priority, ResolvedLeg stake) {
    Asset asset = stake.asset();
    return !onAny(
        number,
        priority,
        stake,
        (buyer, account) -> {
          WaitingLine line = lines.find(account, asset);
          return room.lulls().stopsBid(buyer, account, asset)
              || (priority > 0
                  && (!isLeftFor(buyer, account, asset)
                      || (line != null && line.passes.wouldBidSpoil(buyer))));
        });
  }

  /** Whether a refused payer may try again. */
  public boolean mayRetry(long number, int priority, ResolvedLeg stake) {
    return !onAny(
        number, priority, stake, (payer, account) -> isBusy(payer, account, stake.asset()));
  }

  /** Calls a lull wherever a refused payer may not try again. Returns whether it has one. */
  public boolean callLullToRetry(long number, int priority, ResolvedLeg stake) {
    Asset asset = stake.asset();
    boolean hasLull = false;
    for (int share = 0; share < stake.shares(); share++) {
      Account account = stake.account(share);
      Waiter payer = new Waiter(priority, stake.units(share), number);
      if (isBusy(payer, account, asset)) {
        room.lulls().call(payer, account, asset);
      }
      hasLull |= room.lulls().isFor(payer, account, asset);
    }
    return hasLull;
  }

  /** Calls a lull for a trade that asks with a pass, since its answer may outlast its earmark. */
  public void callLullToAsk(long number) {
    Lines.Place place = lines.placeOf(number);
    if (place != null) {
      room.lulls().call(place.waiter(), place.line().account, place.line().asset);
    }
  }

  /** Whether a payer is to wait for the end of a lull. */
  public boolean waitsForLull(long number, int priority, ResolvedLeg stake) {
    return onAny(
        number,
        priority,
        stake,
        (payer, account) -> {
          Waiter caller = room.lulls().aheadOf(payer, account, stake.asset());
          return caller != null && !goesFirst(payer, caller);
        });
  }

  /** The line may have woken it. Else it must have a chance of settling, and a rank or a need. */
  private boolean goesFirst(Waiter payer, Waiter caller) {
    return (payer.priority() >= caller.priority() && lines.placeOf(payer.number()) != null)
        || (!room.instructions().seemsAbsent(payer.number())
            && (payer.priority() > caller.priority()
                || room.pauseDraw().patienceMillis(payer) == 0));
  }

  private boolean isBusy(Waiter payer, Account account, Asset asset) {
    WaitingLine line = lines.find(account, asset);
    return !isLeftFor(payer, account, asset)
        || (line != null
            && line.passes.wouldSpoil(payer)
            && !room.lulls().isFor(payer, account, asset));
  }

  private boolean isLeftFor(Waiter waiter, Account account, Asset asset) {
    return waiter.need() <= account.available(asset) - room.keptFrom(waiter, account, asset);
  }

  private static boolean onAny(
      long number, int priority, ResolvedLeg stake, BiPredicate<Waiter, Account> test) {
    for (int share = 0; share < stake.shares(); share++) {
      if (test.test(new Waiter(priority, stake.units(share), number), stake.account(share))) {
        return true;
      }
    }
    return false;
  }
}
