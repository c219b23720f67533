package org.tidewater.ledger;

import static org.tidewater.ledger.Contest.NEVER;
import static org.tidewater.ledger.command.Status.EXPIRED;
import static org.tidewater.ledger.command.Status.LOCKED;
import static org.tidewater.ledger.command.Status.PENDING;
import static org.tidewater.ledger.command.Status.SHORT;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tidewater.ledger.Contest.Entrant;
import org.tidewater.ledger.Contest.Fate;
import org.tidewater.ledger.Contest.Seen;
import org.tidewater.ledger.Contest.Sight;

/**
 * The rules of docs/integrate/liquidity.md, one method for each, with the manual's own figures. It
 * has no lines and no claims: after every command it adds up what look-ups and balances say, and it
 * knows when each counterparty was really there.
 */
final class NaiveAllocator {
  private static final long LEAST_PATIENCE_MILLIS = 1_750;
  private static final long MOST_PATIENCE_MILLIS = 2_000;
  private static final long ROUND_MILLIS = 250;
  private static final long LONGEST_REST_MILLIS = 4_100;
  private static final long AFTER_A_STALL_MILLIS = 5_000;
  private static final long UNPAUSED_MILLIS = 4_000;
  private static final long LEAST_TERM_MILLIS = 3_250;
  private static final long TERM_AN_ABSENTEE_MILLIS = 100;
  private static final int HOPS_OF_A_ROUND_TRIP = 8;

  private final Contest.Outcome outcome;
  private final Set<String> breaches = new LinkedHashSet<>();

  /** When each was first free to ask for its counterparty. */
  private final Map<Entrant, Long> askedMillis = new LinkedHashMap<>();

  private final Map<Entrant, Long> heldBackMillis = new LinkedHashMap<>();
  private final Map<Entrant, Long> idleMillis = new LinkedHashMap<>();
  private final Map<Entrant, Long> couldSettleMillis = new LinkedHashMap<>();

  // For each account: since when it has held covered instructions back, and when it last did.
  private final long[] holdingSinceMillis = {NEVER, NEVER};
  private final long[] lastHeldMillis = {-NEVER, -NEVER};

  private long stallOverMillis = -NEVER;
  private final Set<Entrant> haveWaited = new LinkedHashSet<>();

  private NaiveAllocator(Contest.Outcome outcome) {
    this.outcome = outcome;
  }

  static Set<String> breachesOf(Contest.Outcome outcome) {
    NaiveAllocator model = new NaiveAllocator(outcome);
    for (int next = 1; next < outcome.sights().size(); next++) {
      Sight before = outcome.sights().get(next - 1);
      Sight after = outcome.sights().get(next);
      model.follow(before, after.millis());
      for (Entrant one : before.open().keySet()) {
        model.noFundsLieIdle(one, before, after.millis());
        model.absenteesHoldNobodyBackForLong(one, before, after.millis());
        model.pausesLeaveTime(one, before);
      }
      model.notePayments(before, after);
      for (Entrant one : after.open().keySet()) {
        model.theHigherIsFundedFirst(one, before, after);
        model.nothingIsLostToALowerOne(one, before, after);
      }
    }
    outcome.fates().forEach(model::whatCouldSettleDoes);
    return model.breaches;
  }

  /** Rule 3: the wait on an account starts again once it has paid one that had to wait. */
  private void notePayments(Sight before, Sight after) {
    before
        .open()
        .forEach((one, seen) -> {
          if (seen.status() == SHORT || seen.pausedUntilMillis() != 0) {
            haveWaited.add(one);
          }
          for (int account : one.accounts()) {
            if (haveWaited.contains(one)
                && seen.status() == LOCKED
                && before.balances().get(account) - after.balances().get(account) == one.need()) {
              heldBackMillis.keySet().removeIf(other -> other.accounts().contains(account));
            }
          }
        });
  }

  private void follow(Sight sight, long untilMillis) {
    stallOverMillis = sight.isStalled() ? untilMillis + AFTER_A_STALL_MILLIS : stallOverMillis;
    for (int account = 0; account < holdingSinceMillis.length; account++) {
      if (sight.millis() > lastHeldMillis[account] + MOST_PATIENCE_MILLIS) {
        holdingSinceMillis[account] = NEVER;
      }
    }
    sight
        .open()
        .forEach((one, seen) -> {
          boolean isPaused = seen.pausedUntilMillis() != 0;
          if (seen.status() == LOCKED || (seen.status() == PENDING && !isPaused)) {
            askedMillis.putIfAbsent(one, sight.millis());
          }
          for (int account : one.accounts()) {
            if (seen.status() == SHORT && one.need() <= sight.balances().get(account)) {
              holdingSinceMillis[account] = Math.min(holdingSinceMillis[account], sight.millis());
              lastHeldMillis[account] = untilMillis;
            } else if (isPaused) {
              lastHeldMillis[account] = untilMillis;
            }
          }
        });
  }

  /** Rule 1: a short instruction that fits beside all that are funded is funded too. */
  private void noFundsLieIdle(Entrant one, Sight sight, long untilMillis) {
    boolean fits =
        sight.open().get(one).status() == SHORT
            && one.accounts().stream()
                .allMatch(account ->
                    one.need()
                        <= sight.available().get(account)
                            - needs(sight, account, (other, seen) -> seen.status() == PENDING)
                            - savedUp(one, sight, account));
    idleMillis.put(one, fits ? idleMillis.getOrDefault(one, 0L) + untilMillis - sight.millis() : 0);
    check(
        idleMillis.get(one) <= ROUND_MILLIS + outcome.hopMillis(),
        one,
        "is short of idle funds",
        sight);
  }

  /** Rule 1: nobody is funded with what a short one of a higher priority could have had. */
  private void theHigherIsFundedFirst(Entrant taker, Sight before, Sight after) {
    Seen earlier = before.open().get(taker);
    Seen now = after.open().get(taker);
    if (earlier == null || earlier.status() != SHORT || !isFunded(now)) {
      return;
    }
    for (Entrant higher : before.open().keySet()) {
      boolean isPassedOver =
          higher.priority() > taker.priority()
              && higher.readyMillis() < higher.dueMillis()
              && Stream.of(before, after)
                  .map(sight -> sight.open().get(higher))
                  .allMatch(seen -> seen != null && seen.status() == SHORT)
              && fits(higher, after, other -> !other.equals(taker))
              && !fits(higher, after, _ -> true);
      check(!isPassedOver, taker, "was funded before a higher priority", after);
    }
  }

  private static boolean fits(Entrant one, Sight sight, Predicate<Entrant> beside) {
    return one.accounts().stream()
        .allMatch(account ->
            one.need()
                <= sight.balances().get(account)
                    - needs(sight, account, (other, its) -> beside.test(other) && isFunded(its)));
  }

  private static boolean isFunded(Seen seen) {
    return seen.status() == PENDING || seen.status() == LOCKED;
  }

  /**
   * Rule 4: once others have been paid, the rest may be saved for one that lacks less than they
   * took.
   */
  private static long savedUp(Entrant one, Sight sight, int account) {
    long balance = sight.balances().get(account);
    return needs(
        sight,
        account,
        (large, seen) ->
            seen.status() == SHORT
                && large.priority() >= one.priority()
                && large.need() > balance
                && 2 * (large.need() - balance) <= Contest.BALANCE - balance);
  }

  /** Rule 2: a lock takes only what the funded instructions of higher priorities leave. */
  private void nothingIsLostToALowerOne(Entrant taker, Sight before, Sight after) {
    if (!hasLocked(taker, before, after)) {
      return;
    }
    for (int account : taker.accounts()) {
      long kept =
          needs(
              after,
              account,
              (higher, seen) ->
                  higher.priority() > taker.priority()
                      && seen.status() == PENDING
                      && isCovered(higher, after)
                      && before.open().containsKey(higher)
                      && before.open().get(higher).status() != SHORT
                      && keepsItsFunds(higher, seen, after.millis()));
      long takenByHigher =
          needs(
              after,
              account,
              (other, _) -> other.priority() > taker.priority() && hasLocked(other, before, after));
      check(
          kept <= after.available().get(account) + takenByHigher,
          taker,
          "took the funds of a higher priority",
          after);
    }
  }

  /** Where rules 2 and 3 conflict, rule 3 wins over a late counterparty and over a newcomer. */
  private boolean keepsItsFunds(Entrant one, Seen seen, long nowMillis) {
    long holdingMillis =
        one.accounts().stream()
            .mapToLong(account -> holdingSinceMillis[account])
            .min()
            .orElseThrow();
    long sinceMillis = askedMillis.getOrDefault(one, nowMillis);
    boolean isNewcomer = one.dueMillis() >= holdingMillis + LEAST_PATIENCE_MILLIS;
    return seen.pausedUntilMillis() != 0
        || (!isNewcomer && one.readyMillis() < one.dueMillis())
        || nowMillis < Math.min(sinceMillis, holdingMillis) + LEAST_PATIENCE_MILLIS;
  }

  /** Rule 3: counts the time in which only absentees are between a ready one and its funds. */
  private void absenteesHoldNobodyBackForLong(Entrant one, Sight sight, long untilMillis) {
    Seen seen = sight.open().get(one);
    boolean couldSettle =
        sight.millis()
                >= Math.max(Math.max(one.dueMillis(), heardMillis(one)), stallOverMillis(one))
            && seen.status() != LOCKED
            && one.accounts().stream()
                .allMatch(account ->
                    one.need()
                        <= sight.balances().get(account)
                            - needs(sight, account, (rival, its) -> isRival(one, rival, its, sight))
                            - savedUp(one, sight, account));
    long millis = untilMillis - sight.millis();
    couldSettleMillis.put(one, couldSettle ? couldSettleMillis.getOrDefault(one, 0L) + millis : 0);
    boolean isBehindAPause =
        one.accounts().stream()
            .anyMatch(
                account -> needs(sight, account, (_, its) -> its.pausedUntilMillis() != 0) > 0);
    if (couldSettle && !isBehindAPause) {
      check(
          heldBackMillis.merge(one, millis, Long::sum) <= longestWaitMillis(one),
          one,
          "was held back for over " + longestWaitMillis(one) + " ms",
          sight);
    }
  }

  /** The bank is not on the route of a transfer of shares. */
  private long stallOverMillis(Entrant one) {
    return one.isPayment() && !outcome.paymentsAreOfCash() && noneWaitsOutTheStallAheadOf(one)
        ? -NEVER
        : stallOverMillis;
  }

  /** Rule 2 holds through a stall on a higher priority's own route. */
  private boolean noneWaitsOutTheStallAheadOf(Entrant one) {
    return outcome.fates().stream()
        .map(Fate::entrant)
        .noneMatch(other -> !other.isPayment() && other.priority() > one.priority());
  }

  private static boolean isRival(Entrant one, Entrant rival, Seen its, Sight sight) {
    return !rival.equals(one)
        && rival.readyMillis() <= sight.millis()
        && (its.status() == PENDING || its.status() == LOCKED);
  }

  /** A payer hears of a late receiver only at its next try. */
  private static long heardMillis(Entrant one) {
    boolean isLatePayment = one.isPayment() && one.readyMillis() > one.dueMillis();
    return one.readyMillis() + (isLatePayment ? LONGEST_REST_MILLIS : 0);
  }

  /** Two seconds on each account, its own try, and a round for each absentee after the first. */
  private long longestWaitMillis(Entrant one) {
    long payments = absentees(one, true);
    long rounds = Math.max(0, payments - 1);
    for (long trades = absentees(one, false) - (payments == 0 ? 1 : 0); trades > 0; trades /= 4) {
      rounds++;
    }
    long tripMillis = HOPS_OF_A_ROUND_TRIP * outcome.hopMillis();
    return one.accounts().size() * MOST_PATIENCE_MILLIS
        + tripMillis
        + rounds * (ROUND_MILLIS + tripMillis);
  }

  private long absentees(Entrant one, boolean arePayments) {
    return outcome.fates().stream()
        .map(Fate::entrant)
        .filter(other -> !other.equals(one) && other.readyMillis() > other.dueMillis())
        .filter(other -> other.isPayment() == arePayments)
        .count();
  }

  /** Rule 5: a pause takes at most a quarter of the time left to one that it holds back. */
  private void pausesLeaveTime(Entrant one, Sight sight) {
    Seen seen = sight.open().get(one);
    long spareMillis = Math.max(0, seen.expiryMillis() - UNPAUSED_MILLIS - sight.millis());
    int account = one.accounts().getFirst();
    boolean isInLine = one.accounts().size() == 1 && seen.status() == SHORT && seen.attempts() == 0;
    if (isInLine && one.need() <= sight.available().get(account)) {
      long tooLong =
          needs(
              sight,
              account,
              (other, its) ->
                  other.priority() >= one.priority()
                      && (other.priority() > 0 || other.accounts().size() == 1)
                      && its.pausedUntilMillis() != 0
                      && its.pausedUntilMillis() > sight.millis() + spareMillis / 4);
      check(tooLong == 0, one, "waits behind too long a pause", sight);
    }
  }

  /** Rules 3 and 5 together: pauses and all, one that had the time does not expire. */
  private void whatCouldSettleDoes(Fate fate) {
    Entrant one = fate.entrant();
    long absentees = absentees(one, true) + absentees(one, false);
    long termMillis =
        one.accounts().size() * LEAST_TERM_MILLIS + absentees * TERM_AN_ABSENTEE_MILLIS;
    if (fate.status() == EXPIRED
        && couldSettleMillis.get(one) > Math.min(termMillis, longestWaitMillis(one))) {
      breaches.add("%d expired though ready and covered".formatted(one.id()));
    }
  }

  private static boolean isCovered(Entrant one, Sight sight) {
    return one.accounts().stream().allMatch(account -> one.need() <= sight.balances().get(account));
  }

  private static boolean hasLocked(Entrant one, Sight before, Sight after) {
    Seen earlier = before.open().get(one);
    return after.open().get(one).attempts() > (earlier == null ? 0 : earlier.attempts());
  }

  private static long needs(Sight sight, int account, BiPredicate<Entrant, Seen> counts) {
    long sum = 0;
    for (var one : sight.open().entrySet()) {
      if (one.getKey().accounts().contains(account) && counts.test(one.getKey(), one.getValue())) {
        sum += one.getKey().need();
      }
    }
    return sum;
  }

  private void check(boolean holds, Entrant one, String breach, Sight sight) {
    String start = one.id() + " " + breach;
    if (!holds && breaches.stream().noneMatch(earlier -> earlier.startsWith(start))) {
      breaches.add(start + " at " + sight.millis());
    }
  }
}
