package org.tidewater.ledger.migration;

import static org.tidewater.ledger.migration.Transcript.HASH;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.config.LedgerConfig;

/** What the books said of their outcomes and postings. The sealed pages stay as they are. */
final class OldHistory {
  private static final int PAGE_HEADER_BYTES = 43;
  private static final int FIGURES_OF_AN_ACCOUNT = 3;

  private OldHistory() {}

  static void archive(Transcript old, long nowMillis, LedgerConfig config) {
    old.bytes(Long.BYTES);
    old.list(() -> old.text().bytes(Long.BYTES).listSince(3, 2 * Long.BYTES).bytes(2 * Long.BYTES));
    outcomes(old);
    outcomes(old);
    old.bytesSince(3, 1 + Long.BYTES);
    if (old.version() == 3) {
      old.bytes(2 * Long.BYTES);
    } else {
      long reading = old.version() == 1 ? nowMillis : keepingTime(old, nowMillis, config);
      old.out().writeLong(reading).writeLong(nowMillis);
    }
  }

  /**
   * Version 2 forgot by the log's time, less that for which its last backup lay unused. Each of the
   * two moments is 0 if it had not come.
   */
  private static long keepingTime(Transcript old, long nowMillis, LedgerConfig config) {
    long backupMillis = old.in().readLong();
    long resumedMillis = old.in().readLong();
    long sinceMillis = resumedMillis == 0 ? 0 : nowMillis - resumedMillis;
    boolean lags = backupMillis != 0 && sinceMillis < config.limits().keepMillis();
    return lags ? backupMillis + sinceMillis : nowMillis;
  }

  private static void outcomes(Transcript old) {
    tape(old);
    old.list(() -> {
      long forgetMillis = old.bytes(2 * Long.BYTES).in().readLong();
      // The sum with a keeping time of "for ever" overflowed.
      old.out().writeLong(old.version() < 3 && forgetMillis == 0 ? Long.MAX_VALUE : forgetMillis);
      old.bytes(Long.BYTES);
    });
  }

  private static void tape(Transcript old) {
    old.bytes(2 * Long.BYTES);
    old.bytes(PAGE_HEADER_BYTES + old.count());
  }

  static void journal(Transcript old, long nowMillis) {
    tape(old);
    lineWriter(old);
    List<Long> checkpointTimes = new ArrayList<>();
    old.list(() -> checkpointTimes.add(old.bytes(Long.BYTES).number()));
    if (old.bytes(Long.BYTES).flag()) {
      old.text();
    }
    old.bytes(2 * Long.BYTES);
    if (old.version() == 3) {
      old.list(Long.BYTES).bytes(2 * Long.BYTES);
    } else {
      old.writeNumbers(checkpointTimes.stream().skip(1).toList());
      old.out().writeLong(nowMillis).writeLong(nowMillis);
    }
  }

  /** What the next posting need not repeat. */
  private static void lineWriter(Transcript old) {
    if (old.bytes(2 * Long.BYTES).flag()) {
      old.bytes(HASH).skip(old.version() == 1 ? HASH : 0); // Version 1 has the secret too.
    }
    if (old.version() == 1) {
      old.zeros(2 + 2 * Long.BYTES + 2 * Integer.BYTES);
      return;
    }
    if (old.flag()) {
      old.text();
    }
    if (old.flag()) {
      old.list(() -> old.bytes(HASH).text());
    }
    old.bytes(2 * Long.BYTES);
    old.list(() -> {
      old.text();
      for (int left = FIGURES_OF_AN_ACCOUNT; left > 0; left--) {
        old.varint();
      }
    });
    old.list(Long.BYTES);
  }
}
