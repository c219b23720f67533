package org.tidewater.ledger.view;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Shortfall;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;

/** Adds to the view of a short instruction which account is short, and by how much. */
public record Shortfalls(Book book) {
  /** Its order must be whole. */
  public Instruction explain(Instruction instruction) {
    return instruction.status() == Status.SHORT && instruction.order() instanceof Order.Settle order
        ? instruction.withShortfall(of(requireNonNull(order.gives())))
        : instruction;
  }

  public OpenInstructions explain(OpenInstructions page) {
    return new OpenInstructions(
        page.rows().stream()
            .map(row ->
                new OpenInstructions.Row(row.stage(), row.place(), explain(row.instruction())))
            .toList(),
        page.counts(),
        page.next());
  }

  /** Null if every account has its share, which is then kept for other instructions. */
  private @Nullable Shortfall of(Split leg) {
    Shortfall found = null;
    for (Allocation share : leg.allocations()) {
      long lacks = share.amount().units() - book.get(share.account()).available(leg.asset());
      if (lacks > 0) {
        found =
            found == null
                ? new Shortfall(share.account(), lacks, 1)
                : new Shortfall(found.account(), found.lacks(), found.accounts() + 1);
      }
    }
    return found;
  }
}
