package org.tidewater.ledger.command;

import static java.util.Objects.requireNonNull;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;

/**
 * An instruction as its client sees it.
 *
 * @param hash absent for moves, issuance and redemption, and while it waits for its pool
 * @param dueMillis while LOCKED, the time after which it is overdue; otherwise 0
 * @param event the number of its outcome among this client's events, from 1; 0 until it has one
 * @param finishedMillis the log's time of its outcome; 0 until it has one
 * @param timeline absent for moves, issuance and redemption
 * @param standing absent once it has its outcome
 * @param match absent unless it goes by name
 * @param takersDate one that only a ticket's taker stated, and told its issuer under 0.5.0
 * @param asLost present if it has a hash and has ended as lost
 */
public record Instruction(
    Reference reference,
    Order order,
    @Nullable HashLock hash,
    Status status,
    boolean cancelRequested,
    long dueMillis,
    long event,
    long finishedMillis,
    @Nullable Milestones timeline,
    @Nullable Standing standing,
    @Nullable Match match,
    SettlementDate takersDate,
    @Nullable AsLost asLost) {
  /** The two legs leave the cash root together, so the second is due this long after the first. */
  public static final long OTHER_LEG_MILLIS = 1_000;

  /** One that does not go by name. */
  public Instruction(
      Reference reference,
      Order order,
      @Nullable HashLock hash,
      Status status,
      boolean cancelRequested,
      long dueMillis,
      long event,
      long finishedMillis,
      @Nullable Milestones timeline,
      @Nullable Standing standing) {
    this(
        reference,
        order,
        hash,
        status,
        cancelRequested,
        dueMillis,
        event,
        finishedMillis,
        timeline,
        standing,
        null,
        SettlementDate.NONE,
        null);
  }

  /** The ticket that it was given or that it sent, if this is a trade or a transfer by ticket. */
  public @Nullable Ticket ticket() {
    if (hash == null || match != null || !(order instanceof Order.Settle settle)) {
      return null;
    }
    return settle.ticket() != null ? settle.ticket() : settle.ticketFor(hash);
  }

  public Instruction withOrder(Order whole) {
    return with(whole, standing, match);
  }

  public Instruction withShortfall(@Nullable Shortfall found) {
    return with(order, standing == null ? null : standing.with(found), match);
  }

  public Instruction withNearest(Match.@Nullable NearMiss found) {
    Match own = requireNonNull(match);
    return with(
        order,
        standing,
        new Match(
            own.agreed(),
            own.isUnconfirmed(),
            own.counterpartyCancels(),
            own.original(),
            own.amendedMillis(),
            found,
            own.struck()));
  }

  /** Null unless it has gone on in parts. */
  public Match.@Nullable Parts parts() {
    return match == null ? null : match.parts();
  }

  /** Whether another part is to follow the one that it is at. */
  public boolean hasLaterPart() {
    Match.Parts parts = parts();
    return parts != null
        && order instanceof Order.Settle settle
        && requireNonNull(settle.securities()).units() - parts.quantity() > parts.step();
  }

  /** What one that is open has yet to pay. */
  public @Nullable Split owes() {
    Split whole = gives();
    Match.Parts parts = parts();
    return whole == null || parts == null
        ? whole
        : whole.totalling(whole.units() - parts.unitsIn(whole.asset().tree()));
  }

  /** What it pays. Once a purchase is matched, that is its seller's amount. */
  public @Nullable Split gives() {
    Split instructed = order instanceof Order.Settle settle ? settle.gives() : null;
    Match.Agreed agreed = match == null ? null : match.agreed();
    return instructed != null
            && agreed != null
            && agreed.hasAmount()
            && instructed.asset().tree() == Tree.CASH
        ? instructed.totalling(agreed.cashUnits())
        : instructed;
  }

  public Instruction settledOtherwise() {
    AsLost own = requireNonNull(asLost);
    return with(order, standing, match, new AsLost(own.held(), own.priority(), true));
  }

  private Instruction with(Order whole, @Nullable Standing stands, @Nullable Match matches) {
    return with(whole, stands, matches, asLost);
  }

  private Instruction with(
      Order whole, @Nullable Standing stands, @Nullable Match matches, @Nullable AsLost lost) {
    return new Instruction(
        reference,
        whole,
        hash,
        status,
        cancelRequested,
        dueMillis,
        event,
        finishedMillis,
        timeline,
        stands,
        matches,
        takersDate,
        lost);
  }

  /** When its present version was taken, or 0 if it has no timeline. */
  public long takenMillis() {
    return Math.max(
        timeline == null ? 0 : timeline.instructedMillis(),
        match == null ? 0 : match.amendedMillis());
  }

  public boolean isHeld() {
    return standing == null ? asLost != null && asLost.held() : standing.held();
  }

  public boolean isUnmatched() {
    return match != null && !match.isMatched();
  }

  public boolean isOverdue(long nowMillis) {
    return status == Status.LOCKED && nowMillis > dueMillis;
  }

  /** Whether one leg is booked here, and the other is still to come. */
  public boolean isDecided() {
    return standing != null && standing.legToCome() != null;
  }

  /**
   * Whether its counterparty may have been told of a settlement that no view here can show, for an
   * overdue leg. That is so of a part, and of securities alone, which could be a cheating seller's
   * gift. A booked cash leg proves that a whole trade has settled, since the cash root decides.
   */
  public boolean mayLackASettlement(long nowMillis) {
    return isDecided()
        && isOverdue(nowMillis)
        && (parts() != null || requireNonNull(standing).legToCome() == Tree.CASH);
  }

  /**
   * The trees that may hold news of a settlement that this view lacks. One that is decided waits
   * for its other leg only until that is overdue, since it already shows how the trade ended. No
   * parent may hear of one that this ledger decides.
   */
  public Set<Tree> treesToAsk(long nowMillis) {
    Set<Tree> trees = EnumSet.noneOf(Tree.class);
    boolean active = status == Status.LOCKED || status == Status.SHORT || status == Status.PENDING;
    if (active
        && hash != null
        && !(isDecided() && isOverdue(nowMillis))
        && order instanceof Order.Settle settle
        && settle.scope().stepsUp() != 0) {
      if (settle.securities() != null) {
        trees.add(Tree.SECURITIES);
      }
      if (settle.cash() != null) {
        trees.add(Tree.CASH);
      }
    }
    return trees;
  }
}
