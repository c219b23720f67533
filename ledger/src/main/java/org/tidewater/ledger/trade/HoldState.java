package org.tidewater.ledger.trade;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Whether an instruction is on hold, and who may release it.
 *
 * @param placedBy the widest sub-tree of those that have held it since its last release, or null
 * @param revision how many holds and releases it has taken, those that changed nothing too
 * @param forApproval whether the only hold is one that awaits a second person
 */
record HoldState(@Nullable Subtree placedBy, Revision revision, boolean forApproval) {
  private static final int HELD = 1;
  private static final int FOR_APPROVAL = 2;
  static final HoldState NEVER_HELD = new HoldState(null, Revision.FIRST);

  HoldState(@Nullable Subtree placedBy, Revision revision) {
    this(placedBy, revision, false);
  }

  HoldState awaitingApproval(Subtree sender) {
    return isHeld() && !forApproval ? heldBy(sender) : new HoldState(sender, revision.next(), true);
  }

  boolean isHeld() {
    return placedBy != null;
  }

  /** Gives {@code next} the new state, if a credential with this sub-tree may make the change. */
  Result change(Control.Hold change, Subtree sender, Consumer<HoldState> next) {
    if (!change.held() && placedBy != null && !sender.covers(placedBy)) {
      return new Result.Refused(Refusal.HELD_FROM_ABOVE, Field.NONE);
    }
    return revision.guard(
        change.revision(),
        change.held() ? placedBy != null && !forApproval && placedBy.covers(sender) : !isHeld(),
        Field.HOLD_REVISION,
        () -> next.accept(change.held() ? heldBy(sender) : new HoldState(null, revision.next())));
  }

  HoldState heldBy(Subtree sender) {
    return new HoldState(
        placedBy != null && placedBy.covers(sender) ? placedBy : sender, revision.next());
  }

  void write(ByteWriter out) {
    out.writeByte(placedBy == null ? 0 : forApproval ? FOR_APPROVAL : HELD);
    if (placedBy != null) {
      placedBy.write(out);
    }
    revision.write(out);
  }

  static HoldState read(ByteReader in) {
    int kind = in.readByte();
    return new HoldState(
        kind == 0 ? null : Subtree.read(in), Revision.read(in), kind == FOR_APPROVAL);
  }
}
