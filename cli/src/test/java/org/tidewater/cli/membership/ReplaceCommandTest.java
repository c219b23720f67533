package org.tidewater.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.cli.manual.Terminal;
import org.tidewater.cli.rig.PortLease;

@Timeout(300)
class ReplaceCommandTest {
  @Test
  void replacementsByDifferentOperatorsAtOnceAllReachThePlan(@TempDir Path folder)
      throws IOException {
    List<String> ledgers = List.of("alder", "birch", "harbor-custody", "granite-bank");
    try (Terminal terminal = new Terminal(folder);
        PortLease ports = new PortLease()) {
      ports.take(2 * ledgers.size());
      terminal.type("./tidewater up && ./tidewater down");
      StringBuilder commands = new StringBuilder();
      for (String ledger : ledgers) {
        commands.append(
            "./tidewater replace --ledger %s --replica 0 --host %s --others-hold-the-data &\n"
                .formatted(ledger, ports.next()));
        ports.next();
      }
      terminal.type(commands + "wait");
    }

    assertThat(new NetworkFolder(folder.resolve(NetworkFolder.DEFAULT)).readPlan().processes())
        .extracting(ProcessPlan::name)
        .containsAll(ledgers.stream().map(ledger -> ledger + "-0.1").toList());
  }
}
