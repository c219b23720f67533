package org.tidewater.ledger.instruction;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Standing.Cause;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Whether an instruction is on hold, and who may release it.
 *
 * @param placedBy the least sub-tree that covers all who have held it since its last release, or
 *     null
 * @param revision how many holds and releases it has taken, those that changed nothing too
 * @param cause {@link Cause#APPROVAL} only if it has no other hold
 */
public record HoldState(@Nullable Subtree placedBy, Revision revision, Cause cause) {
  /** Snapshots store a hold's cause by its place here, from 1. */
  private static final List<Cause> CAUSES =
      List.of(Cause.HOLD, Cause.APPROVAL, Cause.REJECTED, Cause.APPROVAL_AND_HOLD);

  public static final HoldState NEVER_HELD = new HoldState(null, Revision.FIRST);

  HoldState(@Nullable Subtree placedBy, Revision revision) {
    this(placedBy, revision, Cause.HOLD);
  }

  public HoldState awaitingApproval(Subtree sender) {
    return isHeld() && cause != Cause.APPROVAL
        ? heldBy(sender, Cause.APPROVAL_AND_HOLD)
        : new HoldState(sender, revision.next(), Cause.APPROVAL);
  }

  private boolean awaitsApproval() {
    return cause == Cause.APPROVAL || cause == Cause.APPROVAL_AND_HOLD;
  }

  /** It is still held, until that is lifted too. */
  public HoldState approved() {
    return awaitsApproval() ? new HoldState(placedBy, revision, Cause.HOLD) : this;
  }

  public HoldState rejected() {
    return new HoldState(Subtree.WHOLE, revision.next(), Cause.REJECTED);
  }

  /** It is counted, so no copy of it fits. */
  public HoldState afterRefusalOf(Control.Hold release) {
    return release.revision().equals(revision)
        ? new HoldState(placedBy, revision.next(), cause)
        : this;
  }

  public boolean outlastsAnApproval() {
    return isHeld() && cause != Cause.APPROVAL;
  }

  public boolean isHeld() {
    return placedBy != null;
  }

  /** Its bits of {@link Blocker}. */
  int blockers() {
    if (!isHeld()) {
      return 0;
    } else if (cause == Cause.REJECTED) {
      return Blocker.REJECTED.bit();
    }
    return (outlastsAnApproval() ? Blocker.HOLD.bit() : 0)
        | (awaitsApproval() ? Blocker.APPROVAL.bit() : 0);
  }

  /** Gives {@code next} the new state, if a credential with this sub-tree may make the change. */
  public Result change(Control.Hold change, Subtree sender, Consumer<HoldState> next) {
    if (!change.held() && placedBy != null && !sender.covers(placedBy)) {
      return new Result.Refused(Refusal.HELD_FROM_ABOVE, Field.NONE);
    }
    return revision.guard(
        change.revision(),
        change.held()
            ? placedBy != null && cause != Cause.APPROVAL && placedBy.covers(sender)
            : !isHeld(),
        Field.HOLD_REVISION,
        () -> next.accept(change.held() ? heldBy(sender) : new HoldState(null, revision.next())));
  }

  public HoldState heldBy(Subtree sender) {
    return heldBy(sender, awaitsApproval() ? Cause.APPROVAL_AND_HOLD : Cause.HOLD);
  }

  /** A rejection comes before any other cause. */
  private HoldState heldBy(Subtree sender, Cause next) {
    return new HoldState(
        placedBy != null && cause != Cause.APPROVAL ? placedBy.widenedTo(sender) : sender,
        revision.next(),
        cause == Cause.REJECTED ? cause : next);
  }

  public void write(ByteWriter out) {
    out.writeByte(placedBy == null ? 0 : CAUSES.indexOf(cause) + 1);
    if (placedBy != null) {
      placedBy.write(out);
    }
    revision.write(out);
  }

  public static HoldState read(ByteReader in) {
    int kind = in.readByte();
    return new HoldState(
        kind == 0 ? null : Subtree.read(in), Revision.read(in), CAUSES.get(Math.max(0, kind - 1)));
  }
}
