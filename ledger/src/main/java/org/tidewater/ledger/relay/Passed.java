package org.tidewater.ledger.relay;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Stake;
import org.tidewater.ledger.context.Agenda;
import org.tidewater.ledger.table.Row;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Cutoff;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Terms;

/**
 * The record of an EXPECT or a lock that was passed on. Only the answer from above ends it. Its
 * values are held flat, so that it is one object in memory and not seven.
 */
final class Passed extends Row {
  /** The qualifier of an incoming record, and the cut-off of an EXPECT. */
  static final long NO_CUTOFF = -1;

  final Holder holder;
  final Kind kind;
  private final Scope scope;
  private final long asset;
  private final long units;
  private final long deadlineMillis;
  long cutoffMillis;

  /** Whether its one WITHDRAW, CLAIM or DECLINE has gone up. Repeats would only fill links. */
  boolean answered;

  /** Set while this EXPECT waits its turn to be withdrawn for a child that cannot take it up. */
  Agenda.@Nullable Timer<Passed> withdrawal;

  /** Its neighbours among its child's open EXPECTs. */
  @Nullable Passed older;

  @Nullable Passed newer;

  private Passed(Holder holder, HashLock hash, long cutoffMillis, Terms terms) {
    super(hash, cutoffMillis);
    this.holder = holder;
    this.kind = terms.kind();
    this.scope = terms.scope();
    this.asset = terms.leg().asset().packed();
    this.units = terms.leg().amount().units();
    this.deadlineMillis = terms.deadline().epochMillis();
    this.cutoffMillis = cutoffMillis;
  }

  /** LOCKED turns it into the incoming lock. */
  static Passed expect(Holder holder, HashLock hash, Terms terms) {
    return new Passed(holder, hash, NO_CUTOFF, terms);
  }

  static Passed outgoing(Holder holder, Attempt attempt, Terms terms) {
    return new Passed(holder, attempt.hash(), attempt.cutoff().epochMillis(), terms);
  }

  Direction direction() {
    return qualifier() == NO_CUTOFF ? Direction.IN : Direction.OUT;
  }

  boolean isLock() {
    return cutoffMillis != NO_CUTOFF;
  }

  /** The lock's cut-off, or null while this is an EXPECT. */
  @Nullable Cutoff cutoff() {
    return isLock() ? new Cutoff(cutoffMillis) : null;
  }

  Scope scope() {
    return scope;
  }

  Leg leg() {
    return new Leg(new Asset(asset), new Amount(units));
  }

  Terms terms() {
    return new Terms(kind, scope, leg(), new Deadline(deadlineMillis));
  }

  Stake stake() {
    return holder.stake(leg());
  }
}
