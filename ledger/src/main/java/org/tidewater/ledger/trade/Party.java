package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;
import static org.tidewater.protocol.value.Direction.IN;
import static org.tidewater.protocol.value.Direction.OUT;

import org.tidewater.ledger.archive.Ending;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.pair.BidProof;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.trade.PartyRow.Course;
import org.tidewater.ledger.trade.PartyRow.Getting;
import org.tidewater.ledger.trade.PartyRow.Giving;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Tag;

/**
 * One side of one trade or transfer. The party with the secret (a seller, or a transfer's receiver)
 * claims, and the other pays in answer. Each has one live attempt at most. Between attempts it goes
 * through its {@link Phases}.
 *
 * <p>Its state is in its {@link PartyRow}, so a party too is kept only until the command ends.
 */
final class Party implements Holder.Owner {
  private final Parties parties;
  private final Context context;
  private final PartyRow row;

  Party(Parties parties, Context context, PartyRow row) {
    this.parties = parties;
    this.context = context;
    this.row = row;
  }

  /** Does whatever comes next. It is safe to call at any time. */
  void advance() {
    phases().advance();
  }

  /** Whatever it waited for has come, or it may have lost its funds. */
  void resume() {
    phases().resume();
  }

  private Phases phases() {
    return new Phases(this, parties, context, row);
  }

  /** A buyer's first attempt is a bid. A transfer's payer expects nothing, so it only locks. */
  Phase begin() {
    row.setDecoy(row.isShadowed());

    readiness().begins(row);
    if (!row.has(IN)) {
      // A retry may get the same T, and a root takes each T once.
      Cutoff latest = context.ladder().bidCutoff(context.nowMillis(), row.deadline());
      lock(new Cutoff(Math.max(0, latest.epochMillis() - row.failures())));
      return Phase.LOCKED;
    }
    Tag tag = mayBid() ? row.tag() : Tag.NONE;
    // Rule 14: under the same tag, shares that were matched for this attempt could pay another.
    row.dropTag();
    row.setTagged(tag.isPresent());
    row.become(Getting.EXPECTING);
    row.setAnswered(false);
    gate().asks(row);
    if (tag.isPresent()) {
      bid(tag);
      return Phase.LOCKED;
    }
    send(new Message.Expect(hash(), row.terms(IN)));
    allocator().asks(row);
    return Phase.ASKING;
  }

  private void bid(Tag tag) {
    Attempt attempt =
        new Attempt(hash(), context.ladder().bidCutoff(context.nowMillis(), row.deadline()));
    BidProof bid = parties.proofs().proveBid(row, attempt);
    send(new Message.Expect(attempt.hash(), row.terms(IN), bid.ofExpect(tag)));
    row.noteBid();
    lock(attempt, tag, bid.proof());
  }

  /** The first use of a ticket shows its secret, with which a hop could claim a second lock. */
  private HashLock hash() {
    return row.isDecoy()
        ? context.seals().decoy(row.hash(), row.number(), context.hasher())
        : row.hash();
  }

  private boolean mayBid() {
    return row.tag().isPresent()
        && allocator().mayBid(row)
        && (!row.isGuessing() || parties.naming().guesses().mayBid(row));
  }

  @Override
  public void tell(Message.Down message) {
    parties.revocations().placeHolds(row);

    switch (message) {
      case Message.Ready ready -> onReady(ready.attempt().cutoff());
      case Message.Locked locked -> onLocked(locked);
      case Message.Settled posting -> onSettled(posting.direction());
      case Message.Refunded refund -> onRefunded(refund.direction());
      case Message.Gone _ -> {
        row.become(Getting.OPEN);
        gate().answered(row);
        backOff();
      }
    }
    advance();
  }

  /** Rule 4: READY proves that this seller owns (H, T) at the cash root. */
  private void onReady(Cutoff cutoff) {
    if (row.giving() == Giving.LOCKED) {
      return;
    }
    if (canLock(cutoff)) {
      lock(cutoff);
    } else {
      withdraw();
    }
  }

  private void onLocked(Message.Locked locked) {
    Attempt attempt = locked.attempt();
    row.lock(IN, attempt.cutoff());
    gate().answered(row);
    if (!row.holdsSecret() && row.giving() != Giving.OPEN) {
      // Rule 16: a buyer whose bid is out, or paid, has nothing to say.
      return;
    }
    if (row.holdsSecret() && row.has(OUT) && row.giving() == Giving.OPEN) {
      answerBid(locked);
    } else if (!parties.proofs().isFromCounterparty(row, locked)) {
      turnAway(attempt);
    } else if (!row.has(OUT)) {
      noteAttempt(attempt.cutoff());
      claimOrDecline(attempt, row.isWilling());
    } else if (row.holdsSecret()) {
      claimIfLocked(attempt);
    } else {
      buy(attempt);
    }
  }

  /** Rule 8: a seller that has locked for a stranger declines only once its own lock is back. */
  private void turnAway(Attempt attempt) {
    if (row.giving() == Giving.OPEN) {
      claimOrDecline(attempt, false);
    }
  }

  /** Cash that is locked ahead of the shares is a bid. */
  private void answerBid(Message.Locked bid) {
    Attempt attempt = bid.attempt();
    Tag tag = parties.proofs().answerTo(row, bid);
    if (tag != null && !attempt.cutoff().equals(row.lastCutoff()) && canLock(attempt.cutoff())) {
      lock(attempt, tag, parties.proofs().prove(row, attempt));
    }
    claimIfLocked(attempt);
  }

  /** A seller that claimed without its own lock would be paid for nothing. */
  private void claimIfLocked(Attempt attempt) {
    claimOrDecline(attempt, attempt.cutoff().equals(row.lockOf(OUT)));
  }

  /** Rule 17: shares that match a bid's EXPECT are paid for by that bid or not at all. */
  private void buy(Attempt attempt) {
    if (!row.isTagged() && canLock(attempt.cutoff())) {
      lock(attempt.cutoff());
    } else {
      send(new Message.Decline(row.tree(IN), attempt));
    }
  }

  private void claimOrDecline(Attempt attempt, boolean claims) {
    send(
        claims
            ? new Message.Claim(row.tree(IN), attempt, row.secret())
            : new Message.Decline(row.tree(IN), attempt));
  }

  /** Each leg is booked as the parent says, whatever became of the other. */
  private void onSettled(Direction direction) {
    parties.dues().booked(row, direction);
    row.noteLegBooked(context.nowMillis());
    if (direction == OUT) {
      row.become(Giving.PAID);
      if (!row.scope().isInternal()) {
        allocator().settledIn(context.nowMillis() - row.lockedMillis());
      }
      allocator().paid(row);
    } else {
      row.become(Getting.RECEIVED);
      if (row.isFinished()) {
        context.raise(Alarm.LEGS_DIFFER);
      }
    }
  }

  private void onRefunded(Direction direction) {
    if (direction == IN) {
      row.become(Getting.OPEN);
    } else {
      if (requireNonNull(row.lockOf(OUT)).hasPassed(context.nowMillis())) {
        row.noteStall(context.nowMillis());
        Backoff.rest(row, parties.parents().staggerMillis(row.tree(OUT)), context);
      }
      row.become(Giving.OPEN);
      parties.pacer().refunded(row);
      readiness().refunded(row);
      allocator().refunded(row);
      withdraw();
      // Rule 8: only now that its own lock is back may the party let the other leg go.
      Cutoff receiving = row.lockOf(IN);
      if (receiving != null) {
        send(new Message.Decline(row.tree(IN), new Attempt(hash(), receiving)));
      }
    }
    backOff();
  }

  /** A rebuild has dropped them, and sends nothing more about them. */
  void forgetRecords() {
    if (row.giving() == Giving.LOCKED) {
      row.become(Giving.OPEN);
      allocator().refunded(row);
    }
    if (row.getting() != Getting.RECEIVED) {
      row.become(Getting.OPEN);
      gate().answered(row);
    }
  }

  /** This leg settled in books that were lost. */
  void wasSettled(Direction direction) {
    parties.dues().booked(row, direction);
    row.noteLegBooked(context.nowMillis());
    if (direction == OUT) {
      row.become(Giving.PAID);
    } else {
      row.become(Getting.RECEIVED);
    }
  }

  /** One that is short takes its place in line. */
  private boolean canLock(Cutoff cutoff) {
    if (!row.isWilling() || !row.has(OUT)) {
      return false;
    }
    readiness().restart(row);
    row.setAnswered(true);
    if (!allocator().mayLock(row, readiness().isAbsent(row))) {
      return false;
    }
    return context.ladder().admits(context.nowMillis(), cutoff, row.deadline())
        && context.headroom().allows(row.scope(), cutoff, row.deadline());
  }

  private void lock(Cutoff cutoff) {
    Attempt attempt = new Attempt(hash(), cutoff);
    lock(attempt, Tag.NONE, parties.proofs().prove(row, attempt));
  }

  private void lock(Attempt attempt, Tag tag, Proof proof) {
    row.lock(OUT, attempt.cutoff());
    noteAttempt(attempt.cutoff());
    allocator().locked(row);
    send(new Message.Lock(attempt, row.terms(OUT), tag, proof));
  }

  private void noteAttempt(Cutoff cutoff) {
    row.noteAttempt(
        context.nowMillis(),
        cutoff.epochMillis(),
        parties.parents().rungMillis(row, cutoff, cutoff));
  }

  void withdraw() {
    if (row.getting() == Getting.EXPECTING) {
      send(new Message.Withdraw(row.tree(IN), hash()));
    }
  }

  /** The root ends expired EXPECTs by itself, at a pace that a crowd of WITHDRAWs would undo. */
  void withdrawUnlessItLapses() {
    if (row.getting() == Getting.EXPECTING
        && (context.nowMillis() < expiryMillis()
            || !parties.parents().relay(row.tree(IN)).hasCrowd())) {
      withdraw();
    }
  }

  /** Counts a failed attempt when its last record ends. */
  private void backOff() {
    if (row.isDecoy() && !row.isShadowed()) {
      // The ticket has passed to it, and it has yet to try that.
      row.setBackoff(0, 0);
    } else if (row.getting() != Getting.EXPECTING && !row.hasLock()) {
      Backoff.failed(row, context);
    }
  }

  void end() {
    boolean paid = row.isBooked(OUT);
    boolean expecting = row.getting() == Getting.EXPECTING;
    // A bid is paid only once its EXPECT is matched, so there is none left to withdraw.
    if (!paid) {
      withdrawUnlessItLapses();
    } else if (row.holdsSecret()) {
      withdraw();
    }
    // A party that has paid hears its EXPECT out, since the other leg may be on its way.
    if (!row.isFinished() && !(paid && expecting)) {
      if (!parties.lostWork().mayEnd(row)) {
        return;
      }
      parties.heardDates().close(row, row.isBooked(IN));
      Ending ending = row.ending(expiryMillis());
      if (ending.status() == Status.IRREGULAR) {
        context.raise(Alarm.LEGS_DIFFER);
      }
      parties.departures().finish(row, ending);
    }
    if (!expecting) {
      parties.departures().forget(row);
    }
  }

  /** One that its client saw unmatched may be matched yet, so it is held too, and cannot settle. */
  void cancel(Subtree sender) {
    if (parties.naming().isRevoked(row)) {
      // Its counterparty can no longer be asked.
      cancelAlone();
    } else if (row.hasListing()) {
      row.askToCancel();
      parties.naming().matching().cancel(row.number());
      if (!row.isMatched() && row.isOpen() && !row.hold().outlastsAnApproval()) {
        setHold(row.hold().heldBy(sender));
      }
    } else {
      cancelAlone();
    }
  }

  /** No control ends an attempt: only the parent's outcome does. */
  void cancelAlone() {
    row.become(Course.CANCELLING);
    advance();
  }

  Result prioritise(Control.Prioritise change) {
    if (!parties.footprint().hasRoomFor(row, change.priority())) {
      return new Result.Refused(Refusal.MEMORY_FULL, Field.NONE);
    }
    return row.priorityRevision()
        .guard(
            change.revision(),
            change.priority() == row.priority(),
            Field.PRIORITY_REVISION,
            () -> setPriority(change.priority()));
  }

  private void setPriority(int next) {
    row.setPriorityRevision(row.priorityRevision().next());
    if (next != row.priority()) {
      allocator().leave(row);
      parties.setPriority(row, next);
      if (row.isWilling()) {
        allocator().returnToLine(row);
      }
      if (row.getting() == Getting.EXPECTING) {
        readiness().restart(row);
        readiness().begins(row);
      }
    }
    advance();
  }

  Result changeHold(Control.Hold change, Subtree sender) {
    if (parties.revocations().placeHolds(row)) {
      parties.setTimer(row, context.nowMillis());
    }
    return !change.held() && parties.naming().isRevoked(row)
        ? new Result.Refused(Refusal.COUNTERPARTY_REVOKED, Field.NONE)
        : row.hold().change(change, sender, this::setHold);
  }

  void setHold(HoldState next) {
    row.setHold(next);
    advance();
  }

  PartyRow row() {
    return row;
  }

  @Override
  public Cause.Origin origin() {
    return row.origin();
  }

  @Override
  public int slot() {
    return row.slot();
  }

  @Override
  public ResolvedLeg stake(Leg leg) {
    return stake(row.directionOf(leg));
  }

  private ResolvedLeg stake(Direction direction) {
    return row.stake(direction, parties.book());
  }

  private Allocator allocator() {
    return parties.allocator();
  }

  private Readiness readiness() {
    return parties.readiness();
  }

  private StartGate gate() {
    return parties.gate();
  }

  private long expiryMillis() {
    return context.headroom().expiryMillis(row.scope(), row.deadline());
  }

  private void send(Message.Up message) {
    parties.parents().relay(message.tree()).fromBelow(this, message);
  }
}
