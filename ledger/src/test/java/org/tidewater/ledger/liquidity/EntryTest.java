package org.tidewater.ledger.liquidity;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.ledger.table.Salt;

/** The tree answers as a search of a plain list does. */
class EntryTest {
  private static final int GROUPS = 6;
  private static final Comparator<Entry> ORDER =
      comparingInt((Entry one) -> one.group)
          .thenComparingLong(one -> one.need)
          .thenComparingLong(one -> one.number);

  private final List<Entry> all = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void throughRandomChanges(long seed) {
    Random random = new Random(seed);
    Salt salt = new Salt(seed);
    Entry root = null;
    for (long number = 1; number < 3_000; number++) {
      if (all.isEmpty() || random.nextInt(5) < 3) {
        Entry entry =
            new Entry(
                random.nextInt(GROUPS),
                random.nextLong(1, 20),
                number,
                0,
                random.nextLong(50),
                random.nextLong(50));
        all.add(entry);
        root = Entry.add(root, entry, salt);
      } else {
        Entry gone = all.remove(random.nextInt(all.size()));
        root = Entry.remove(root, gone.group, gone.need, gone.number, salt);
      }
      int from = random.nextInt(GROUPS);
      assertAgrees(root, from, random.nextInt(from, GROUPS), random.nextLong(21));
    }
  }

  private void assertAgrees(Entry root, int from, int to, long need) {
    List<Entry> within = all.stream().filter(one -> one.group >= from && one.group <= to).toList();
    assertThat(Entry.sum(root, from, to))
        .isEqualTo(within.stream().mapToLong(one -> one.need).sum());
    assertThat(Entry.soonest(root, from, to, need))
        .isSameAs(
            within.stream()
                .filter(one -> one.group < to || one.need <= need)
                .min(comparingLong((Entry one) -> one.millis).thenComparingLong(one -> one.number))
                .orElse(null));
    assertThat(Entry.firstFrom(root, from))
        .isSameAs(all.stream().filter(one -> one.group >= from).min(ORDER).orElse(null));
    assertThat(root == null ? null : root.senior())
        .isSameAs(
            all.stream()
                .min(comparingLong((Entry one) -> one.flow).thenComparingLong(one -> one.number))
                .orElse(null));
  }
}
