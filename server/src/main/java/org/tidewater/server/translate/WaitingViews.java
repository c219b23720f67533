package org.tidewater.server.translate;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Waiting;
import org.tidewater.api.text.Decimals;
import org.tidewater.api.text.SettlementDay;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Milestones;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Remarks;
import org.tidewater.ledger.command.Shortfall;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Tree;

/** Says what an open instruction waits for, from nothing but this side's own state. */
final class WaitingViews {
  private WaitingViews() {}

  static @Nullable Waiting of(Instruction instruction, long nowMillis) {
    Standing standing = instruction.standing();
    Milestones timeline = instruction.timeline();
    if (standing == null
        || timeline == null
        || !(instruction.order() instanceof Order.Settle order)) {
      return null;
    }
    long leftMillis = Math.max(0, timeline.expiryMillis() - nowMillis);
    // A part that is decided does not decide the trade, unless it is the last.
    Tree toCome = instruction.hasLaterPart() ? null : standing.legToCome();
    String text =
        toCome != null
            ? decided(instruction, toCome, nowMillis)
            : instruction.status() == Status.LOCKED
                ? attempt(instruction, order, standing, nowMillis)
                : "Waiting for "
                    + need(instruction, standing, order, nowMillis)
                    + ". "
                    + (leftMillis == 0 ? "No time is" : span(leftMillis))
                    + " left.";
    return new Waiting(
        cause(standing.cause()),
        toCome != null
            ? text
            : text
                + PartViews.remark(instruction)
                + FailViews.remark(standing.schedule())
                + MatchViews.remarks(instruction),
        Instant.ofEpochMilli(timeline.expiryMillis()),
        leftMillis,
        toCome == null ? null : toCome == Tree.CASH ? Waiting.Leg.CASH : Waiting.Leg.SECURITIES,
        pausedUntil(standing),
        shortfall(order, standing.shortfall()),
        standing.cause() == Standing.Cause.REJECTED ? true : null);
  }

  private static @Nullable Instant pausedUntil(Standing standing) {
    long millis = standing.pausedUntilMillis();
    return millis == 0 ? null : Instant.ofEpochMilli(millis);
  }

  private static String decided(Instruction instruction, Tree toCome, long nowMillis) {
    return "The trade has settled: its %s leg is booked, and its %s leg is still to come%s."
        .formatted(
            Json.name(toCome.other()),
            Json.name(toCome),
            instruction.isOverdue(nowMillis)
                ? ", " + span(nowMillis - instruction.dueMillis()) + " overdue"
                : "");
  }

  private static String attempt(
      Instruction instruction, Order.Settle order, Standing standing, long nowMillis) {
    String outcome =
        instruction.isOverdue(nowMillis)
            ? "the outcome is "
                + span(nowMillis - instruction.dueMillis())
                + (order.gives() == null
                    ? " overdue."
                    : " overdue, and the lock is kept until it comes.")
            : "an attempt is under way, and its outcome is due within "
                + span(instruction.dueMillis() - nowMillis)
                + ".";
    String otherwise =
        instruction.cancelRequested() && !MatchViews.lacksConsent(instruction)
            ? " If it fails, the instruction is cancelled."
            : standing.held() ? " If it fails, the instruction is held." : "";
    return "Waiting for the network: "
        + outcome
        + (instruction.hasLaterPart()
            ? otherwise.replace("If it fails", "After this part")
            : otherwise);
  }

  private static String need(
      Instruction instruction, Standing standing, Order.Settle order, long nowMillis) {
    return switch (standing.cause()) {
      case OWN_SECURITIES -> "your own shares: " + needed(instruction, standing.shortfall());
      case OWN_CASH -> "your own cash: " + needed(instruction, standing.shortfall());
      case APPROVAL -> "a second person to approve it";
      case APPROVAL_AND_HOLD -> "a second person to approve it, and then for you to release it";
      case REJECTED -> "the counterparty to cancel it too: it was rejected here, and cannot settle";
      case REBUILD -> "word of whether it settled before this ledger was rebuilt";
      case UNCLAIMED ->
          "you to claim it, if it settled before this ledger lost work: a settlement in suspense fits it, and may be another's";
      case POOL -> restOf(requireNonNull(order.remarks().pool()));
      case HOLD -> "you to release it from hold";
      case NO_CARD ->
          "a new card of the ledger that it was accepted for, and then for you to release it; until then you can cancel it alone";
      case SETTLEMENT_DATE ->
          standing.schedule() != null
                  && standing.schedule().dueDay() != MatchViews.settlesFrom(instruction).epochDay()
              ? "the next business day, " + FailViews.date(standing.schedule().dueDay())
              : "its settlement date, " + SettlementDay.format(MatchViews.settlesFrom(instruction));
      case PAUSE ->
          "its pause to end, at "
              + pausedUntil(standing)
              + ": it is funded, and must not show by which credit";
      case OTHER_SIDE ->
          order.byName() == null && mayAwaitTheirDate(instruction, order, nowMillis)
              ? "the other side, whose settlement date is "
                  + SettlementDay.format(MatchViews.settlesFrom(instruction))
              : awaitedOfCounterparty(instruction.match(), order);
      case NETWORK -> "the network: its turn behind other work, or a parent that is taking none";
    };
  }

  private static String restOf(Remarks.Pool pool) {
    return "the rest of the " + pool.size() + " messages of pool " + pool.id();
  }

  private static String awaitedOfCounterparty(@Nullable Match match, Order.Settle order) {
    if (match == null || match.isMatched()) {
      return "the other side";
    }
    return match.isUnconfirmed()
        ? "the last answer from "
            + order.names().counterparty()
            + ", which may already show it as matched"
        : "a matching instruction from " + order.names().counterparty();
  }

  private static boolean mayAwaitTheirDate(
      Instruction instruction, Order.Settle order, long nowMillis) {
    SettlementDate binds = MatchViews.settlesFrom(instruction);
    return !binds.equals(order.date())
        && !(binds instanceof SettlementDate.Moment time && time.epochMillis() <= nowMillis);
  }

  private static String needed(Instruction instruction, @Nullable Shortfall found) {
    Split leg = requireNonNull(instruction.owes());
    int accounts = leg.allocations().size();
    if (found == null) {
      return accounts > 1
          ? "each of its " + accounts + " accounts needs its own share available"
          : leg.allocations().getFirst().account().value()
              + " needs "
              + amount(leg, leg.leg().amount().units())
              + " available";
    }
    return found.account().value()
        + " lacks "
        + amount(leg, found.lacks())
        + (found.accounts() > 1
            ? ", and " + found.accounts() + " of its " + accounts + " accounts are short"
            : "");
  }

  private static String amount(Split leg, long units) {
    return Decimals.format(leg.asset(), units) + " " + leg.asset();
  }

  private static Waiting.@Nullable Shortfall shortfall(
      Order.Settle order, @Nullable Shortfall found) {
    if (found == null) {
      return null;
    }
    Asset asset = requireNonNull(order.gives()).asset();
    return new Waiting.Shortfall(
        found.account().value(),
        asset.code(),
        Decimals.format(asset, found.lacks()),
        found.accounts());
  }

  /** The two largest units, which is as exact as a reader needs. */
  private static String span(long millis) {
    Duration span = Duration.ofSeconds(Math.ceilDiv(millis, 1_000));
    if (span.toDays() > 0) {
      return span.toDays() + " d " + span.toHoursPart() + " h";
    } else if (span.toHours() > 0) {
      return span.toHours() + " h " + span.toMinutesPart() + " min";
    }
    return (span.toMinutes() > 0 ? span.toMinutes() + " min " : "") + span.toSecondsPart() + " s";
  }

  private static Waiting.Cause cause(Standing.Cause cause) {
    return switch (cause) {
      case OWN_SECURITIES -> Waiting.Cause.OWN_SECURITIES;
      case OWN_CASH -> Waiting.Cause.OWN_CASH;
      case APPROVAL, APPROVAL_AND_HOLD, REJECTED -> Waiting.Cause.APPROVAL;
      case REBUILD, UNCLAIMED -> Waiting.Cause.REBUILD;
      case POOL -> Waiting.Cause.POOL;
      case HOLD, NO_CARD -> Waiting.Cause.HOLD;
      case SETTLEMENT_DATE -> Waiting.Cause.SETTLEMENT_DATE;
      case OTHER_SIDE -> Waiting.Cause.OTHER_SIDE;
      case PAUSE, NETWORK -> Waiting.Cause.NETWORK;
    };
  }
}
