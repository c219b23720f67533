package org.tidewater.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.HashLock;

class TableTest {
  /** With few distinct hash codes, most rows are crowded out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 100, 1_000, Integer.MAX_VALUE})
  void itHoldsWhatATreeWouldHoweverTheHashesCollide(int codes) {
    Random random = new Random(codes);
    Table<Row> table = new Table<>();
    NavigableSet<Row> expected = new TreeSet<>();
    for (int step = 0; step < 50_000; step++) {
      long name = random.nextInt(1_000);
      HashLock hash = new HashLock(name, name, 0, name * 0x9e3779b9L % codes);
      Row row = new Row(hash, random.nextInt(2));
      Row found = table.find(hash, row.qualifier());
      assertThat(found).isSameAs(expected.contains(row) ? expected.floor(row) : null);
      if (found == null) {
        table.add(row);
        expected.add(row);
      } else {
        table.remove(found);
        expected.remove(found);
      }
    }
    assertThat(table.size()).isEqualTo(expected.size());
    Table<Row> twin = new Table<>();
    expected.reversed().forEach(twin::add);
    assertThat(table.sorted())
        .containsExactlyInAnyOrderElementsOf(expected)
        .containsExactlyElementsOf(twin.sorted());
  }

  @Test
  void aKeyIsAddedOnceAndRemovedOnce() {
    Table<Row> table = new Table<>();
    Row row = new Row(new HashLock(1, 2, 3, 4), 5);
    table.add(row);
    assertThatThrownBy(() -> table.add(new Row(row.hash(), 5)))
        .hasMessageContaining("first record");
    table.remove(row);
    assertThatThrownBy(() -> table.remove(row)).hasMessageContaining("ends once");
  }
}
