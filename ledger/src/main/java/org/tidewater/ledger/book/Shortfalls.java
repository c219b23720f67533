package org.tidewater.ledger.book;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Allocation;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Shortfall;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.view.OpenInstructions;
import org.tidewater.ledger.view.OpenInstructions.Row;

/** Adds to the view of a short instruction which account is short, and by how much. */
public record Shortfalls(FreeBalances free) {
  /** Its order must be whole. */
  public Instruction explain(Instruction instruction) {
    return instruction.status() == Status.SHORT
        ? instruction.withShortfall(of(requireNonNull(instruction.owes())))
        : instruction;
  }

  public OpenInstructions explain(OpenInstructions page) {
    return new OpenInstructions(
        List.copyOf(explainEachInTurn(page).rows()), page.counts(), page.carried(), page.next());
  }

  /** For a whole listing, whose rows are never all in memory. */
  public OpenInstructions explainEachInTurn(OpenInstructions all) {
    List<Row> rows =
        new AbstractList<>() {
          @Override
          public Row get(int index) {
            Row row = all.rows().get(index);
            return new Row(row.urgency(), explain(row.instruction()));
          }

          @Override
          public int size() {
            return all.rows().size();
          }
        };
    return new OpenInstructions(rows, all.counts(), all.carried(), all.next());
  }

  /** Null if every account has its share, which is then kept for other instructions. */
  private @Nullable Shortfall of(Split leg) {
    Shortfall found = null;
    for (Allocation share : leg.allocations()) {
      long lacks = share.amount().units() - free.of(share.account(), leg.asset());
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
