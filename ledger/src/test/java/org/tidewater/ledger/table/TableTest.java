package org.tidewater.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

  private static final class SidedCell extends Row {
    static final RowLayout LAYOUT = RowLayout.withSide();
    static final List<RowLayout.Field> FIELDS =
        List.of(
            LAYOUT.moment(),
            LAYOUT.sideMoment(),
            LAYOUT.sideBits(9),
            LAYOUT.word(),
            LAYOUT.sideWord());

    SidedCell(Rows<?> rows, int slot) {
      super(rows, slot, LAYOUT.words(), LAYOUT.sideWords());
    }

    @Override
    protected int sideWords() {
      return LAYOUT.sideWords();
    }
  }

  private final Random random = new Random(1);

  @Test
  void aSideFieldReadsAsSetWhateverAnEarlierRowLeftThere() {
    Rows<Void> rows = new Rows<>(SidedCell.LAYOUT.words(), SidedCell.LAYOUT.sideWords());
    NavigableMap<Integer, long[]> plain = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      Integer some = plain.ceilingKey(random.nextInt(100));
      if (some == null) {
        plain.put(rows.add(), new long[SidedCell.FIELDS.size()]);
      } else if (random.nextInt(4) == 0) {
        rows.remove(some);
        plain.remove(some);
      } else {
        int place = random.nextInt(SidedCell.FIELDS.size());
        RowLayout.Field field = SidedCell.FIELDS.get(place);
        long value = random.nextBoolean() ? 0 : random.nextLong() & field.mask();
        new SidedCell(rows, some).set(field, value);
        plain.ceilingEntry(some).getValue()[place] = value;
        assertThat(SidedCell.FIELDS.stream().mapToLong(new SidedCell(rows, some)::get).toArray())
            .isEqualTo(plain.get(some));
      }
    }
  }

  @Test
  void damageToASideThatIsInUseIsNoticed() {
    Rows<Void> rows = new Rows<>(SidedCell.LAYOUT.words(), SidedCell.LAYOUT.sideWords());
    int slot = rows.add();
    new SidedCell(rows, slot).set(SidedCell.FIELDS.getLast(), 7);
    assertThat(new SidedCell(rows, slot).get(SidedCell.FIELDS.getLast())).isEqualTo(7);

    for (int word = 0; word <= SidedCell.LAYOUT.sideWords() + SidedCell.LAYOUT.words(); word++) {
      for (int bit = 0; bit < Long.SIZE; bit++) {
        rows.pageOf(slot)[word] ^= 1L << bit;
        assertThatThrownBy(() -> new SidedCell(rows, slot)).isInstanceOf(DamagedMemoryError.class);
        rows.pageOf(slot)[word] ^= 1L << bit;
      }
    }
  }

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
