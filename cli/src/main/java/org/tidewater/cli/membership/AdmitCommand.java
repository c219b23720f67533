package org.tidewater.cli.membership;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Done;
import org.tidewater.api.operator.Certificates;
import org.tidewater.api.operator.JoinRequest;
import org.tidewater.api.operator.PublicFiles;
import org.tidewater.cli.client.ProcedureCommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.cli.layout.ProcessPlan;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.trust.Known;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "admit",
    description = {
      "Takes on a new child, and opens its omnibus account.",
      "Needs an operator's credential."
    })
public final class AdmitCommand extends ProcedureCommand {
  @Parameters(paramLabel = "FILE", description = "The request that 'tidewater join' wrote for you.")
  private Path file = Path.of("");

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    JoinRequest request = PublicFiles.read(file, JoinRequest.class, "a request to join");
    Done done = client.membership().admit(request).join();
    record(request);
    print(
        done,
        "%s is a child of %s; authority SHA-256 %s"
            .formatted(
                request.ledger(),
                client.ledger(),
                Certificates.fingerprint(request.contact().authority())));
    return true;
  }

  /**
   * If the machines are lost, the ledger is restored from the operator's copies of their folders.
   */
  private void record(JoinRequest admitted) throws IOException {
    NetworkFolder folder = localFolder().map(NetworkFolder::new).orElse(null);
    if (folder == null || !Files.exists(folder.planFile())) {
      return;
    }
    for (ProcessPlan process : folder.readPlan().processes()) {
      Path home = folder.node(process);
      // A process that runs in that very folder keeps its own record.
      if (process.ledgers().contains(new LedgerName(admitted.parent()))
          && Files.isDirectory(home)
          && !Files.exists(home.resolve(NetworkFolder.DATA))) {
        new Known(home).keep(admitted);
      }
    }
  }
}
