package org.tidewater.ledger;

import static org.tidewater.ledger.Contest.BALANCE;
import static org.tidewater.ledger.Contest.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.tidewater.ledger.Contest.Entrant;
import org.tidewater.ledger.Contest.Fate;
import org.tidewater.ledger.command.Status;

/**
 * What docs/liquidity.md promises of a {@link Contest}. It knows nothing of lines or liens, only
 * who was ready when, and who settled when.
 */
record ContestRules(Contest.Outcome outcome) {
  /** What one that is instructed 10 s before its deadline has until it expires. */
  private static final long LEAST_TERM_MILLIS = 3_250;

  private static final int CROWD = 10;
  private static final long TRY_MILLIS = 100;
  private static final long URGENT_MILLIS = 5_000;
  private static final long ASKERS_PATIENCE_MILLIS = 1_500;
  private static final long PAYERS_PATIENCE_MILLIS = 20_000;
  private static final long LONGEST_REST_MILLIS = 4_100;
  private static final long ROUND_TRIP_MILLIS = 500;

  /** A stall's liens outlast it by so much, and the last of them has its time to ask. */
  private static final long AFTER_A_STALL_MILLIS = 11_000;

  List<String> breaches() {
    List<String> breaches = new ArrayList<>();
    for (Fate fate : outcome.fates()) {
      if (expiredThoughCovered(fate)) {
        breaches.add("%d expired though ready and covered".formatted(fate.entrant().id()));
      }
      for (Fate higher : outcome.fates()) {
        if (tookFundsOf(fate, higher) && !tookLeftovers(fate, higher) && !mayPass(fate, higher)) {
          breaches.add(
              "%d took the funds of %d".formatted(fate.entrant().id(), higher.entrant().id()));
        }
      }
    }
    return breaches;
  }

  private boolean expiredThoughCovered(Fate fate) {
    long fromMillis =
        Math.max(
            startMillis(fate),
            fate.entrant().readyMillis() + LONGEST_REST_MILLIS * (isLate(fate) ? 1 : 0));
    if (outcome.stallMillis() < fate.expiryMillis()) {
      fromMillis = Math.max(fromMillis, outcome.stallEndMillis() + AFTER_A_STALL_MILLIS);
    }
    return fate.status() == Status.EXPIRED
        && fate.expiryMillis() - fromMillis >= leastTermMillis(fate)
        && isCovered(fate, fate.expiryMillis())
        && outcome.fates().stream().noneMatch(higher -> wasKeptFor(higher, fate));
  }

  /** Whether a higher priority was ready as it expired, and then took what it needed. */
  private boolean wasKeptFor(Fate higher, Fate expired) {
    return higher.entrant().priority() > expired.entrant().priority()
        && higher.lockedMillis() != NEVER
        && Math.max(startMillis(higher), higher.entrant().readyMillis()) <= expired.expiryMillis()
        && !isCovered(expired, higher.lockedMillis());
  }

  /** A block waits on one account at a time, and a crowd ahead has to be tried one by one. */
  private long leastTermMillis(Fate fate) {
    long ahead =
        outcome.fates().stream()
            .filter(other -> other.entrant().priority() > fate.entrant().priority())
            .count();
    return fate.entrant().accounts().size() * LEAST_TERM_MILLIS
        + (ahead < CROWD ? 0 : ahead * TRY_MILLIS);
  }

  private boolean tookFundsOf(Fate lower, Fate higher) {
    long atMillis = lower.lockedMillis();
    return atMillis != NEVER
        && higher.entrant().priority() > lower.entrant().priority()
        && atMillis < Math.min(higher.lockedMillis(), higher.expiryMillis() - ROUND_TRIP_MILLIS)
        && isCovered(higher, atMillis - 1)
        && !isCovered(higher, atMillis)
        && outcome.fates().stream().filter(other -> other.lockedMillis() == atMillis).count() == 1;
  }

  /** One that does not fit beside those ahead of it blocks nobody who does. */
  private boolean tookLeftovers(Fate lower, Fate higher) {
    long atMillis = lower.lockedMillis();
    for (int account : higher.entrant().accounts()) {
      Set<Long> leftovers = new TreeSet<>(List.of(BALANCE - taken(account, atMillis - 1)));
      for (Fate ahead : outcome.fates()) {
        if (!ahead.equals(higher)
            && ahead.entrant().priority() >= higher.entrant().priority()
            && ahead.entrant().accounts().contains(account)
            && startMillis(ahead) <= atMillis
            && atMillis < Math.min(ahead.lockedMillis(), ahead.expiryMillis())) {
          leftovers.addAll(leftovers.stream().map(left -> left - ahead.entrant().need()).toList());
        }
      }
      long least = lower.entrant().accounts().contains(account) ? lower.entrant().need() : 0;
      if (leftovers.stream().anyMatch(left -> least <= left && left < higher.entrant().need())) {
        return true;
      }
    }
    return false;
  }

  private boolean mayPass(Fate lower, Fate higher) {
    long atMillis = lower.lockedMillis();
    Entrant high = higher.entrant();
    // One that starts as it arrives is in a plain race until it has been answered.
    boolean isRace =
        atMillis
            < high.dueMillis() + (high.isDated() && high.dueMillis() == 0 ? 0 : ROUND_TRIP_MILLIS);
    long unheardMillis = high.isPayment() ? LONGEST_REST_MILLIS : 0;
    boolean seemsAbsent =
        isLate(higher) && atMillis < high.readyMillis() + unheardMillis + ROUND_TRIP_MILLIS;
    long waitedMillis = atMillis - startMillis(higher);
    if (isRace || !seemsAbsent) {
      return isRace;
    } else if (!high.isPayment()) {
      return waitedMillis >= ASKERS_PATIENCE_MILLIS || !high.isDated() || isPressed(lower);
    }
    // Its patience is counted in refunds, which come faster in its own last seconds.
    return waitedMillis >= PAYERS_PATIENCE_MILLIS
        || higher.expiryMillis() - atMillis < ASKERS_PATIENCE_MILLIS
        || isPressed(lower);
  }

  /** Whether it, or one that it outranks, could not be kept waiting any longer. */
  private boolean isPressed(Fate taker) {
    long atMillis = taker.lockedMillis();
    return outcome.fates().stream()
        .filter(one -> one.equals(taker) || one.entrant().priority() < taker.entrant().priority())
        .filter(one -> atMillis - startMillis(one) >= ASKERS_PATIENCE_MILLIS)
        .anyMatch(one ->
            one.expiryMillis() - atMillis <= URGENT_MILLIS
                || atMillis - startMillis(one) >= PAYERS_PATIENCE_MILLIS);
  }

  private static boolean isLate(Fate fate) {
    return fate.entrant().readyMillis() > fate.entrant().dueMillis();
  }

  private long startMillis(Fate fate) {
    return Math.max(fate.entrant().dueMillis(), outcome.creditMillis());
  }

  /** Whether those who had settled by then left it enough in each of its accounts. */
  private boolean isCovered(Fate fate, long atMillis) {
    return fate.entrant().accounts().stream()
        .allMatch(account -> fate.entrant().need() <= BALANCE - taken(account, atMillis));
  }

  private long taken(int account, long atMillis) {
    return outcome.fates().stream()
        .filter(one -> one.lockedMillis() <= atMillis && one.entrant().accounts().contains(account))
        .mapToLong(one -> one.entrant().need())
        .sum();
  }
}
