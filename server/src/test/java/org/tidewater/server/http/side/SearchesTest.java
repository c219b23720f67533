package org.tidewater.server.http.side;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.posting.Postings;
import org.tidewater.ledger.tape.FrozenTape;

class SearchesTest {
  private static final int CROWD = 1_000_000;

  @Test
  void amongManyDownloadsASearchRestsThoughItSendsNothing() {
    Postings journal =
        Searches.withRests(new Postings(new FrozenTape(_ -> new byte[1], 1, 1), List.of()));
    long startNanos = System.nanoTime();
    SideWork.DOWNLOADS.addAndGet(CROWD);
    try {
      assertThat(journal.tape().pages().apply(0)).hasSize(1);
    } finally {
      SideWork.DOWNLOADS.addAndGet(-CROWD);
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(100));
  }
}
