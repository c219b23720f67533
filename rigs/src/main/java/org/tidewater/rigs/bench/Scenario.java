package org.tidewater.rigs.bench;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.harness.replay.PreparedReplay;
import org.tidewater.harness.workload.Trade;

/** What is done to a local network while a workload is replayed on it. */
@FunctionalInterface
public interface Scenario {
  Scenario CALM = (_, _, _) -> "none";

  /**
   * Runs on a thread of its own from time zero, and leaves every process running when it returns.
   *
   * @param replayEnded once this opens, the scenario should end soon
   * @return what it did, in a few words for the summary
   */
  String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException;

  /** A stretch of the replay, from its start. A trade is in it by its buyer's time. */
  record Window(String name, long fromMillis, long toMillis) {
    public boolean has(Trade trade) {
      return trade.buyerAtMillis() >= fromMillis && trade.buyerAtMillis() < toMillis;
    }
  }

  /** Hears of the replay that it will run beside, before time zero. */
  default void prepare(PreparedReplay replay, LocalNetwork network) throws IOException {}

  /** Once it has run: the stretches whose waits are reported apart. */
  default List<Window> windows() {
    return List.of();
  }

  /** Whether a party may be told late at this time of the replay, because a ledger was away. */
  default boolean excusesLateness(long toldMillis) {
    return false;
  }
}
