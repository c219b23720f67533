package org.tidewater.rigs.bench;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tidewater.cli.local.KeeperProcess;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Pauses one replica of every ledger, with both roots' leaders among them, and a third of the
 * keepers, for the middle third of the run. Unlike a kill, that closes no connection, so their
 * peers and clients must notice the silence for themselves.
 */
final class SiteCut implements Scenario {
  private static final long RECOVERY_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 200;

  private final LedgerName cashRoot;
  private final LedgerName depository;
  private final long thirdMillis;
  private final List<Window> windows = new ArrayList<>();

  SiteCut(Workload workload) {
    cashRoot = workload.topology().root(Tree.CASH);
    depository = workload.topology().root(Tree.SECURITIES);
    thirdMillis = workload.trades().stream().mapToLong(Trade::buyerAtMillis).max().orElse(0) / 3;
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    var _ = gatherRoots(network, replayEnded); // Early, so that the cut does not meet a handover.
    var _ = replayEnded.await(thirdMillis - since(start), MILLISECONDS);
    int site = gatherRoots(network, replayEnded);
    List<LocalProcess> cut =
        Stream.concat(
                network.processes().stream().filter(process -> process.plan().replica() == site),
                thirdOf(network.keepers()))
            .map(LocalProcess.class::cast)
            .toList();
    long cutMillis = since(start);
    try {
      for (LocalProcess process : cut) {
        process.pause();
      }
      out.accept("  paused " + cut);
      var _ = replayEnded.await(thirdMillis, MILLISECONDS);
      addWindows("the cut", cutMillis, since(start));
      addWindows("the return", since(start), Long.MAX_VALUE);
    } finally {
      for (LocalProcess process : cut) {
        process.resume();
      }
    }
    out.accept("  resumed them");
    replayEnded.await();
    network.awaitCovered();
    return "silenced replica %d of every ledger, and %d of %d keepers"
        .formatted(site, thirdOf(network.keepers()).count(), network.keepers().size());
  }

  /** Returns the number of the replicas that lead both. */
  private int gatherRoots(LocalNetwork network, CountDownLatch replayEnded)
      throws IOException, InterruptedException {
    for (long wait = 0; !replayEnded.await(wait, MILLISECONDS); wait = RETRY_MILLIS) {
      int site = leaderOf(network, cashRoot);
      int other = leaderOf(network, depository);
      if (site >= 0 && site == other) {
        return site;
      } else if (site >= 0 && other >= 0) {
        var _ = network.survey().client(depository, other).operator().handOver(site);
      }
    }
    throw new IOException("the run ended before a site could be cut off");
  }

  private static int leaderOf(LocalNetwork network, LedgerName ledger) {
    return network.leader(ledger).map(process -> process.plan().replica()).orElse(-1);
  }

  /** Those that keep the most ledgers. */
  private static Stream<KeeperProcess> thirdOf(List<KeeperProcess> keepers) {
    return keepers.stream()
        .sorted(comparingInt(keeper -> -keeper.ledgers().size()))
        .limit(Math.ceilDiv(keepers.size(), 3));
  }

  private void addWindows(String event, long fromMillis, long toMillis) {
    long recoveredMillis = Math.min(fromMillis + RECOVERY_MILLIS, toMillis);
    windows.add(new Window("the first 10 s after " + event, fromMillis, recoveredMillis));
    if (thirdMillis > RECOVERY_MILLIS) {
      windows.add(new Window("the rest of the third after " + event, recoveredMillis, toMillis));
    }
  }

  @Override
  public List<Window> windows() {
    return List.copyOf(windows);
  }

  private static long since(Instant start) {
    return Duration.between(start, Instant.now()).toMillis();
  }
}
