package org.tidewater.ledger.trade;

import java.util.Arrays;
import java.util.function.Consumer;
import org.tidewater.ledger.table.Damage;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.table.Rows;
import org.tidewater.protocol.wire.ByteReader;

/** Where each party stands with the {@link Pacer}: nowhere, in line, or in a place. */
final class Places {
  private static final long PARITY = Long.MIN_VALUE;

  private final PartyTable table;

  /** For each slot, twice a time, and one more if that is when it is due and not when it began. */
  private long[] words = new long[0];

  Places(PartyTable table) {
    this.table = table;
  }

  boolean waits(PartyRow row) {
    return word(words, row.slot()) % 2 == 1;
  }

  boolean hasBegun(PartyRow row) {
    return word(words, row.slot()) != 0 && !waits(row);
  }

  /** When its turn is due if it waits, and otherwise when it began. */
  long millis(PartyRow row) {
    return word(words, row.slot()) / 2;
  }

  void noteWaiting(PartyRow row, long dueMillis) {
    set(row, 2 * dueMillis + 1);
  }

  void noteBegun(PartyRow row, long nowMillis) {
    set(row, 2 * nowMillis);
  }

  void clear(PartyRow row) {
    set(row, 0);
  }

  private static long word(long[] words, int slot) {
    return slot < words.length ? Damage.checkParity(words[slot], "a place") & ~PARITY : 0;
  }

  private void set(PartyRow row, long word) {
    if (row.slot() >= words.length) {
      words = Arrays.copyOf(words, 2 * row.slot() + 1);
    }
    words[row.slot()] = Damage.withParity(word, PARITY);
  }

  Frozen freeze() {
    long[] copy = words.clone();
    Rows<PartyDetails> rows = table.rows().freeze();
    return out -> {
      for (int slot : oldestFirst(rows)) {
        out.writeVarint(word(copy, slot));
      }
    };
  }

  void restore(ByteReader in, Consumer<PartyRow> restored) {
    for (int slot : oldestFirst(table.rows())) {
      PartyRow row = table.at(slot);
      set(row, in.readVarint());
      restored.accept(row);
    }
  }

  private static int[] oldestFirst(Rows<PartyDetails> rows) {
    return rows.sortedBy(slot -> new PartyRow(rows, slot).number());
  }
}
