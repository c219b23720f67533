package org.tidewater.ledger.liquidity;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Bounds how long one line's sleepers wait behind liens. Each lien lapses, but another may follow
 * it, so one that has waited long enough is given a pass. The liens still hold back everybody else.
 */
final class Passes {
  private final WaitingLine line;
  private final Surroundings room;
  private final Seniority seniority;
  private final Earmarks earmarks;
  private @Nullable Doubt doubt;

  Passes(WaitingLine line, Surroundings room, Seniority seniority, Earmarks earmarks) {
    this.line = line;
    this.room = room;
    this.seniority = seniority;
    this.earmarks = earmarks;
  }

  /**
   * One that is to be funded in spite of liens whose counterparties may never come. It is only to
   * ask, or has been held back long enough. The latter passes no higher priority whose counterparty
   * may be there: that one is returned first.
   */
  @Nullable Waiter next() {
    if (doubt != null) {
      boolean isAnyHeld = seniority.coversAny(balance()) || earmarks.needs().total() > 0;
      doubt = isAnyHeld ? doubt.checkedAgainAt(Agenda.NEVER) : null;
    }
    if (!room.liens().areWeakOn(line.account, line.asset)) {
      return null;
    }
    Waiter due = null;
    for (Waiter rival : seniority.rivals(balance(), true)) {
      Strength heeded = room.instructions().heeds(rival.number());
      if (heeded == Strength.FIRM && line.canFund(rival)) {
        return rival;
      } else if (due == null
          && isAllThatHelps(rival)
          && fitsBesideFirmLiens(rival)
          && isDue(rival, heeded == Strength.ASKING)) {
        due = requireNonNullElse(untriedAbove(rival), rival);
      }
    }
    if (due == null
        || line.fitsBeside(
            line.above(due, Strength.ASKING), due, line.account.available(line.asset))) {
      return due;
    }
    if (line.account.available(line.asset) < balance()) {
      room.lulls().call(due, line.account, line.asset);
    }
    return null;
  }

  /** Whether the balance covers it, and weak liens hold it back. A turn would not help it. */
  boolean isAllThatHelps(Waiter waiter) {
    return waiter.need() <= balance()
        && line.above(waiter, Strength.SOFT) > line.above(waiter, Strength.FIRM);
  }

  /** The first of a higher priority that weak liens alone hold back, and that may be matched. */
  @Nullable Waiter untriedAbove(Waiter waiter) {
    return seniority.rivals(balance(), false).stream()
        .takeWhile(rival -> rival.priority() > waiter.priority())
        .filter(rival -> !room.instructions().seemsAbsent(rival.number()))
        .filter(this::fitsBesideFirmLiens)
        .findFirst()
        .orElse(null);
  }

  private boolean fitsBesideFirmLiens(Waiter waiter) {
    return line.fitsBeside(line.above(waiter, Strength.FIRM), waiter, balance());
  }

  private boolean isDue(Waiter rival, boolean hasPass) {
    Doubt spell = doubt == null ? Doubt.since(room.nowMillis()) : doubt;
    long passMillis =
        spell.passMillis(
            room.instructions().dueMillis(rival.number()),
            room.pauseDraw().urgentMillis(rival),
            room.context().ladder());
    boolean isDue = hasPass || passMillis <= room.nowMillis();
    doubt =
        isDue ? spell.draining() : spell.checkedAgainAt(Math.min(spell.checkMillis(), passMillis));
    return isDue;
  }

  /** A lock was in vain. If more are in the way of one that is overdue, it calls a lull. */
  void refunded(@Nullable Waiter withTurn, @Nullable Pause firstPause) {
    long marginMillis = room.context().ladder().hopMillis();
    if (firstPause != null && firstPause.endMillis() - room.nowMillis() <= 2 * marginMillis) {
      callLullIfHeld(firstPause.waiter());
    }
    if (withTurn != null && !line.isPaused(withTurn)) {
      callLullIfHeld(withTurn);
    }
    seniority.rivals(balance(), false).stream()
        .filter(rival -> !isAllThatHelps(rival) && isHeldByLocks(rival))
        .findFirst()
        .ifPresent(this::callLullIfHeld);
  }

  private void callLullIfHeld(Waiter waiter) {
    if (isHeldByLocks(waiter)) {
      room.lulls().call(waiter, line.account, line.asset);
    }
  }

  private boolean isHeldByLocks(Waiter waiter) {
    return waiter.need() > line.account.available(line.asset)
        && waiter.need() <= balance() - line.above(waiter, Strength.FIRM)
        && room.nowMillis() - room.instructions().dueMillis(waiter.number())
            >= Doubt.LEAST_MARGINS * room.context().ladder().hopMillis();
  }

  /** Whether a refused payer's next try, if not its last, would be in the way of a lower one. */
  boolean wouldSpoil(Waiter payer) {
    boolean hasWokenLower =
        !earmarks.waiters().isEmpty() && earmarks.waiters().last().priority() < payer.priority();
    return ((hasWokenLower && payer.need() > line.free()) || (doubt != null && doubt.isDraining()))
        && !line.isWoken(payer)
        && room.pauseDraw().patienceMillis(payer) > 0;
  }

  /** Whether a bid with a priority would be in the way of others. */
  boolean wouldBidSpoil(Waiter buyer) {
    return line.hasSeenAbsentees()
        || (earmarks.needs().total() > earmarks.needs().above(buyer.priority() - 1)
            && buyer.need() > line.free());
  }

  /** How long those with firm liens here may yet pause, in this line or in another. */
  long patienceBehindLiensMillis() {
    return seniority.rivals(balance(), true).stream()
        .filter(rival -> line.above(rival, Strength.FIRM) > 0)
        .mapToLong(room.pauseDraw()::patienceBehindLiensMillis)
        .min()
        .orElse(Agenda.NEVER);
  }

  /** On a busy account somebody always waits, so a payment with no absentee about ends a doubt. */
  void paid() {
    if (doubt != null
        && !room.liens().areOn(line.account, line.asset)
        && line.account.available(line.asset) == balance()) {
      doubt = null;
    }
  }

  private long balance() {
    return line.account.balance(line.asset);
  }

  long nextTimerMillis() {
    return doubt == null ? Agenda.NEVER : doubt.checkMillis();
  }

  @Nullable Doubt doubt() {
    return doubt;
  }

  void restore(ByteReader in) {
    doubt = in.readNullable(Doubt::read);
  }
}
