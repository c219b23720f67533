package org.tidewater.ledger.trade;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.command.Timeline;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * One side of one trade or transfer. The party with the secret (a seller, or a transfer's receiver)
 * claims, and the other pays in answer. Each has one live attempt at most.
 */
final class Party implements Holder.Owner {
  private final Parties parties;
  private final Context context;
  private final Book book;
  private final Brief brief;
  private boolean expecting;
  private @Nullable Cutoff paying;
  private @Nullable Cutoff receiving;
  private boolean paid;
  private boolean received;
  private boolean cancelRequested;
  private HoldState hold = HoldState.NEVER_HELD;
  private int priority;
  private Revision priorityRevision = Revision.FIRST;

  /**
   * Its ticket was taken by a client that its own may not know of. It waits as it would at any
   * other ledger, but sends nothing unless that use is cancelled.
   */
  boolean shadowed;

  /** Whether the client has its outcome. The party stays until its last record has ended. */
  private boolean finished;

  private final Backoff backoff;
  private Timeline timeline;
  private final Agenda.Timer<Long> timer;

  Party(Parties parties, Context context, Book book, Brief brief) {
    this.parties = parties;
    this.context = context;
    this.book = book;
    this.brief = brief;
    this.backoff = new Backoff(context);

    this.priority = brief.order().priority();
    this.timeline =
        Timeline.start(
            context.nowMillis(), context.ladder().expiryMillis(brief.order().deadline()));
    this.timer = new Agenda.Timer<>(brief.number());
  }

  /** Does whatever comes next, if no attempt is live. It is safe to call at any time. */
  void advance() {
    long expiryMillis = expiryMillis();
    if (paying != null || receiving != null) {
      setTimer(Agenda.NEVER);
    } else if (finished
        || paid
        || received
        || cancelRequested
        || context.nowMillis() >= expiryMillis) {
      setTimer(Agenda.NEVER);
      end();
    } else if (hold.isHeld() || isEarly()) {
      setTimer(hold.isHeld() ? expiryMillis : brief.order().notBeforeMillis());
      withdraw();
      parties.stopWaiting(number());
    } else if (expecting || waitIfShort()) {
      setTimer(expiryMillis);
    } else {
      timeline = timeline.funded(context.nowMillis());
      beginWhenAble(expiryMillis);
    }
  }

  private void beginWhenAble(long expiryMillis) {
    if (parties.waitIfStranded(brief) || shadowed) {
      setTimer(expiryMillis);
    } else if (context.nowMillis() < backoff.untilMillis()) {
      setTimer(Math.min(backoff.untilMillis(), expiryMillis));
    } else {
      setTimer(expiryMillis);
      begin();
    }
  }

  private boolean isEarly() {
    return context.nowMillis() < brief.order().notBeforeMillis();
  }

  /** Waiting never shortens a back-off: only that stops two parties failing in turn for ever. */
  private boolean waitIfShort() {
    Stake gives = brief.gives();
    return gives != null && parties.room().waitIfShort(number(), priority, gives);
  }

  /** Step 1. A transfer's payer expects nothing, so it picks T and locks. */
  private void begin() {
    if (brief.gets() != null) {
      expecting = true;
      send(new Message.Expect(brief.hash(), brief.terms(Direction.IN)));
    } else {
      // Near the deadline every retry would get the same T, and a root takes each T once.
      Cutoff latest = context.ladder().cutoff(context.nowMillis(), brief.order().deadline());
      lock(new Cutoff(Math.max(0, latest.epochMillis() - backoff.failures())));
    }
  }

  @Override
  public void tell(Message.Down message) {
    switch (message) {
      case Message.Ready ready -> {
        parties.pacer().heardReady(brief.order(), ready.crowded());
        onReady(ready.attempt().cutoff());
      }
      case Message.Locked locked -> onLocked(locked.attempt());
      case Message.Settled posting -> onSettled(posting.direction());
      case Message.Refunded refund -> onRefunded(refund.direction());
      case Message.Gone _ -> {
        expecting = false;
        backOff();
      }
    }
    advance();
  }

  /** Step 4. Rule 4: READY proves that this seller owns (H, T) at the cash root. */
  private void onReady(Cutoff cutoff) {
    if (paying == null && canLock(cutoff)) {
      lock(cutoff);
    } else if (paying == null) {
      withdraw();
    }
  }

  /** Steps 6 and 8. */
  private void onLocked(Attempt attempt) {
    expecting = false;
    receiving = attempt.cutoff();
    if (brief.gives() == null) {
      noteAttempt(attempt.cutoff());
    }
    Secret secret = brief.secret();
    // A seller that claimed without its own lock would be paid for nothing.
    if (secret != null && (brief.gives() == null ? isWilling() : attempt.cutoff().equals(paying))) {
      send(new Message.Claim(brief.receivingTree(), attempt, secret));
    } else if (secret == null && canLock(attempt.cutoff())) {
      lock(attempt.cutoff());
    } else {
      send(new Message.Decline(brief.receivingTree(), attempt));
    }
  }

  /** Step 9. Each leg is booked as the parent says, whatever became of the other. */
  private void onSettled(Direction direction) {
    countDue(direction, -1);
    if (direction == Direction.OUT) {
      paying = null;
      paid = true;
      long lockedMillis = context.nowMillis() - timeline.lockedMillis();
      parties.pacer().paid(brief.order(), lockedMillis);
      parties.room().paid(lockedMillis);
    } else {
      receiving = null;
      received = true;
      if (finished) {
        context.raise(Alarm.LEGS_DIFFER);
      }
    }
  }

  private void onRefunded(Direction direction) {
    if (direction == Direction.IN) {
      receiving = null;
    } else {
      if (requireNonNull(paying).hasPassed(context.nowMillis())) {
        backoff.rest(parties.staggerMillis(requireNonNull(brief.gives())), expiryMillis());
      }
      paying = null;
      parties.pacer().unlocked(brief.order());
      withdraw();
      // Rule 8: only now that its own lock is back may the party let the other leg go.
      if (receiving != null) {
        send(new Message.Decline(brief.receivingTree(), new Attempt(brief.hash(), receiving)));
      }
    }
    backOff();
  }

  private boolean isWilling() {
    return !finished && !cancelRequested && !hold.isHeld() && !paid && !received;
  }

  /** One that is short takes its place in line. */
  private boolean canLock(Cutoff cutoff) {
    Stake gives = brief.gives();
    return isWilling()
        && gives != null
        && !parties.room().waitIfCannotLock(number(), priority, gives)
        && context.ladder().admits(context.nowMillis(), cutoff, brief.order().deadline());
  }

  private void lock(Cutoff cutoff) {
    paying = cutoff;
    parties.pacer().locked(brief.order());
    noteAttempt(cutoff);
    parties.room().locked(number(), priority, requireNonNull(brief.gives()));
    send(new Message.Lock(new Attempt(brief.hash(), cutoff), brief.terms(Direction.OUT)));
  }

  private void noteAttempt(Cutoff cutoff) {
    timeline =
        timeline.locked(context.nowMillis(), cutoff, parties.rungMillis(brief, cutoff, cutoff));
  }

  /** Counts a leg among its accounts' expected or promised figures for as long as it is open. */
  void countDue(Direction direction, int sign) {
    Stake stake = direction == Direction.IN ? brief.gets() : brief.gives();
    if (stake != null && !finished && !(direction == Direction.IN ? received : paid)) {
      book.countDue(stake, direction, sign);
    }
  }

  private void withdraw() {
    if (expecting) {
      send(new Message.Withdraw(brief.receivingTree(), brief.hash()));
    }
  }

  /** Counts a failed attempt when its last record ends. */
  private void backOff() {
    if (!expecting && paying == null && receiving == null) {
      backoff.failed(expiryMillis());
    }
  }

  private void end() {
    // At expiry the root ends the EXPECT by itself, at a pace that leaves room for other trades.
    if (paid || context.nowMillis() < expiryMillis()) {
      withdraw();
    }
    // A party that has paid hears its EXPECT out, since the other leg may be on its way.
    if (!finished && !(paid && expecting)) {
      countDue(Direction.IN, -1);
      countDue(Direction.OUT, -1);
      finished = true;
      Status outcome = brief.outcome(paid, received, cancelRequested);
      if (outcome == Status.IRREGULAR) {
        context.raise(Alarm.LEGS_DIFFER);
      }
      parties.finish(this, outcome, cancelRequested, timeline);
    }
    if (!expecting) {
      parties.forget(brief);
    }
  }

  /** No control ends an attempt: only the parent's outcome does. */
  void cancel() {
    cancelRequested = true;
    advance();
  }

  Result prioritise(Control.Prioritise change) {
    return priorityRevision.guard(
        change.revision(),
        change.priority() == priority,
        Field.PRIORITY_REVISION,
        () -> setPriority(change.priority()));
  }

  private void setPriority(int next) {
    priorityRevision = priorityRevision.next();
    if (next != priority) {
      parties.room().prioritise(number(), next);
      priority = next;
    }
    advance();
  }

  void setHold(HoldState next) {
    hold = next;
    advance();
  }

  HoldState hold() {
    return hold;
  }

  /** The client's view of a party that has no outcome yet. */
  Instruction view() {
    Status status = status();
    Standing standing =
        new Standing(
            parties.cause(brief, status),
            hold.isHeld(),
            hold.revision(),
            priority,
            priorityRevision,
            legToCome());
    return new Instruction(
        brief.reference(),
        brief.order(),
        brief.hash(),
        status,
        cancelRequested,
        dueMillis(),
        0,
        0,
        timeline,
        standing);
  }

  /** Each leg comes down its own tree, so one may be booked long before the other. */
  private @Nullable Tree legToCome() {
    Stake open = paid == received ? null : paid ? brief.gets() : brief.gives();
    return open == null ? null : open.asset().tree();
  }

  Status status() {
    if (paying != null || receiving != null) {
      return Status.LOCKED;
    } else if (hold.isHeld() || isEarly()) {
      return hold.isHeld() ? Status.HELD : Status.SCHEDULED;
    }
    return parties.room().isShort(number()) ? Status.SHORT : Status.PENDING;
  }

  long dueMillis() {
    return parties.rungMillis(brief, paying, receiving);
  }

  @Override
  public Cause.Origin origin() {
    return Cause.Origin.of(brief.client(), brief.reference(), brief.order());
  }

  @Override
  public long number() {
    return brief.number();
  }

  private long expiryMillis() {
    return timeline.expiryMillis();
  }

  Brief brief() {
    return brief;
  }

  boolean isFinished() {
    return finished;
  }

  @Override
  public Stake stake(Leg leg) {
    return brief.stake(leg);
  }

  private void send(Message.Up message) {
    parties.relay(message.tree()).fromBelow(this, message);
  }

  private void setTimer(long millis) {
    parties.timers().set(timer, millis);
  }

  void write(ByteWriter out) {
    out.writeBoolean(expecting)
        .writeNullable(paying, Cutoff::write)
        .writeNullable(receiving, Cutoff::write);
    out.writeBoolean(paid)
        .writeBoolean(received)
        .writeBoolean(cancelRequested)
        .writeBoolean(finished);
    backoff.write(out);
    out.writeLong(timer.dueMillis());

    hold.write(out);
    timeline.write(out.writeBoolean(shadowed).writeByte(priority));
    priorityRevision.write(out);
  }

  void restore(ByteReader in) {
    expecting = in.readBoolean();
    paying = in.readNullable(Cutoff::read);
    receiving = in.readNullable(Cutoff::read);
    paid = in.readBoolean();
    received = in.readBoolean();
    cancelRequested = in.readBoolean();
    finished = in.readBoolean();
    backoff.restore(in);
    setTimer(in.readLong());

    hold = HoldState.read(in);
    shadowed = in.readBoolean();
    priority = in.readByte();
    timeline = Timeline.read(in);
    priorityRevision = Revision.read(in);
  }
}
