package org.tidewater.ledger.admission;

import java.util.function.Consumer;
import org.tidewater.ledger.instruction.Details;
import org.tidewater.ledger.instruction.InstructionRow;
import org.tidewater.ledger.instruction.InstructionTable;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Where each party stands with the {@link Pacer}: nowhere, in line, or in a place. Its row has
 * twice a time, and one more if that is when it is due and not when it began.
 */
final class Places {

  private final InstructionTable table;

  Places(InstructionTable table) {
    this.table = table;
  }

  boolean waits(InstructionRow row) {
    return row.place() % 2 == 1;
  }

  boolean hasBegun(InstructionRow row) {
    return row.place() != 0 && !waits(row);
  }

  /** When its turn is due if it waits, and otherwise when it began. */
  long millis(InstructionRow row) {
    return row.place() / 2;
  }

  void noteWaiting(InstructionRow row, long dueMillis) {
    row.setPlace(2 * dueMillis + 1);
  }

  void noteBegun(InstructionRow row, long nowMillis) {
    row.setPlace(2 * nowMillis);
  }

  void clear(InstructionRow row) {
    row.setPlace(0);
  }

  Frozen freeze() {

    Rows<Details> rows = table.rows().freeze();
    return out -> {
      for (int slot : oldestFirst(rows)) {
        out.writeVarint(new InstructionRow(rows, slot).place());
      }
    };
  }

  void restore(ByteReader in, Consumer<InstructionRow> restored) {
    for (int slot : oldestFirst(table.rows())) {
      InstructionRow row = table.at(slot);
      row.setPlace(in.readVarint());
      restored.accept(row);
    }
  }

  private static int[] oldestFirst(Rows<Details> rows) {
    return rows.sortedBy(slot -> new InstructionRow(rows, slot).number());
  }
}
