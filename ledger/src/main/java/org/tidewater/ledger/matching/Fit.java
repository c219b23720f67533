package org.tidewater.ledger.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.MatchTerms;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.Rulebook;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.SettlementDate;

/** Whether two instructions are the two sides of one trade. */
record Fit(Ladder ladder, Supplier<Rulebook> rulebook) {
  /** The terms that keep them apart. One that either side leaves out does not. */
  List<Field> differences(MatchTerms one, MatchTerms other) {
    List<Field> found = new ArrayList<>();
    if (one.side() == other.side()) {
      found.add(Field.SIDE);
    }
    compare(one.securities(), other.securities(), false, Field.ISIN, Field.QUANTITY, found);
    compare(one.cash(), other.cash(), one.isTrade(), Field.CURRENCY, Field.AMOUNT, found);
    if (!one.date().agreesWith(other.date())) {
      found.add(Field.SETTLEMENT_DATE);
    } else if (!overlap(one, other, 0)) {
      found.add(Field.DEADLINE);
    }
    if (differ(one.tradeDay(), other.tradeDay())) {
      found.add(Field.TRADE_DATE);
    }
    if (differ(one.commonId(), other.commonId())) {
      found.add(Field.COMMON_ID);
    }
    return found;
  }

  boolean matches(MatchTerms one, MatchTerms other, long nowMillis) {
    return overlap(one, other, nowMillis) && differences(one, other).isEmpty();
  }

  boolean tolerates(MatchTerms terms, long cashUnits) {
    return cashUnits == terms.cashUnits()
        || (terms.cash() != null
            && rulebook
                .get()
                .toleranceOf(terms.cash().asset())
                .allows(terms.cashUnits(), cashUnits));
  }

  /** Whether there is a moment from now on at which both would settle. */
  private boolean overlap(MatchTerms one, MatchTerms other, long nowMillis) {
    BusinessCalendar calendar = rulebook.get().calendar();
    long fromMillis =
        Math.max(
            nowMillis,
            Math.max(calendar.opensMillis(one.date()), calendar.opensMillis(other.date())));
    long untilMillis =
        ladder.expiryMillis(one.agreedWith(other.deadline(), other.date()).deadline());
    if (fromMillis < untilMillis && one.isByTheDay() != other.isByTheDay()) {
      int cutOff = calendar.hours().cutOff(one.securities() != null, one.cash() != null);
      return calendar.opensMillis(calendar.firstOpenAfter(fromMillis, cutOff)) < untilMillis;
    }
    return fromMillis < untilMillis;
  }

  /** Under any calendar, since the taker that chose these times may have had another. */
  boolean leavesTime(Match.Agreed agreed, long nowMillis) {
    SettlementDate date = agreed.date();
    long fromMillis =
        date instanceof SettlementDate.Moment time
            ? time.epochMillis()
            : (date.epochDay() - 1) * SettlementDate.DAY_MILLIS;
    return Math.max(nowMillis, fromMillis) < ladder.expiryMillis(agreed.deadline());
  }

  /** Whether no other instruction could fit better than one that matches. */
  static boolean isSure(MatchTerms one, MatchTerms other) {
    return (one.cashUnits() == other.cashUnits() && one.deadline().equals(other.deadline()))
        || (one.commonId() == other.commonId() && one.commonId() != CommonId.NONE);
  }

  /** Whether two with one common id, which differ so, are plainly not the sides of one trade. */
  static boolean isAnotherTrade(List<Field> differences) {
    return differences.size() > 1
        && (differences.contains(Field.SIDE) || differences.contains(Field.ISIN));
  }

  static boolean differ(long stated, long other) {
    return stated != 0 && other != 0 && stated != other;
  }

  private void compare(
      @Nullable Leg one,
      @Nullable Leg other,
      boolean tolerates,
      Field asset,
      Field units,
      List<Field> found) {
    if (one == null || other == null) {
      if (one != null || other != null) {
        found.addAll(List.of(asset, units));
      }
      return;
    }
    if (!one.asset().equals(other.asset())) {
      found.add(asset);
    }
    long own = one.amount().units();
    long theirs = other.amount().units();
    if (own != theirs
        && !(tolerates && rulebook.get().toleranceOf(one.asset()).allows(own, theirs))) {
      found.add(units);
    }
  }
}
