package org.tidewater.ledger.trade;

import java.util.function.Consumer;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Where each party stands with the {@link Pacer}: nowhere, in line, or in a place. Its row has
 * twice a time, and one more if that is when it is due and not when it began.
 */
final class Places {

  private final PartyTable table;

  Places(PartyTable table) {
    this.table = table;
  }

  boolean waits(PartyRow row) {
    return row.place() % 2 == 1;
  }

  boolean hasBegun(PartyRow row) {
    return row.place() != 0 && !waits(row);
  }

  /** When its turn is due if it waits, and otherwise when it began. */
  long millis(PartyRow row) {
    return row.place() / 2;
  }

  void noteWaiting(PartyRow row, long dueMillis) {
    row.setPlace(2 * dueMillis + 1);
  }

  void noteBegun(PartyRow row, long nowMillis) {
    row.setPlace(2 * nowMillis);
  }

  void clear(PartyRow row) {
    row.setPlace(0);
  }

  Frozen freeze() {

    Rows<PartyDetails> rows = table.rows().freeze();
    return out -> {
      for (int slot : oldestFirst(rows)) {
        out.writeVarint(new PartyRow(rows, slot).place());
      }
    };
  }

  void restore(ByteReader in, Consumer<PartyRow> restored) {
    for (int slot : oldestFirst(table.rows())) {
      PartyRow row = table.at(slot);
      row.setPlace(in.readVarint());
      restored.accept(row);
    }
  }

  private static int[] oldestFirst(Rows<PartyDetails> rows) {
    return rows.sortedBy(slot -> new PartyRow(rows, slot).number());
  }
}
