package org.tidewater.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Each flat structure, against a plain one that does the same. */
class TableTest {
  private record Due(long millis, long rank, int slot) {}

  private static final class Cell extends Row {
    static final RowLayout LAYOUT = new RowLayout();
    static final RowLayout.Field FLAG = LAYOUT.flag();
    static final RowLayout.Field MOMENT = LAYOUT.moment();
    static final RowLayout.Field WORD = LAYOUT.word();

    Cell(Rows<String> rows, int slot) {
      super(rows, slot);
    }

    void fill(long value) {
      set(WORD, value);
      set(MOMENT, value);
      set(FLAG, value < 0);
    }

    long value() {
      assertThat(get(MOMENT)).isEqualTo(get(WORD) << 16 >>> 16);
      assertThat(is(FLAG)).isEqualTo(get(WORD) < 0);
      return get(WORD);
    }
  }

  private final Random random = new Random(1);

  @Test
  void aFrozenCopyKeepsItsMomentWhileRowsComeAndGo() {
    Rows<String> rows = new Rows<>(Cell.LAYOUT.words());
    NavigableMap<Integer, Long> plain = new TreeMap<>();
    Map<Rows<String>, Map<Integer, Long>> moments = new LinkedHashMap<>();
    for (int step = 0; step < 40_000; step++) {
      Integer some = plain.ceilingKey(random.nextInt(2_000));
      if (some != null && random.nextInt(10) < (step / 5_000 % 2 == 0 ? 3 : 8)) {
        rows.remove(some);
        plain.remove(some);
      } else {
        int slot = some != null && random.nextInt(4) == 0 ? some : rows.add();
        assertThat(new Cell(rows, slot).value()).isEqualTo(plain.getOrDefault(slot, 0L));
        plain.put(slot, random.nextLong());
        new Cell(rows, slot).fill(plain.get(slot));
        rows.attach(slot, plain.get(slot).toString());
      }
      if (step % 997 == 0) {
        moments.put(rows.freeze(), new TreeMap<>(plain));
      }
    }
    moments.put(rows, plain);
    moments.forEach((frozen, then) -> {
      assertThat(frozen.slots().boxed().toList()).isEqualTo(List.copyOf(then.keySet()));
      assertThat(
              Arrays.stream(frozen.sortedBy(then::get))
                  .mapToObj(slot -> new Cell(frozen, slot).value())
                  .toList())
          .isEqualTo(then.values().stream().sorted().toList());
      then.forEach((slot, value) -> assertThat(frozen.attached(slot)).isEqualTo(value.toString()));
    });
  }

  @Test
  void anIndexFindsEverySlotOfADigestAndNoOther() {
    Index index = new Index();
    long[] digests = random.longs(1_500).toArray();
    BitSet present = new BitSet();
    for (int step = 0; step < 100_000; step++) {
      int slot = random.nextInt(2 * digests.length);
      long digest = digests[slot / 2];
      if (present.get(slot)) {
        index.remove(digest, slot);
        present.clear(slot);
      } else if (step / 20_000 % 2 == 0) {
        index.add(digest, slot);
        present.set(slot);
      }
      BitSet found = new BitSet();
      for (int at = index.first(digest); at != Index.END; at = index.next(digest, at)) {
        found.set(index.slot(at) - slot / 2 * 2);
      }
      assertThat(found).isEqualTo(present.get(slot / 2 * 2, slot / 2 * 2 + 2));
    }
  }

  @Test
  void timersFireByTimeAndThenByRank() {
    Timers timers = new Timers();
    NavigableSet<Due> plain =
        new TreeSet<>(Comparator.comparingLong(Due::millis).thenComparingLong(Due::rank));
    Map<Integer, Due> bySlot = new HashMap<>();
    for (int now = 0; now < 60_000; now++) {
      int slot = random.nextInt(1 + now / 10);
      Optional.ofNullable(bySlot.remove(slot)).ifPresent(plain::remove);
      if (random.nextInt(3) == 0) {
        timers.clear(slot);
      } else {
        bySlot.put(
            slot, new Due(now / 500 * 500L + 500L * random.nextInt(9), random.nextLong(), slot));
        plain.add(bySlot.get(slot));
        timers.set(slot, bySlot.get(slot).millis(), bySlot.get(slot).rank());
      }
      while (timers.isDue(now)) {
        assertThat(plain.first().millis()).isLessThanOrEqualTo(now);
        assertThat(timers.poll()).isEqualTo(plain.removeFirst().slot());
      }
      assertThat(plain.isEmpty() || plain.first().millis() > now).isTrue();
      if (random.nextInt(50) == 0) {
        assertThat(timers.nextMillis())
            .isEqualTo(plain.isEmpty() ? Timers.NEVER : plain.first().millis());
      }
    }
  }
}
