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
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.table.Timers;
import org.tidewater.ledger.trade.PartyRow.Course;
import org.tidewater.ledger.trade.PartyRow.Getting;
import org.tidewater.ledger.trade.PartyRow.Giving;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Tag;

/**
 * One side of one trade or transfer. The party with the secret (a seller, or a transfer's receiver)
 * claims, and the other pays in answer. Each has one live attempt at most.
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

  /** Does whatever comes next, if no attempt is live. It is safe to call at any time. */
  void advance() {
    long expiryMillis = expiryMillis();
    if (row.hasLock()) {
      setTimer(Timers.NEVER);
    } else if (!row.isOpen() || context.nowMillis() >= expiryMillis) {
      setTimer(Timers.NEVER);
      end();
    } else if (row.isHeld() || isEarly()) {
      setTimer(row.isHeld() ? expiryMillis : row.notBeforeMillis());
      withdraw();
      parties.waits().stop(row);
    } else if (row.getting() == Getting.EXPECTING || waitIfShort()) {
      setTimer(expiryMillis);
    } else {
      row.noteFunded(context.nowMillis());
      beginWhenAble(expiryMillis);
    }
  }

  private void beginWhenAble(long expiryMillis) {
    boolean isStranded = parties.waits().waitIfStranded(row);
    lien().takeIfAtRisk();
    setTimer(expiryMillis);
    if (isStranded) {
      lien().takeFirm();
    } else if (row.isShadowed()) {
      lien().asks();
    } else if (context.nowMillis() < row.restsUntilMillis()) {
      setTimer(Math.min(row.restsUntilMillis(), expiryMillis));
      lien().rests();
    } else if (!row.has(IN) && parties.waits().waitsForLull(row, stake(OUT))) {
      setTimer(Math.min(context.nowMillis() + context.ladder().hopMillis(), expiryMillis));
      row.setTimesGivenWay(row.timesGivenWay() + 1);
      lien().givesWay();
    } else if (skipsRetry()) {
      setTimer(Math.min(row.restsUntilMillis(), expiryMillis));
      lien().skips();
    } else if (parties.waits().takeTurn(row)) {
      begin();
    } else if (!row.isRefusedPayer()) {
      lien().takeFirm();
    }
  }

  /** A refused payer has no place in line while others use its funds, and just tries later. */
  private boolean skipsRetry() {
    if (!row.isRefusedPayer() || parties.waits().mayRetry(row, stake(OUT))) {
      return false;
    }
    if (!parties.waits().callLullToRetry(row, stake(OUT))) {
      Backoff.failed(row, context);
    } else if (parties.waits().mayRetry(row, stake(OUT))) {
      return false;
    } else {
      // To be woken by the last refund would show whose lock had been in its way.
      Backoff.rest(row, context.ladder().hopMillis(), context);
    }
    parties.room().leaveLine(row.number());
    return true;
  }

  private PartyLien lien() {
    return new PartyLien(parties, row);
  }

  private boolean isEarly() {
    return context.nowMillis() < row.notBeforeMillis();
  }

  /** Waiting never shortens a back-off: only that stops two parties failing in turn for ever. */
  private boolean waitIfShort() {
    return row.has(OUT) && parties.waits().waitIfShort(row, stake(OUT));
  }

  /** A buyer's first attempt is a bid. A transfer's payer expects nothing, so it only locks. */
  private void begin() {
    if (row.has(IN)) {
      lien().asks();
      row.become(Getting.EXPECTING);
      row.setAwaited(false);
      if (row.tag().isPresent() && !parties.waits().mayBid(row, stake(OUT))) {
        row.dropTag();
        lien().asksInPlaceOfBid();
      }
      Tag tag = row.tag();
      parties.waits().asks(row);
      send(new Message.Expect(row.hash(), row.terms(IN), tag));
      if (tag.isPresent()) {
        // Rule 14: under the same tag, shares that were matched for this attempt could pay another.
        row.dropTag();
        lock(context.ladder().bidCutoff(context.nowMillis(), row.deadline()), tag);
      }
    } else {
      parties.waits().stalls().begins(row);
      // Near the deadline every retry would get the same T, and a root takes each T once.
      Cutoff latest = context.ladder().cutoff(context.nowMillis(), row.deadline());
      lock(new Cutoff(Math.max(0, latest.epochMillis() - row.failures())));
    }
  }

  @Override
  public void tell(Message.Down message) {
    switch (message) {
      case Message.Ready ready -> onReady(ready.attempt().cutoff());
      case Message.Locked locked -> onLocked(locked.attempt());
      case Message.Settled posting -> onSettled(posting.direction());
      case Message.Refunded refund -> onRefunded(refund.direction());
      case Message.Gone _ -> {
        row.become(Getting.OPEN);
        parties.waits().answered(row);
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

  private void onLocked(Attempt attempt) {
    row.lock(IN, attempt.cutoff());
    parties.waits().answered(row);
    if (!row.has(OUT)) {
      noteAttempt(attempt.cutoff());
      claimOrDecline(attempt, row.isWilling());
    } else if (row.holdsSecret()) {
      sell(attempt);
    } else if (row.giving() == Giving.OPEN) {
      // Rule 16: a buyer whose bid is out, or paid, has nothing to say.
      buy(attempt);
    }
  }

  /** Cash that is locked ahead of the shares is a bid. */
  private void sell(Attempt attempt) {
    Cutoff cutoff = attempt.cutoff();
    if (row.giving() == Giving.OPEN && !cutoff.equals(row.lastCutoff()) && canLock(cutoff)) {
      lock(cutoff);
    }
    // A seller that claimed without its own lock would be paid for nothing.
    claimOrDecline(attempt, cutoff.equals(row.lockOf(OUT)));
  }

  private void buy(Attempt attempt) {
    if (canLock(attempt.cutoff())) {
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
        parties.room().settledIn(context.nowMillis() - row.lockedMillis());
      }
      parties.room().paid(stake(OUT));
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
        Backoff.rest(row, parties.staggerMillis(row.tree(OUT)), context);
      }
      row.become(Giving.OPEN);
      parties.waits().refunded(row);
      lien().refunded();
      parties.room().refunded(stake(OUT));
      withdraw();
      // Rule 8: only now that its own lock is back may the party let the other leg go.
      Cutoff receiving = row.lockOf(IN);
      if (receiving != null) {
        send(new Message.Decline(row.tree(IN), new Attempt(row.hash(), receiving)));
      }
    }
    backOff();
  }

  /** One that is short takes its place in line. */
  private boolean canLock(Cutoff cutoff) {
    if (!row.isWilling() || !row.has(OUT)) {
      return false;
    }
    row.setAwaited(parties.waits().waitIfCannotLock(row, stake(OUT)));
    return !row.isAwaited()
        && context.ladder().admits(context.nowMillis(), cutoff, row.deadline())
        && context.headroom().allows(row.scope(), cutoff, row.deadline());
  }

  private void lock(Cutoff cutoff) {
    lock(cutoff, Tag.NONE);
  }

  private void lock(Cutoff cutoff, Tag tag) {
    row.lock(OUT, cutoff);
    row.setTimesGivenWay(0);
    noteAttempt(cutoff);
    parties.waits().locked(row);
    send(new Message.Lock(new Attempt(row.hash(), cutoff), row.terms(OUT), tag));
  }

  private void noteAttempt(Cutoff cutoff) {
    row.noteAttempt(
        context.nowMillis(), cutoff.epochMillis(), parties.rungMillis(row, cutoff, cutoff));
  }

  void withdraw() {
    if (row.getting() == Getting.EXPECTING) {
      send(new Message.Withdraw(row.tree(IN), row.hash()));
    }
  }

  /** Counts a failed attempt when its last record ends. */
  private void backOff() {
    if (row.getting() != Getting.EXPECTING && !row.hasLock()) {
      Backoff.failed(row, context);
    }
  }

  private void end() {
    boolean paid = row.isBooked(OUT);
    boolean expecting = row.getting() == Getting.EXPECTING;
    // The root ends expired EXPECTs by itself, at a pace that a crowd of WITHDRAWs would undo.
    // A bid is paid only once its EXPECT is matched, so there is none left to withdraw.
    if (expecting
        && (paid
            ? row.holdsSecret()
            : context.nowMillis() < expiryMillis() || !parties.relay(row.tree(IN)).hasCrowd())) {
      withdraw();
    }
    // A party that has paid hears its EXPECT out, since the other leg may be on its way.
    if (!row.isFinished() && !(paid && expecting)) {
      parties.dues().finished(row);
      Ending ending = row.ending(expiryMillis());
      row.become(Course.FINISHED);
      if (ending.status() == Status.IRREGULAR) {
        context.raise(Alarm.LEGS_DIFFER);
      }
      parties.finish(row, ending);
    }
    if (!expecting) {
      parties.forget(row);
    }
  }

  /** No control ends an attempt: only the parent's outcome does. */
  void cancel() {
    row.become(Course.CANCELLING);
    advance();
  }

  Result prioritise(Control.Prioritise change) {
    if (!parties.hasRoomFor(row, change.priority())) {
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
      parties.room().prioritise(row.number(), next);
      parties.setPriority(row, next);
      if (row.getting() != Getting.OPEN && !parties.room().isShort(row.number())) {
        lien().takeIfAtRisk();
        lien().asks();
      }
    }
    advance();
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

  private long expiryMillis() {
    return context.headroom().expiryMillis(row.scope(), row.deadline());
  }

  private void send(Message.Up message) {
    parties.relay(message.tree()).fromBelow(this, message);
  }

  private void setTimer(long millis) {
    parties.setTimer(row, millis);
  }
}
