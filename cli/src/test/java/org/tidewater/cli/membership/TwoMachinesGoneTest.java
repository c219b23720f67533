package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.live.LiveNetwork;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.NodeProcess;
import org.tidewater.cli.local.PortLease;
import org.tidewater.cli.manual.Manual;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.harness.generate.Networks;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.config.Address;

/** Follows the runbook for a ledger that has one replica left. */
@Timeout(300)
class TwoMachinesGoneTest {
  @Test
  void bothAreReplacedAndTheLedgerServesItsBooksAgain(@TempDir Path folder) throws Exception {
    Path home = folder.resolve(NetworkFolder.DEFAULT);
    try (PortLease ports = new PortLease();
        LiveNetwork live = LiveNetwork.start(home, Networks.tiny(), Settings.DEFAULT);
        Terminal terminal = new Terminal(folder)) {
      ports.take(4);
      String balances = "balances --ledger granite-bank --replica ";
      String before = live.succeed(balances + 0);
      for (NodeProcess gone :
          live.network().processesOf(new LedgerName("granite-bank")).subList(1, 3)) {
        gone.kill();
        NetworkFolder.deleteTree(gone.dataDirectory());
      }
      try {
        terminal.type("first=" + host(ports) + " second=" + host(ports));
        terminal.follow(
            Manual.read("docs/operate/replace-replica.md")
                .under("When two machines of three are gone"));

        assertThat(live.succeed(balances + 2)).contains("USD").isEqualTo(before);
        live.succeed("open --ledger granite-bank afterwards");
      } finally {
        try (LocalNetwork replaced = LocalNetwork.open(home)) {
          replaced.stop();
        }
      }
    }
  }

  /** A process takes the next port too. */
  private static Address host(PortLease ports) {
    Address first = ports.next();
    ports.next();
    return first;
  }
}
