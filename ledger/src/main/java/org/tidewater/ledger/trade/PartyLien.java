package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNullElse;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.liquidity.Strength;

/**
 * When a party keeps its stake from lower priorities. Its lien is firm while the delay is its own
 * side's, and soft while it waits only for a counterparty that may never come.
 */
record PartyLien(Parties parties, PartyRow row) {
  /** It is set aside, and will start as soon as it may. */
  void takeFirm() {
    if (mayTake()) {
      take(Strength.FIRM);
    }
  }

  /** One that starts as it arrives, on accounts where nobody waits, needs none until it fails. */
  void takeIfAtRisk() {
    if (mayTake()
        && (row.failures() > 0 || row.startsLate() || parties.room().isContested(stake()))) {
      take(requireNonNullElse(parties.room().strengthOfLien(row.number()), Strength.SOFT));
    }
  }

  /**
   * A transfer, or a bid, may have found nobody. Any other lock had a counterparty, but one that is
   * matched again and again and never pays is as good as absent.
   */
  void refunded() {
    if (mayTake()) {
      boolean wasBlind = !row.has(IN) || (!row.holdsSecret() && row.failures() == 0);
      boolean isInDoubt = wasBlind || StallWatch.keepsFailing(row);
      take(stalls().isExcused(row) || !isInDoubt ? Strength.FIRM : Strength.SOFT);
    }
  }

  void rests() {
    if (row.isRefusedPayer()) {
      weaken(Strength.SOFT);
      if (StallWatch.hasLostPatience(row)) {
        parties.room().lapseLien(row.number(), 0);
      }
    }
  }

  /** It keeps its lien however long it has been refused, so that lower locks leave it a try. */
  void skips() {
    weaken(Strength.SOFT);
  }

  /** A payer waits for the end of a lull. Unless it has been refused, the delay is not its own. */
  void givesWay() {
    if (row.isRefusedPayer()) {
      rests();
    } else {
      takeFirm();
    }
  }

  /** Once a party waits only for its counterparty, it may not hold others up for long. */
  void asks() {
    if (row.priority() > 0) {
      weaken(stalls().asksLate(row) ? Strength.ASKING : Strength.SOFT);
      parties.room().limitLien(row.number(), stalls().patienceMillis(row));
    }
  }

  /** Its bid would have kept its cash, even on an account where nobody waits. */
  void asksInPlaceOfBid() {
    if (mayTake() && parties.room().strengthOfLien(row.number()) == null) {
      take(Strength.SOFT);
      asks();
    }
  }

  private void weaken(Strength strength) {
    if (!stalls().isExcused(row) && parties.room().strengthOfLien(row.number()) == Strength.FIRM) {
      take(strength);
    }
  }

  /** The lowest priority has nobody to keep its funds from. */
  private boolean mayTake() {
    return row.priority() > 0
        && row.has(OUT)
        && row.giving() == PartyRow.Giving.OPEN
        && row.isWilling();
  }

  private void take(Strength strength) {
    parties.waits().takeLien(row, stake(), strength);
  }

  private ResolvedLeg stake() {
    return row.stake(OUT, parties.book());
  }

  private StallWatch stalls() {
    return parties.waits().stalls();
  }
}
