package org.tidewater.ledger.liquidity;

import static org.tidewater.ledger.command.Order.Settle.MAX_PRIORITY;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.table.Rows;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Asset;

/**
 * Those who wait for one asset in one account, and those who have a claim on it. It is only an
 * index of their rows. What a line must remember besides is in its {@link LineRow}.
 */
@SuppressWarnings("EnumOrdinal") // Groups are numbered in memory only.
final class Line {
  private static final int PRIORITIES = MAX_PRIORITY + 1;
  private static final Approach[] APPROACHES = Approach.values();

  final Account account;
  final Asset asset;
  int slot;
  int rowSlot = Rows.NONE;

  /** How many have a reservation that this line gave them. */
  int reservations;

  @Nullable Backlog backlog;

  // Within one step.
  boolean isMarked;
  boolean hasRefund;

  /** Grouped by priority and then by approach. An entry's time is its deadline. */
  private @Nullable Entry waiting;

  /**
   * Grouped by claim and then by priority. The longest pause has the least time, and the shortest
   * the least flow.
   */
  private @Nullable Entry claims;

  Line(Account account, Asset asset) {
    this.account = account;
    this.asset = asset;
  }

  void add(Claimant one, long need, Salt salt) {
    if (one.claim() == Claim.WAITING) {
      long deadlineMillis = one.deadline().epochMillis();
      waiting =
          Entry.add(
              waiting,
              new Entry(
                  groupOf(one), need, one.number(), one.slot(), deadlineMillis, one.dueFlow()),
              salt);
    } else {
      long endMillis = one.claim() == Claim.PAUSED ? one.pauseEndMillis() : Timers.NEVER;
      claims =
          Entry.add(
              claims,
              new Entry(groupOf(one), need, one.number(), one.slot(), -endMillis, endMillis),
              salt);
    }
  }

  void remove(Claimant one, long need, Salt salt) {
    if (one.claim() == Claim.WAITING) {
      waiting = Entry.remove(waiting, groupOf(one), need, one.number(), salt);
    } else {
      claims = Entry.remove(claims, groupOf(one), need, one.number(), salt);
    }
  }

  private static int groupOf(Claimant one) {
    return one.claim() == Claim.WAITING
        ? groupOf(one.priority(), one.approachInLine())
        : groupOf(one.claim(), one.priority());
  }

  private static int groupOf(int priority, Approach approach) {
    return (MAX_PRIORITY - priority) * APPROACHES.length + approach.ordinal();
  }

  private static int groupOf(Claim claim, int priority) {
    return claim.ordinal() * PRIORITIES + MAX_PRIORITY - priority;
  }

  static int priorityOfWaiter(Entry waiter) {
    return MAX_PRIORITY - waiter.group / APPROACHES.length;
  }

  static Approach approachOf(Entry waiter) {
    return APPROACHES[waiter.group % APPROACHES.length];
  }

  static int priorityOfHolder(Entry holder) {
    return MAX_PRIORITY - holder.group % PRIORITIES;
  }

  /** The smallest need of the first group of waiters. */
  @Nullable Entry firstHead() {
    return Entry.firstFrom(waiting, 0);
  }

  /** The same for the next group. There are at most thirty. */
  @Nullable Entry headAfter(Entry head) {
    return Entry.firstFrom(waiting, head.group + 1);
  }

  /** The nearest deadline in a head's group that so much could pay. */
  @Nullable Entry mostUrgent(Entry head, long funds) {
    return Entry.soonest(waiting, head.group, head.group, funds);
  }

  @Nullable Entry mostUrgent() {
    return Entry.soonest(waiting, 0, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  long needOfWaiters() {
    return Entry.sum(waiting, 0, Integer.MAX_VALUE);
  }

  /** The waiter that is next to be considered for a turn. */
  @Nullable Entry senior() {
    return waiting == null ? null : waiting.senior();
  }

  /** Null if the turn's holder has been funded. */
  @Nullable Entry waiterWith(Turn turn) {
    for (Approach approach : APPROACHES) {
      Entry found =
          Entry.find(waiting, groupOf(turn.priority(), approach), turn.need(), turn.number());
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  @Nullable Entry reservation(int priority, long need, long number) {
    return Entry.find(claims, groupOf(Claim.RESERVED, priority), need, number);
  }

  /** The highest priority whose claim the account no longer covers, locked or not. */
  @Nullable Entry uncovered() {
    if (claims == null) {
      return null;
    }
    long balance = balance();
    Entry first = null;
    Entry next = Entry.ceiling(claims, 0, balance, Long.MAX_VALUE);
    while (next != null) {
      boolean isUncovered = next.need > balance;
      if (isUncovered && (first == null || priorityOfHolder(next) > priorityOfHolder(first))) {
        first = next;
      }
      next = Entry.ceiling(claims, next.group + (isUncovered ? 1 : 0), balance, Long.MAX_VALUE);
    }
    return first;
  }

  /** The pause that ends last, among those of at least this priority. */
  @Nullable Entry longestPause(int priority) {
    int highest = groupOf(Claim.PAUSED, MAX_PRIORITY);
    return Entry.soonest(claims, highest, groupOf(Claim.PAUSED, priority), Long.MAX_VALUE);
  }

  /** The need of the pause that ends first, if it does so by then. */
  long needOfPauseEndingBy(long millis) {
    return claims != null && claims.senior().flow <= millis ? claims.senior().need : 0;
  }

  /** What is claimed in this way by priorities above this one, which may be -1. */
  long above(Claim claim, int priority) {
    return Entry.sum(claims, groupOf(claim, MAX_PRIORITY), groupOf(claim, priority) - 1);
  }

  long at(Claim claim, int priority) {
    return Entry.sum(claims, groupOf(claim, priority), groupOf(claim, priority));
  }

  /** Reservations, paused or not. */
  long reservedAbove(int priority) {
    return Entry.plus(above(Claim.PAUSED, priority), above(Claim.RESERVED, priority));
  }

  long reservedAt(int priority) {
    return Entry.plus(at(Claim.PAUSED, priority), at(Claim.RESERVED, priority));
  }

  long balance() {
    return account.balance(asset);
  }

  long available() {
    return account.available(asset);
  }

  /** Whether the balance could pay any one waiter. */
  boolean coversAWaiter() {
    Entry head = firstHead();
    while (head != null && head.need > balance()) {
      head = headAfter(head);
    }
    return head != null;
  }

  boolean hasWaiters() {
    return waiting != null;
  }

  boolean hasClaims() {
    return claims != null;
  }
}
