package org.tidewater.ledger.command;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/**
 * What an instruction asks for. Sending an equal order under the same reference changes nothing.
 */
public sealed interface Order {
  /** How many instructions it counts as against a ledger's limits. */
  default int weight() {
    return 1;
  }

  /** As in {@link ByName}, and 0 for any other. */
  default int amendment() {
    return 0;
  }

  /** As {@link Reallocation#number}. */
  default int reallocation() {
    return 0;
  }

  /** Whether a later order under the same reference asks for what this one did. */
  default boolean isRepeatedBy(Order later) {
    return simplified().equals(later.simplified());
  }

  /** With its quantities in other decimals, as far as {@link Leg#rescaled} can. */
  Order rescaled(UnaryOperator<Asset> scale);

  /** The same whether it was read before or after its ISIN was listed. */
  default Order simplified() {
    return rescaled(Asset::inWholeUnits);
  }

  /**
   * A trade if it has both legs, and a one-leg transfer otherwise.
   *
   * @param priority from 0 to 9; when funds are short, higher goes first
   * @param ticket the other party's, needed exactly when this one does not {@link #holdsSecret}
   * @param held whether it starts on hold
   * @param level the {@link Ticket#level} at which it was instructed, so that its ticket never
   *     changes
   */
  record Settle(
      Side side,
      @Nullable Split securities,
      @Nullable Split cash,
      Until until,
      Scope scope,
      int priority,
      @Nullable Ticket ticket,
      SettlementDate date,
      boolean held,
      PartyNames names,
      int level,
      Remarks remarks)
      implements Order {
    /** No calendar carries an unmatched instruction further past its date. */
    public static final int MOST_DAYS_LATE = 180;

    /** With a day more, for the calendar's time zone. */
    static final long MOST_LATE_MILLIS = (MOST_DAYS_LATE + 1) * SettlementDate.DAY_MILLIS;

    public static final int MAX_PRIORITY = 9;
    static final int ALLOCATIONS_PER_WEIGHT = 10;
    public static final int MAX_WEIGHT = 2 * Split.MAX_ALLOCATIONS / ALLOCATIONS_PER_WEIGHT;

    public Settle {
      if ((securities == null && cash == null)
          || (securities != null && securities.asset().tree() != Tree.SECURITIES)
          || (cash != null && cash.asset().tree() != Tree.CASH)) {
        throw new IllegalArgumentException(
            "an instruction has a securities leg, a cash leg or both");
      }
      long accruedUnits = remarks.accruedUnits();
      if (accruedUnits != 0
          && (securities == null
              || cash == null
              || accruedUnits < 0
              || accruedUnits >= cash.units())) {
        throw new IllegalArgumentException("accrued interest is a part of a trade's amount");
      }
      if (remarks.pool() != null
          && (securities == null
              || remarks.reallocation().number() > 0
              || (names.byName() != null && names.byName().amendment() > 0))) {
        throw new IllegalArgumentException("a pool's part has securities, and replaces nothing");
      }
      checkPriority(priority);
      boolean isBare = names.equals(PartyNames.NONE) && (ticket == null || ticket.level() == 0);
      if (level < 0 || level > Dialect.LAST_LEVEL || (level == 0 && !isBare)) {
        throw new IllegalArgumentException("no instruction of level " + level + " has these terms");
      }
    }

    /** One with no remarks, and a deadline as {@link Until#decode} reads it. */
    public Settle(
        Side side,
        @Nullable Split securities,
        @Nullable Split cash,
        Deadline deadline,
        Scope scope,
        int priority,
        @Nullable Ticket ticket,
        SettlementDate date,
        boolean held,
        PartyNames names,
        int level) {
      this(
          side,
          securities,
          cash,
          Until.decode(deadline, ticket == null ? date : ticket.date(), level),
          scope,
          priority,
          ticket,
          date,
          held,
          names,
          level,
          Remarks.NONE);
    }

    /** One that is to settle as soon as it can. */
    public Settle(
        Side side,
        @Nullable Split securities,
        @Nullable Split cash,
        Deadline deadline,
        Scope scope,
        int priority,
        @Nullable Ticket ticket) {
      this(
          side,
          securities,
          cash,
          deadline,
          scope,
          priority,
          ticket,
          SettlementDate.NONE,
          false,
          PartyNames.NONE,
          Ticket.LEVEL);
    }

    /** {@code untilMillis} is as in {@link SettlementDate#utc}. */
    public Settle deferred(long untilMillis, boolean onHold) {
      return deferred(SettlementDate.utc(untilMillis), onHold);
    }

    public Settle deferred(SettlementDate from, boolean onHold) {
      return with(copy -> {
        copy.date = from;
        copy.held = onHold;
      });
    }

    public Settle withAccrued(long units) {
      return remarked(remarks.withAccrued(units));
    }

    public long accruedUnits() {
      return remarks.accruedUnits();
    }

    public Settle remarked(Remarks other) {
      return with(copy -> copy.remarks = other);
    }

    /**
     * As a later version of that order, whose description and refusal of parts stand by default,
     * and whose pooled messages still lead to it.
     */
    public Settle amending(Settle earlier) {
      Remarks before = earlier.remarks;
      Remarks described =
          remarks.described(
              remarks.description().isEmpty() ? before.description() : remarks.description(),
              before.parts().after(earlier, this));
      return remarked(
          before.partRule().isWhole() && remarks.partRule().equals(PartRule.USUAL)
              ? described.splitting(new PartRule(null, true))
              : described);
    }

    public Settle withDeadline(Deadline other) {
      return ending(new Until.Stated(other));
    }

    public Settle ending(Until other) {
      return with(copy -> copy.until = other);
    }

    /** As {@link Until#deadline}. */
    public Deadline deadline() {
      return until.deadline();
    }

    /** As its client wrote it. Null if it leaves its end to the calendar. */
    public @Nullable Deadline statedDeadline() {
      return until instanceof Until.Stated ? dayOfItsEnd().asWritten(deadline()) : null;
    }

    private SettlementDate dayOfItsEnd() {
      return ticket == null ? date : ticket.date();
    }

    /** Whether its deadline is the calendar's cut-off on the day that it or its ticket names. */
    public boolean isByTheDay() {
      return until instanceof Until.CutOff;
    }

    /** Whether it is carried over to the next business day if it fails. */
    public boolean isRecycled() {
      return isByTheDay() && byName() != null;
    }

    /** By which it has matched or ended, under any calendar. */
    public Deadline latestDeadline() {
      return isByTheDay() ? new Deadline(deadline().epochMillis() + MOST_LATE_MILLIS) : deadline();
    }

    public Settle named(PartyNames parties) {
      return with(copy -> copy.names = parties);
    }

    public Settle withTicket(@Nullable Ticket other) {
      return with(copy -> copy.ticket = other);
    }

    /** A settlement time may come again with another offset. */
    @Override
    public boolean isRepeatedBy(Order later) {
      return later instanceof Settle again
          && hasTimesOf(again)
          && means(
              again
                  .ending(until)
                  .deferred(date, again.held)
                  .named(again.names.between(names.ledgers()).reachedBy(names.replyKey())));
    }

    /** The calendar may have moved the end of the day since. */
    private boolean hasTimesOf(Settle again) {
      return date.meansTheSameAs(again.date)
          && (deadline().equals(again.deadline())
              || (until instanceof Until.EndOfDay && again.until instanceof Until.EndOfDay));
    }

    /** With times that no calendar changes. Stored refusals and versions are known by these. */
    public Settle withUtcTimes() {
      Settle dated =
          date instanceof SettlementDate.Moment time
              ? deferred(SettlementDate.decode(time.statedMillis(), time.offsetMinutes()), held)
              : this;
      return dated.withDeadline(utcDeadline());
    }

    /** That of {@link #withUtcTimes}. */
    public Deadline utcDeadline() {
      return date instanceof SettlementDate.Moment time && until instanceof Until.EndOfDay
          ? BusinessCalendar.ALWAYS_OPEN.endOfDay(time)
          : dayOfItsEnd().asWritten(deadline());
    }

    /** Also the same before and after its ledger has added its route's level. */
    @Override
    public Settle simplified() {
      Settle terms = remarks.isOnlyTerms() ? this : remarked(remarks.terms());
      return (level != Ticket.LEVEL ? terms.atLevel(Ticket.LEVEL) : terms)
          .rescaled(Asset::inWholeUnits);
    }

    private boolean means(Settle other) {
      return simplified().equals(other.simplified());
    }

    @Override
    public Settle rescaled(UnaryOperator<Asset> scale) {
      Split other =
          securities == null ? null : securities.rescaled(scale.apply(securities.asset()));
      return Objects.equals(other, securities) ? this : with(copy -> copy.securities = other);
    }

    /** As a ledger whose route has that level takes it. */
    public Settle onRoute(int routeLevel) {
      int borne = ticket == null ? routeLevel : ticket.level();
      return level == 0 || borne <= level ? this : atLevel(borne);
    }

    Settle atLevel(int other) {
      return with(copy -> copy.level = other);
    }

    private Settle with(Consumer<SettleCopy> change) {
      SettleCopy copy = new SettleCopy(this);
      change.accept(copy);
      return copy.toOrder();
    }

    /** The later of its own settlement date and its ticket's. */
    public SettlementDate settlesFrom() {
      return ticket == null ? date : date.orLater(ticket.date());
    }

    static void checkPriority(int priority) {
      if (priority < 0 || priority > MAX_PRIORITY) {
        throw new IllegalArgumentException("priority is from 0 to " + MAX_PRIORITY);
      }
    }

    /** A block takes far more memory than a plain instruction, so it counts by its allocations. */
    @Override
    public int weight() {
      int allocations =
          (securities == null ? 0 : securities.allocations().size())
              + (cash == null ? 0 : cash.allocations().size());
      return Math.ceilDiv(allocations, ALLOCATIONS_PER_WEIGHT);
    }

    /** As {@link PartRule#leastPart}, or 0 if its terms allow no part, whatever its accounts. */
    public long leastPart() {
      if (byName() == null || securities == null || cash == null) {
        return 0;
      }
      long least = remarks.partRule().leastPart(securities.leg(), cash.leg());
      return least < securities.units() ? least : 0;
    }

    /** Null if it goes by ticket. */
    public @Nullable ByName byName() {
      return names.byName();
    }

    /**
     * By name, the party without the secret needs one too, whose hash names it until it is matched.
     */
    public boolean needsSecret() {
      return holdsSecret() || byName() != null;
    }

    @Override
    public int amendment() {
      ByName byName = byName();
      return byName == null ? 0 : byName.amendment();
    }

    @Override
    public int reallocation() {
      return remarks.reallocation().number();
    }

    public Kind kind() {
      return securities != null && cash != null ? Kind.TRADE : Kind.TRANSFER;
    }

    /** A trade's seller and a transfer's receiver draw the secret, and are given the ticket. */
    public boolean holdsSecret() {
      return (kind() == Kind.TRADE) == (side == Side.DELIVER);
    }

    /** A buyer locks its cash first, unless the trade is internal. */
    public boolean mayBid() {
      return kind() == Kind.TRADE && !holdsSecret() && !scope.isInternal();
    }

    /** What this party gives, which is nothing for a transfer's receiver. */
    public @Nullable Split gives() {
      return side == Side.DELIVER ? mainLeg() : counterLeg();
    }

    /** What this party gets, which is nothing for a transfer's payer. */
    public @Nullable Split gets() {
      return side == Side.DELIVER ? counterLeg() : mainLeg();
    }

    /** The ticket that stands for this order under the given hash. */
    public Ticket ticketFor(HashLock hash) {
      int own = names.partyDigest(hash);
      int other = names.counterpartyDigest(hash);
      return new Ticket(
          level,
          hash,
          scope.isInternal(),
          securities == null ? null : securities.leg().simplified(),
          cash == null ? null : cash.leg(),
          deadline(),
          level == 0 ? SettlementDate.NONE : date,
          holdsSecret() ? own : other,
          holdsSecret() ? other : own,
          names.replyKey());
    }

    private @Nullable Split mainLeg() {
      return securities != null ? securities : cash;
    }

    private @Nullable Split counterLeg() {
      return securities != null ? cash : null;
    }
  }

  /**
   * Between two of this ledger's own accounts, at once.
   *
   * @param opening whether it books an opening position, which each account gets once for an asset
   */
  record Move(AccountPath from, AccountPath to, Leg leg, boolean opening) implements Order {
    public Move(AccountPath from, AccountPath to, Leg leg) {
      this(from, to, leg, false);
    }

    @Override
    public Move rescaled(UnaryOperator<Asset> scale) {
      return new Move(from, to, leg.rescaled(scale.apply(leg.asset())), opening);
    }

    /** A position that 0.6.0 booked is not marked as one. */
    @Override
    public Move simplified() {
      return new Move(from, to, leg).rescaled(Asset::inWholeUnits);
    }
  }

  /** At a root: creates value in one of its own accounts. {@code opening} is as for a move. */
  record Issue(AccountPath account, Leg leg, boolean opening) implements Order {
    public Issue(AccountPath account, Leg leg) {
      this(account, leg, false);
    }

    @Override
    public Issue rescaled(UnaryOperator<Asset> scale) {
      return new Issue(account, leg.rescaled(scale.apply(leg.asset())), opening);
    }

    @Override
    public Issue simplified() {
      return new Issue(account, leg).rescaled(Asset::inWholeUnits);
    }
  }

  /** At a root: destroys value in one of its own accounts. */
  record Redeem(AccountPath account, Leg leg) implements Order {
    @Override
    public Redeem rescaled(UnaryOperator<Asset> scale) {
      return new Redeem(account, leg.rescaled(scale.apply(leg.asset())));
    }
  }
}
