package org.tidewater.network.topology;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.tidewater.files.csv.CsvRow;
import org.tidewater.files.csv.CsvTable;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;

/** How many trades each ledger was a party to, and in how long. */
public final class TrafficSample {
  /** The file of a folder that lists its trades. */
  public static final String FILE = "trades.csv";

  private static final CsvTable TABLE =
      CsvTable.of("seller_at_ms", "seller_ledger", "buyer_ledger");

  private record Trade(long atMillis, LedgerName seller, LedgerName buyer) {}

  private final Map<LedgerName, Long> sides = new HashMap<>();
  private long lastMillis = 1_000;

  /** Reads a folder's trades, which must be among this network's ledgers. */
  public static TrafficSample read(Path folder, Topology topology) throws IOException {
    TrafficSample sample = new TrafficSample();
    TABLE.read(
        folder.resolve(FILE),
        row ->
            new Trade(
                time(row, "seller_at_ms"),
                ledger(row, "seller_ledger", topology),
                ledger(row, "buyer_ledger", topology)),
        (_, trade) -> sample.add(trade.atMillis(), trade.seller(), trade.buyer()));
    return sample;
  }

  /** A field that counts milliseconds from the start of the trading. */
  public static long time(CsvRow row, String field) {
    long millis = row.wholeNumber(field);
    if (millis > Ladder.HORIZON_MILLIS) {
      throw row.problem(field, "is over 31 days; times count from the start of the replay");
    }
    return millis;
  }

  /** A field that names one of this network's ledgers. */
  public static LedgerName ledger(CsvRow row, String field, Topology topology) {
    return row.parse(field, name -> topology.member(new LedgerName(name))).name();
  }

  public void add(long atMillis, LedgerName seller, LedgerName buyer) {
    lastMillis = Math.max(lastMillis, atMillis);
    sides.merge(seller, 1L, Long::sum);
    sides.merge(buyer, 1L, Long::sum);
  }

  /** The sales and purchases of each ledger that made any. */
  public Map<LedgerName, Long> sides() {
    return Collections.unmodifiableMap(sides);
  }

  /** Until the last sale, and at least one. */
  public double seconds() {
    return lastMillis / 1e3;
  }
}
