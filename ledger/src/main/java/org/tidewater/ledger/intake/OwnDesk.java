package org.tidewater.ledger.intake;

import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.corporate.OwnInstructions;
import org.tidewater.ledger.instruction.Footprint;
import org.tidewater.ledger.instruction.HoldState;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.lifecycle.Arrivals;
import org.tidewater.protocol.value.HashLock;

/** Starts the instructions that a ledger gives itself. No person's rights or approval apply. */
public record OwnDesk(
    Context context,
    Archive archive,
    InstructionTable table,
    Footprint footprint,
    Arrivals arrivals,
    Intake intake)
    implements OwnInstructions {
  @Override
  public boolean start(Command.Instruct request, HashLock hash) {
    Order.Settle order = (Order.Settle) request.order();
    if (intake.whyClosed() != null
        || footprint.weight() >= context.limits().openInstructions()
        || context.nowMillis() >= context.headroom().expiryMillis(order.scope(), order.deadline())
        || table.find(request.client(), request.reference()) != null) {
      return false;
    }
    archive.seed(request.entropy());
    intake.allocator().pauses().stir(request.entropy());
    var _ = arrivals.start(request, hash, false, HoldState.NEVER_HELD);
    return true;
  }

  @Override
  public boolean isOpen(HashLock hash, boolean holdsSecret) {
    return table.firstPlayer(hash, holdsSecret, row -> row.client().equals(CLIENT)) != null;
  }
}
