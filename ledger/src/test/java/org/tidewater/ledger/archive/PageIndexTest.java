package org.tidewater.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PageIndexTest {
  private static final int KEYS_A_PAGE = 100;

  private final PageIndex index = new PageIndex();
  private final long[] digests = new Random(3).longs(400_000).toArray();

  @Test
  void everyKeyLeadsToItsPageAndFewOthersToAny() {
    for (int i = 0; i < digests.length; i++) {
      index.add(digests[i], i / KEYS_A_PAGE);
    }
    int missed = 0;
    int needless = 0;
    for (int i = 0; i < digests.length; i++) {
      long wanted = i / KEYS_A_PAGE;
      missed += index.find(digests[i], page -> page == wanted ? page : null) == null ? 1 : 0;
      needless += index.find(~digests[i], page -> page) == null ? 0 : 1;
    }
    assertThat(missed).isZero();
    assertThat(needless).isLessThan(digests.length / 10_000);
  }

  @Test
  void noKeyWaitsForMuchNewMemory() {
    Random random = new Random(4);
    long mostBytes = 0;
    for (int i = 0; i < 3_000_000; i++) {
      long before = index.reservedBytes();
      index.add(random.nextLong(), i / KEYS_A_PAGE);
      mostBytes = Math.max(mostBytes, index.reservedBytes() - before);
    }
    assertThat(index.reservedBytes()).isGreaterThan(16 << 20);
    assertThat(mostBytes).isEqualTo(256 << 10);
  }

  /** An outcome has two keys, and counts 12 bytes. */
  @Test
  void itNeverTakesMuchMoreThanItsKeysCount() {
    for (int i = 0; i < digests.length; i++) {
      index.add(digests[i], i / KEYS_A_PAGE);
      assertThat(index.reservedBytes()).isLessThan((2 << 20) + 15L * i);
    }
  }
}
