package org.tidewater.ledger.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

class PageIndexTest {
  private static final int KEYS_A_PAGE = 100;
  private static final int USUAL_PAGE_BYTES = 16 << 10;
  private static final long AMPLE = Long.MAX_VALUE;
  private static final Salt SALT = new Salt(7);

  private final CountingShelf shelf = new CountingShelf();

  /** The smallest pages reach every level, and overflow often. */
  @ParameterizedTest
  @CsvSource({"256, 0", "256, 20000", "1024, 1000000", "16384, 100000"})
  void everyKeyLeadsToItsPage(int pageBytes, long filterBytes) {
    PageIndex index = filled(pageBytes, filterBytes, 300_000);
    shelf.keepOnly(index.extents());

    for (int key = 0; key < 300_000; key += 7) {
      assertThat(pagesOf(index, digest(key))).contains((long) key / KEYS_A_PAGE);
    }
  }

  @Test
  void aKeyThatIsAddedOftenLeadsToAllItsPages() {
    PageIndex index = index(256, AMPLE);
    for (int page = 0; page < 500; page++) {
      index.add(digest(0), page);
      index.add(digest(page + 1), page);
    }

    assertThat(pagesOf(index, digest(0))).hasSize(500).doesNotHaveDuplicates();
    assertThat(pagesOf(index, digest(250))).containsExactly(249L);
  }

  @Test
  void pagesMayLieFarApart() {
    PageIndex index = index(USUAL_PAGE_BYTES, AMPLE);
    for (long step = 0; step < 100; step++) {
      index.add(digest(step), step << 32);
    }

    assertThat(pagesOf(index, digest(77))).containsExactly(77L << 32);
  }

  @Test
  void aKeyThatWasAbsentIsFoundOnceItIsInARun() {
    PageIndex index = filled(256, AMPLE, 100);
    assertThat(pagesOf(index, digest(100))).isEmpty();

    add(index, 100, 200);

    assertThat(pagesOf(index, digest(100))).containsExactly(1L);
  }

  @Test
  void aNewKeyHardlyEverCostsAPage() {
    PageIndex index = filled(USUAL_PAGE_BYTES, 0, 1_000_000);
    shelf.reads = 0;

    for (int key = 1_000_000; key < 1_100_000; key++) {
      assertThat(pagesOf(index, digest(key))).isEmpty();
    }

    assertThat(shelf.reads).isLessThan(100_000 / 10_000);
  }

  @Test
  void norAnyReadOnceTheFiltersAreInMemory() {
    int keys = 400_000;
    PageIndex index = filled(USUAL_PAGE_BYTES, AMPLE, keys);
    for (int key = 0; key < keys; key += 20) {
      assertThat(pagesOf(index, digest(key))).containsExactly((long) key / KEYS_A_PAGE);
    }
    shelf.reads = 0;

    for (int key = keys; key < 2 * keys; key++) {
      assertThat(pagesOf(index, digest(key))).isEmpty();
    }

    assertThat(shelf.reads + shelf.partReads).isLessThan(keys / 10_000);
  }

  @Test
  void filtersThatFitInMemoryAreReadOnce() {
    PageIndex index = filled(USUAL_PAGE_BYTES, AMPLE, 500_000);
    shelf.reads = 0;

    for (int key = 500_000; key < 600_000; key++) {
      var _ = pagesOf(index, digest(key));
    }

    assertThat(shelf.partReads).isZero();
    assertThat(shelf.reads).isLessThan(1_500);
  }

  @Test
  void memoryStopsGrowingAndNoKeyWaitsForMuchWriting() {
    Filters filters = new Filters(() -> 1 << 20);
    PageIndex index = new PageIndex(Series.OUTCOMES, shelf, USUAL_PAGE_BYTES, filters, () -> 1);
    long mostWrites = 0;
    for (int key = 0; key < 3_000_000; key++) {
      long before = shelf.writes;
      add(index, key, key + 1);
      mostWrites = Math.max(mostWrites, shelf.writes - before);
    }

    assertThat(index.heapBytes() + filters.heapBytes()).isBetween(1L << 20, 3L << 19);
    assertThat(mostWrites).isLessThan(45);
  }

  @Test
  void oneThatIsRestoredAtAnyMomentReadsNothingAndGoesOnTheSame() {
    PageIndex steady = index(256, AMPLE);
    CountingShelf other = new CountingShelf();
    PageIndex restarted = new PageIndex(Series.OUTCOMES, other, 256, new Filters(() -> 0), () -> 1);
    Random random = new Random(5);
    for (int key = 0; key < 50_000; ) {
      int end = key + random.nextInt(200);
      add(steady, key, end);
      add(restarted, key, end);
      key = end;
      byte[] stored = bytesOf(restarted);
      other.keepOnly(restarted.extents());
      other.reads = 0;
      restarted = new PageIndex(Series.OUTCOMES, other, 256, new Filters(() -> 0), () -> 1);
      restarted.restore(new ByteReader(stored));

      assertThat(other.reads).isZero();
      assertThat(stored).isEqualTo(bytesOf(steady));
    }
    other.pages.forEach((place, page) -> assertThat(page).isEqualTo(shelf.pages.get(place)));
  }

  @Test
  void whatIsForgottenLeavesTheDisk() {
    PageIndex index = index(256, AMPLE);
    for (int key = 0; key < 500_000; key += 50) {
      add(index, key, key + 50);
      index.forgetBefore(key / KEYS_A_PAGE - 20);
    }
    shelf.keepOnly(index.extents());

    assertThat(shelf.pages.size()).isLessThan(1_000);
    for (int key = 498_000; key < 500_000; key++) {
      assertThat(pagesOf(index, digest(key))).contains((long) key / KEYS_A_PAGE);
    }
  }

  @Test
  void damageNeverHidesAKey() {
    PageIndex index = filled(512, 0, 33);
    int home = SortedKeys.home(SortedKeys.keyOf(digest(3)), 2);
    byte[] page = shelf.pages.get(new Extent(Series.OUTCOMES_1, home, home + 1));
    byte[] sound = page.clone();
    for (int bit = 0; bit < page.length * Byte.SIZE; bit++) {
      page[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> pagesOf(index, digest(3))).isInstanceOf(PageLostException.class);
      System.arraycopy(sound, 0, page, 0, page.length);
    }
    Arrays.fill(page, (byte) 0);
    assertThatThrownBy(() -> pagesOf(index, digest(3))).isInstanceOf(PageLostException.class);
  }

  /** Stored indexes hold these results. */
  @Test
  void digestsNeverChange() {
    assertThat(List.of(SALT.of(1, 2), SALT.of("reference", 3), RunPage.bitsOf(4)))
        .containsExactly(-4235003337636765209L, 6095161345569729205L, 94533572671344636L);
  }

  private PageIndex index(int pageBytes, long filterBytes) {
    return new PageIndex(
        Series.OUTCOMES, shelf, pageBytes, new Filters(() -> filterBytes), () -> 1);
  }

  private PageIndex filled(int pageBytes, long filterBytes, int keys) {
    PageIndex index = index(pageBytes, filterBytes);
    add(index, 0, keys);
    return index;
  }

  private static void add(PageIndex index, int from, int to) {
    for (int key = from; key < to; key++) {
      index.add(digest(key), key / KEYS_A_PAGE);
    }
  }

  private static long digest(long key) {
    return new SplittableRandom(key).nextLong();
  }

  private static List<Long> pagesOf(PageIndex index, long digest) {
    List<Long> pages = new ArrayList<>();
    var _ = index.find(digest, page -> pages.add(page) ? null : page);
    return pages;
  }

  private static byte[] bytesOf(PageIndex index) {
    ByteWriter out = new ByteWriter();
    index.write(out);
    return out.toArray();
  }

  private static final class CountingShelf implements Shelf {
    final Map<Extent, byte[]> pages = new HashMap<>();
    long writes;
    long reads;
    long partReads;

    void keepOnly(List<Extent> kept) {
      pages
          .keySet()
          .removeIf(one ->
              kept.stream()
                  .noneMatch(all -> all.series() == one.series() && all.contains(one.first())));
    }

    @Override
    public void write(Series series, long page, byte[] bytes) {
      writes++;
      pages.put(new Extent(series, page, page + 1), bytes.clone());
    }

    @Override
    public byte[] read(Series series, long page) {
      reads++;
      byte[] bytes = pages.get(new Extent(series, page, page + 1));
      if (bytes == null || !Page.isSound(page, bytes, bytes.length)) {
        throw new PageLostException(series, page);
      }
      return bytes;
    }

    @Override
    public byte[] readUnchecked(Series series, long page, int offset, int length) {
      partReads++;
      byte[] bytes = pages.get(new Extent(series, page, page + 1));
      return Arrays.copyOfRange(bytes, offset, offset + length);
    }
  }
}
