package org.tidewater.ledger.lifecycle;

import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.admission.StartGate;
import org.tidewater.ledger.agreement.Proofs;
import org.tidewater.ledger.attempt.Attempts;
import org.tidewater.ledger.attempt.Parents;
import org.tidewater.ledger.attempt.Sponsor;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.book.ResolvedLeg;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.funding.Readiness;
import org.tidewater.ledger.instruction.Driver;
import org.tidewater.ledger.instruction.Dues;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.liquidity.Allocator;
import org.tidewater.ledger.naming.Naming;
import org.tidewater.ledger.naming.Revocations;
import org.tidewater.ledger.relay.Holder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.Leg;

/** Ties each step of an attempt to the funds, the pacing and the dues of its instruction. */
public final class Sponsorship implements Sponsor<InstructionRow> {
  private final Attempts<InstructionRow> attempts;
  private final Context context;
  private final Book book;
  private final Dues dues;
  private final Allocator allocator;
  private final Readiness readiness;
  private final StartGate gate;
  private final Pacer pacer;
  private final Revocations revocations;
  private final Naming naming;
  private final Driver driver;

  public Sponsorship(
      Context context,
      Book book,
      Dues dues,
      Allocator allocator,
      Readiness readiness,
      StartGate gate,
      Pacer pacer,
      Revocations revocations,
      Naming naming,
      Driver driver,
      Parents parents,
      Proofs proofs) {
    this.context = context;
    this.book = book;
    this.dues = dues;
    this.allocator = allocator;
    this.readiness = readiness;
    this.gate = gate;
    this.pacer = pacer;
    this.revocations = revocations;
    this.naming = naming;
    this.driver = driver;
    this.attempts = new Attempts<>(context, parents, proofs, this);
  }

  public Attempts<InstructionRow> attempts() {
    return attempts;
  }

  @Override
  public Holder.Owner holder(InstructionRow row) {
    return new Owner(row);
  }

  @Override
  public void begins(InstructionRow row) {
    readiness.begins(row);
  }

  @Override
  public boolean mayBid(InstructionRow row) {
    return allocator.mayBid(row);
  }

  @Override
  public void expects(InstructionRow row) {
    row.setAnswered(false);
    gate.asks(row);
  }

  @Override
  public void asked(InstructionRow row) {
    allocator.asks(row);
  }

  @Override
  public void answered(InstructionRow row) {
    gate.answered(row);
  }

  @Override
  public boolean mayLock(InstructionRow row) {
    readiness.restart(row);
    row.setAnswered(true);
    return allocator.mayLock(row, readiness.isAbsent(row));
  }

  @Override
  public void locked(InstructionRow row) {
    allocator.locked(row);
  }

  @Override
  public void refunded(InstructionRow row) {
    pacer.refunded(row);
    readiness.refunded(row);
    allocator.refunded(row);
  }

  @Override
  public void unlocked(InstructionRow row) {
    allocator.refunded(row);
  }

  @Override
  public void willBook(InstructionRow row, Direction direction) {
    dues.booked(row, direction);
  }

  @Override
  public void paid(InstructionRow row) {
    if (!row.scope().isInternal()) {
      allocator.settledIn(context.nowMillis() - row.lockedMillis());
    }
    allocator.paid(row);
  }

  /** Like its row, it is kept only until the command ends. */
  private final class Owner implements Holder.Owner {
    private final InstructionRow row;

    Owner(InstructionRow row) {
      this.row = row;
    }

    @Override
    public void tell(Message.Down message) {
      revocations.placeHolds(row);
      // A READY that has crossed its WITHDRAW is void, but a lock that has can still be answered.
      if (message instanceof Message.Locked) {
        naming.counterpartyCame(row);
      }
      attempts.hear(row, message);
      if (message instanceof Message.Ready) {
        naming.counterpartyCame(row);
      }
      driver.advance(row);
    }

    @Override
    public Cause.Origin origin() {
      return row.origin();
    }

    @Override
    public int code() {
      return row.code();
    }

    @Override
    public boolean isReallocated() {
      return row.isReallocated();
    }

    @Override
    public int slot() {
      return row.slot();
    }

    @Override
    public ResolvedLeg stake(Leg leg) {
      return row.stake(row.directionOf(leg), book);
    }
  }
}
