package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.client.OperatorClient;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;

/** One replica's own books prove nothing about its ledger, and no command takes their word. */
class LoneReplicaTest {
  @Test
  void neitherConditionNorExcuseSucceedsWithoutAMajority(@TempDir Path folder) throws Exception {
    try (LiveNetwork live =
        LiveNetwork.start(
            folder.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT)) {
      assertThat(live.succeed("condition --ledger meridian-csd"))
          .contains("meridian-csd is serving");
      for (NodeProcess other :
          live.network().processesOf(new LedgerName("meridian-csd")).subList(1, 3)) {
        other.kill();
      }

      assertThat(live.fail("condition --ledger meridian-csd --replica 0 --timeout 5"))
          .contains("meridian-csd does not serve");
      OperatorClient operator = live.client(new LedgerName("meridian-csd")).operator();
      LiveNetwork.await(
          "it says that it lags", () -> operator.condition().join().lagging() != null);
      assertThat(
              live.fail(
                  "excuse --ledger meridian-csd --replica 0 --child harbor-custody --timeout 5"))
          .contains("catching up");
    }
  }
}
