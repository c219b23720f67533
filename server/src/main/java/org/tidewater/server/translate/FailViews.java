package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.BusinessDay;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.SettlementFail;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.command.FailCause;
import org.tidewater.ledger.command.Schedule;
import org.tidewater.ledger.fail.Fail;

/** Business days and fails, as the API shows them. */
public final class FailViews {
  private FailViews() {}

  public static SettlementFail of(Fail fail) {
    return new SettlementFail(
        date(fail.day()),
        fail.client().value(),
        fail.reference(),
        date(fail.settlementDay()),
        fail.cause().isOwn(),
        cause(fail.cause()),
        InstructionRequest.Side.valueOf(fail.side().name()),
        MatchViews.code(fail.securities()),
        MatchViews.units(fail.securities()),
        MatchViews.code(fail.cash()),
        MatchViews.units(fail.cash()),
        fail.counterparty(),
        fail.settledUnits() == 0
            ? null
            : Decimals.format(requireNonNull(fail.securities()).asset(), fail.settledUnits()));
  }

  static @Nullable BusinessDay businessDay(@Nullable Schedule schedule) {
    if (schedule == null) {
      return null;
    }
    FailCause cause = schedule.cause();
    return new BusinessDay(
        date(schedule.dueDay()),
        Instant.ofEpochMilli(schedule.opensMillis()),
        Instant.ofEpochMilli(schedule.cutOffMillis()),
        date(schedule.lastDay()),
        cause == null ? null : date(schedule.failedDay()),
        cause == null ? null : cause.isOwn(),
        cause == null ? null : cause(cause));
  }

  /** A sentence after a space, or nothing if it has not failed. */
  static String remark(@Nullable Schedule schedule) {
    if (schedule == null || schedule.cause() == null) {
      return "";
    }
    String why =
        switch (schedule.cause()) {
          case OTHER_SIDE -> "though your side was ready";
          case UNMATCHED -> "while unmatched";
          case OWN_SECURITIES -> "for lack of your securities";
          case OWN_CASH -> "for lack of your cash";
          case HOLD -> "on your hold";
          case LATE_INSTRUCTION -> "before you had instructed it";
          case LOST_WORK -> "for a reason that was lost with this ledger's work";
        };
    return " It failed on %s, %s, and is tried each business day until %s."
        .formatted(date(schedule.failedDay()), why, date(schedule.lastDay()));
  }

  static String date(int epochDay) {
    return LocalDate.ofEpochDay(epochDay).toString();
  }

  private static SettlementFail.Cause cause(FailCause cause) {
    return SettlementFail.Cause.valueOf(cause.name());
  }
}
