package org.tidewater.rigs.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.workload.Trade;
import org.tidewater.harness.workload.Workload;
import org.tidewater.network.client.Parallel;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;

/**
 * Kills one replica of every ledger at once, for the middle third of the run. Replicas with the
 * same number share a site, and the one that leads the cash root is lost.
 */
final class SiteLoss implements Scenario {
  private final LedgerName cashRoot;
  private final long thirdMillis;

  SiteLoss(Workload workload) {
    cashRoot = workload.topology().root(Tree.CASH);
    thirdMillis = workload.trades().stream().mapToLong(Trade::buyerAtMillis).max().orElse(0) / 3;
  }

  @Override
  public String run(LocalNetwork network, CountDownLatch replayEnded, Consumer<String> out)
      throws IOException, InterruptedException {
    if (replayEnded.await(thirdMillis, MILLISECONDS)) {
      throw new IOException("the run ended before a site could be lost");
    }
    int site =
        network
            .leader(cashRoot)
            .orElseThrow(() -> new IOException(cashRoot + " has no leader"))
            .plan()
            .replica();
    List<NodeProcess> lost =
        network.processes().stream().filter(process -> process.plan().replica() == site).toList();
    var _ =
        Parallel.map(
            lost,
            lost.size(),
            process -> {
              process.kill();
              return process;
            });
    out.accept("  killed " + lost);
    var _ = replayEnded.await(thirdMillis, MILLISECONDS);
    network.start();
    return "killed replica " + site + " of every ledger at once";
  }

  @Override
  public List<Window> windows() {
    return List.of(new Window("the time without a site", thirdMillis, 2 * thirdMillis));
  }
}
