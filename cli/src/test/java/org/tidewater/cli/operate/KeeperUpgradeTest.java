package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.LocalProcess;
import org.tidewater.cli.local.Polling;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.RunningRules;

/** The last step of a local network's upgrade. */
@Timeout(480)
class KeeperUpgradeTest {
  private static final LedgerName DEPOSITORY = new LedgerName("meridian-csd");

  @Test
  void aKeeperIsNotRestartedWhileItsLedgersWouldThenWaitForAReferee(@TempDir Path parent)
      throws Exception {
    try (LiveNetwork live =
        LiveNetwork.start(
            parent.resolve(NetworkFolder.DEFAULT), Networks.tiny(), Settings.DEFAULT)) {
      LocalNetwork network = live.network();
      NetworkFolder folder = network.folder();
      String rules = RunningRules.RULES.toString();
      for (String operator : network.plan().byOperator().keySet()) {
        folder.releases().name(NetworkFolder.firstRulesOf(operator), rules);
      }
      Files.createFile(folder.releases().jarOf(rules));
      network.awaitCovered();
      LocalProcess.killAll(network.processesOf(DEPOSITORY));
      List<String> said = new ArrayList<>();

      new LiveUpgrade(folder, null, new Polling(Duration.ofSeconds(1)), said::add).upgradeKeepers();

      assertThat(said).singleElement().asString().contains("not restarted");
      live.succeed("open --ledger harbor-custody --timeout 120 served");
    }
  }
}
