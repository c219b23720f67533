package org.tidewater.ledger.partial;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.agreement.AgreementRow.Pairing;
import org.tidewater.ledger.attempt.Attempts;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Match;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartRule;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Sweep;
import org.tidewater.ledger.funding.Readiness;
import org.tidewater.ledger.instruction.Division;
import org.tidewater.ledger.instruction.Division.Progress;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.instruction.InstructionTimers;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.liquidity.Claim;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.seal.PartOffer;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Timers;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;

/**
 * Lets a matched trade that stays short go on as up to 16 ordinary trades, one after another. Each
 * takes the place of the last in the instruction's row, so no other part of the ledger need know.
 */
public final class Partials {
  /** A lock or a credit that is on its way ends most shortages sooner. */
  private static final long SHORT_FOR_MILLIS = 2_000;

  /** One that may not offer yet looks again after this share of its wait, or of its time left. */
  private static final long LOOKS_A_WAIT = 8;

  private static final long SOONEST_LOOK_MILLIS = 1_000;
  private static final long LATEST_LOOK_MILLIS = 60_000;

  private final Context context;
  private final Book book;
  private final InstructionTable table;
  private final InstructionTimers timers;
  private final Dues dues;
  private final Attempts<InstructionRow> attempts;
  private final Allocator allocator;
  private final Readiness readiness;
  private final StartGate gate;
  private final Naming naming;
  private final Sweep sweep;
  private final PartialPolicies policies = new PartialPolicies();

  /**
   * Instructions up to this number are from 0.5.0, which did not keep whether they refused parts.
   */
  private long lastOldNumber;

  public Partials(
      Context context,
      Book book,
      InstructionTable table,
      InstructionTimers timers,
      Dues dues,
      Attempts<InstructionRow> attempts,
      Allocator allocator,
      Readiness readiness,
      StartGate gate,
      Naming naming,
      Sweep sweep) {
    this.context = context;
    this.book = book;
    this.table = table;
    this.timers = timers;
    this.dues = dues;
    this.attempts = attempts;
    this.allocator = allocator;
    this.readiness = readiness;
    this.gate = gate;
    this.naming = naming;
    this.sweep = sweep;
  }

  public PartialPolicies policies() {
    return policies;
  }

  /** A trade that has offered parts goes on in them, whatever is set later. */
  public Result change(Command.SetPartials change) {
    Result result = policies.change(change, book);
    if (!(result instanceof Result.Refused)) {
      sweep.start();
    }
    return result;
  }

  public void runTimers() {
    sweep.run(
        context.nowMillis(),
        slot -> {
          InstructionRow row = table.at(slot);
          if (row.isOpen() && dueMillis(row) != Timers.NEVER) {
            timers.set(row, Math.min(row.timerMillis(), context.nowMillis()));
          }
        });
  }

  // Coming to parts.

  /** For one that is open and has no lock. Returns whether it is to {@link #begin} now. */
  public boolean review(InstructionRow row) {
    if (dueMillis(row) <= context.nowMillis() && mayOfferNow(row)) {
      dues.restate(row, () -> naming.offerParts(row, leastPartOf(row)));
    }
    if (!row.isDivided() || row.isInParts() || stepOf(row) == 0) {
      return false;
    }
    // Rule 1: the first part waits until the whole has no record left.
    attempts.withdraw(row);
    return !row.hasRecord();
  }

  /** When one that waits should be reviewed, or {@link Timers#NEVER}. */
  public long nextLookMillis(InstructionRow row) {
    long dueMillis = dueMillis(row);
    long nowMillis = context.nowMillis();
    if (dueMillis > nowMillis) {
      return dueMillis;
    }
    long spanMillis = Math.min(nowMillis - dueMillis, row.deadline().epochMillis() - nowMillis);
    return nowMillis
        + Math.clamp(spanMillis / LOOKS_A_WAIT, SOONEST_LOOK_MILLIS, LATEST_LOOK_MILLIS);
  }

  /**
   * From when it would offer parts. One that has been asked first tries the whole for as long as a
   * short one waits, since the other side may have been funded after its offer.
   */
  private long dueMillis(InstructionRow row) {
    // The last answer of a match wakes nobody, so one that awaits it keeps the time too.
    if (policies.isEmpty()
        || (row.pairing() != Pairing.MATCHED && row.pairing() != Pairing.PAIRED)
        || row.division().own() != null) {
      return Timers.NEVER;
    }
    boolean isShort = row.claim() == Claim.WAITING;
    boolean isAskedAndUnanswered = row.division().theirs() != null && row.askedMillis() != 0;
    if (!(isShort || isAskedAndUnanswered) || !maySplit(row)) {
      return Timers.NEVER;
    }
    return (isShort ? row.joinedMillis() : row.askedMillis()) + SHORT_FOR_MILLIS;
  }

  /** Such an instruction stays whole, whatever it said. */
  public boolean predatesParts(InstructionRow row) {
    return row.number() <= lastOldNumber;
  }

  private boolean maySplit(InstructionRow row) {
    if (row.kind() != Kind.TRADE || predatesParts(row) || !isOn(row, OUT) || !isOn(row, IN)) {
      return false;
    }
    Order.Settle order = row.order();
    PartOffer theirs = row.division().theirs();
    return !order.remarks().refusesParts()
        && order.leastPart() != 0
        && (theirs == null || unitsOf(theirs, row) != 0)
        && leastPartOf(row).amount().units() < row.units(row.securities());
  }

  private boolean isOn(InstructionRow row, Direction direction) {
    return !row.isBlock(direction) && policies.of(book.account(row.firstAccount(direction)).path());
  }

  /** No part may round to no cash. */
  private static Leg leastPartOf(InstructionRow row) {
    long worthACent = Math.ceilDiv(row.units(row.securities()), row.cashUnits());
    return new Leg(
        row.asset(row.securities()), new Amount(Math.max(row.order().leastPart(), worthACent)));
  }

  /**
   * One that is in a pause says nothing, or its note would point to the credit that funded it. Like
   * accounts, parts take memory for long, and must leave room for the moves that fund them.
   */
  private boolean mayOfferNow(InstructionRow row) {
    return row.pairing() == Pairing.MATCHED
        && !row.isBlocked()
        && row.claim() != Claim.PAUSED
        && naming.mayOfferParts(row)
        && context.memory().hasRoomForAccount()
        && (row.securities() == OUT || couldFinishPaying(row));
  }

  /**
   * A hopeless purchase would otherwise drain the cash that its account works with. The balance
   * counts as the most that pays for as many parts, so that no finer figure shows. An offer binds,
   * so one that offers first must go by its own least part.
   */
  private boolean couldFinishPaying(InstructionRow row) {
    Account account = book.account(row.firstAccount(OUT));
    long balance = account.balance(row.asset(OUT));
    long quantity = row.units(row.securities());
    long step = Math.max(leastPartOf(row).amount().units(), unitsOf(row.division().theirs(), row));
    long upTo = 0;
    long cost = 0;
    while (cost <= balance && upTo < quantity) {
      upTo += Math.min(step, quantity - upTo);
      cost = PartRule.shareOf(row.units(OUT), upTo, quantity);
    }
    long lacks = cost <= balance ? 0 : row.units(OUT) - (cost - 1);
    if (lacks > 0) {
      dues.countAll();
    }
    return lacks <= 0 || account.expectsAtLeast(row.asset(OUT), lacks);
  }

  /** The larger least part, or 0 unless both have offered one that it can count. */
  private static long stepOf(InstructionRow row) {
    long own = unitsOf(row.division().own(), row);
    long theirs = unitsOf(row.division().theirs(), row);
    return own == 0 || theirs == 0 ? 0 : Math.max(own, theirs);
  }

  /**
   * 0 if it is no part of this trade. It may be in decimals that this ledger has yet to hear of.
   */
  private static long unitsOf(@Nullable PartOffer offer, InstructionRow row) {
    if (offer == null) {
      return 0;
    }
    Asset asset = row.asset(row.securities());
    Leg least = offer.least().rescaled(asset);
    boolean fits =
        offer.least().asset().inWholeUnits().equals(asset.inWholeUnits())
            && least.asset().equals(asset)
            && least.amount().units() < row.units(row.securities());
    return fits ? least.amount().units() : 0;
  }

  // Going from part to part. The row must be in no queue, and have no record.

  /** Rule 2: nothing takes it back to the whole. */
  public void begin(InstructionRow row) {
    allocator.leave(row);
    takeNextPart(row, startOf(row, stepOf(row)));
    allocator.restaked(row);
  }

  private static Progress startOf(InstructionRow row, long step) {
    return new Progress(
        row.units(row.securities()),
        row.cashUnits(),
        row.securities() == OUT || row.isMatched(),
        new Match.Parts(step, List.of(), null));
  }

  /** For one that {@link InstructionRow#awaitsNextPart}. */
  public void goOn(InstructionRow row) {
    // Each part takes its own turn in a queue.
    gate.ended(row, true);
    allocator.leave(row);
    takeNextPart(row, requireNonNull(row.progress()));
  }

  private void takeNextPart(InstructionRow row, Progress progress) {
    dues.restate(
        row,
        () -> {
          attempts.beginPart(row);
          row.divide(row.division().at(progress));
          row.takePart(progress.nextQuantity(), progress.nextCashUnits());
        });
    readiness.forget(row);
    Division division = row.division();
    if (division.isAgreed()) {
      PartOffer own = requireNonNull(division.own());
      PartOffer theirs = requireNonNull(division.theirs());
      Secret secret =
          PartOffer.secretOf(
              progress.number(),
              row.holdsSecret() ? own : theirs,
              row.holdsSecret() ? theirs : own,
              division.link(),
              context.hasher());
      row.setSecret(secret);
      naming.rehash(row, context.hasher().hash(secret));
    }
  }

  /**
   * Its next part had settled with these legs in books that were lost, whatever it knew of that.
   */
  public void found(InstructionRow row, List<Settlement> legs) {
    long quantity = unitsIn(Tree.SECURITIES, legs, row.units(row.securities()));
    long cashUnits = unitsIn(Tree.CASH, legs, row.cashUnits());
    Progress progress = requireNonNullElse(row.division().progress(), startOf(row, quantity));
    policies.notePartFound();
    allocator.leave(row);
    dues.restate(
        row,
        () -> {
          row.divide(row.division().at(progress));
          row.takePart(quantity, cashUnits);
        });
  }

  private static long unitsIn(Tree tree, List<Settlement> legs, long ifBooked) {
    return legs.stream()
        .filter(one -> one.leg().tree() == tree)
        .mapToLong(one -> one.leg().amount().units())
        .findFirst()
        .orElse(ifBooked);
  }

  public List<Section> sections() {
    return List.of(
        policies.section(),
        Section.flat(
            "old-instructions",
            out -> out.writeLong(lastOldNumber),
            in -> lastOldNumber = in.readLong()));
  }
}
