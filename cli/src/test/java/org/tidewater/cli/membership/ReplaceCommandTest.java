package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.cli.live.LiveNetwork.ALDER;
import static org.tidewater.cli.live.LiveNetwork.SHAPE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.Packing;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.layout.Settings;
import org.tidewater.cli.local.LocalNetwork;
import org.tidewater.cli.local.PortLease;
import org.tidewater.cli.manual.Overtaking;
import org.tidewater.cli.manual.Terminal;

@Timeout(300)
class ReplaceCommandTest {
  private static final String REPLACE =
      "./tidewater replace --ledger %s --replica 0 --host %s --others-hold-the-data";

  @Test
  void replacementsByDifferentOperatorsAtOnceBothReachThePlan(@TempDir Path folder)
      throws IOException {
    Path home = folder.resolve(NetworkFolder.DEFAULT);
    try (LocalNetwork network =
            LocalNetwork.create(home, SHAPE, Packing.unpacked(SHAPE, 3), Settings.DEFAULT);
        PortLease ports = new PortLease();
        Terminal terminal = new Terminal(folder)) {
      network.folder().writePlansOf(List.of("127.0.0.1"), network.plan());
      ports.take(3);
      String alder = REPLACE.formatted("alder", ports.next());
      ports.next();
      String birch = REPLACE.formatted("birch", ports.next());
      // The command asks after the other replicas between reading the plan and writing it.
      ProcessPlan other = network.processesOf(ALDER).get(1).plan();

      Overtaking.run(terminal, alder, other.loops().getFirst().api().resolve(), birch);
    }

    assertThat(new NetworkFolder(home).readPlan().processes())
        .extracting(ProcessPlan::name)
        .contains("alder-0.1", "birch-0.1");
    assertThat(new NetworkFolder(home).readPlanOf("127.0.0.1"))
        .isEqualTo(new NetworkFolder(home).readPlan());
  }
}
