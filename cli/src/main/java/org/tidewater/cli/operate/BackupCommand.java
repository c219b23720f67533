package org.tidewater.cli.operate;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.tidewater.api.client.ClientOptions;
import org.tidewater.api.client.ClientProfile;
import org.tidewater.api.client.Connector;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.cli.client.LedgerCommand;
import org.tidewater.cli.local.Polling;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.backup.BackupFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Saves a whole ledger to an encrypted file, while it goes on serving.",
      "Needs an operator's credential."
    })
public final class BackupCommand extends LedgerCommand {
  @Option(
      names = "--to",
      paramLabel = "PATH",
      required = true,
      description =
          "A file, or a folder, where a new file gets only the history that the others lack.")
  private String to = "";

  @Override
  protected void checkOptions() {
    // It may be missing because its disk is not mounted, so it is not made.
    require(
        !to.endsWith("/") || Files.isDirectory(Path.of(to)),
        "--to: " + to + " is not a folder; make it first");
  }

  @Override
  protected boolean run(LedgerClient client) throws IOException {
    Path target = Path.of(to);
    BackupFolder folder = Files.isDirectory(target) ? BackupDirectory.at(target) : null;
    LedgerName ledger = new LedgerName(client.ledger());
    Path file = folder == null ? target : target.resolve(folder.nextName(ledger));
    String since = folder == null ? "" : folder.newestToken(ledger);
    spareProfile(file);
    long bytes;
    try (Connector connector = new Connector(1);
        InputStream download = source(client, connector).operator().backUp(since).join()) {
      bytes =
          WholeFile.save(
              file, download::transferTo, draft -> BackupPlace.check(draft, file, folder != null));
    }
    try (InputStream in = Files.newInputStream(file)) {

      print(
          Map.of("file", file.toString(), "bytes", bytes),
          "wrote "
              + file
              + ": "
              + RestoreCommand.describe(new BackupFile(in).heading())
              + ", "
              + bytes
              + " bytes");
    }
    return true;
  }

  /** Freezing the books pauses a replica's loop, so the leader is spared if it can be. */
  private LedgerClient source(LedgerClient client, Connector connector) throws IOException {
    if (isGiven("--replica")) {
      return client;
    }
    ClientProfile profile = readProfile();
    ClientOptions options = ClientOptions.DEFAULT.withTimeout(timeout());
    try (ReplicaGroup group = new ReplicaGroup(profile, new Polling(timeout()))) {
      return group
          .bestFollower()
          .map(replica -> connector.client(profile, options.pinnedTo(replica)))
          .orElse(client);
    }
  }
}
