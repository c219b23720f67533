package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.cli.command.Subcommand;
import org.tidewater.cli.layout.NetworkFolder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.server.node.Restore;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tidewater restore}. */
@Command(
    name = "restore",
    description = {
      "Writes a backup into a stopped replica's empty data directory.",
      "If the ledger's keeper is left, use 'recover' instead.",
      "The ledger then serves only if every neighbour confirms that it has missed no message."
    })
public final class RestoreCommand extends Subcommand {

  @Option(names = "--from", paramLabel = "FILE", required = true, description = "The backup.")
  private Path file = Path.of("");

  @Option(names = "--config", paramLabel = "FILE", description = "The replica's node.json.")
  private @Nullable Path config;

  @Option(
      names = "--check",
      description =
          "Only reads the backup through, and says what it is of. With --config, it tries the key too.")
  private boolean check;

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description =
          "Restores nothing, and saves the backup's postings and balances for 'audit verify'.")
  private @Nullable Path export;

  @Option(
      names = "--accept-local-loss",
      description = "Your word that changes after the backup that no neighbour saw may be lost.")
  private boolean accepted;

  @Option(names = "--funds", paramLabel = "N", description = FundCounts.HELP)
  private @Nullable Integer funds;

  @Option(
      names = "--adopt",
      paramLabel = "LEDGER",
      description =
          "Your word that a backup of 0.1.0 or 0.2.0, which names no owner, is this ledger's.")
  private @Nullable String adopted;

  @Override
  public Integer call() throws IOException {

    require(check || config != null, "give --config, --check or both");
    require(export == null || !check, "--export needs --config, and does not go with --check");
    if (check || export != null) {
      refuseIdle("when nothing is restored", "--accept-local-loss", "--adopt", "--funds");
    }
    require(funds == null || funds >= 0, "--funds cannot be negative");
    require(
        !Files.isDirectory(file),
        "--from is a folder; name one backup in it, usually the one with the highest number");
    try (InputStream in = Files.newInputStream(file)) {
      BackupFile backup =
          new BackupFile(in, BackupDirectory.at(requireNonNull(file.toAbsolutePath().getParent())));
      String what = describe(backup.heading());
      if (config == null) {
        backup.verify();
        out().println(file + " is a whole backup of " + what);
      } else if (check) {
        Restore.check(config, backup);
        out().println(file + " is a whole backup of " + what + ", and this replica's key opens it");
      } else if (export != null) {
        refuseToReplace(export, file);
        refuseToReplace(export, config);
        export(config, backup, export);
        out().println("wrote " + export + ", an audit export of " + what);
      } else if (accepted) {
        LedgerName own = Fields.optional("--adopt", adopted, LedgerName::new);
        for (LedgerName child : Restore.into(config, backup, own, funds)) {
          out().println(child + " was admitted after the backup, and must confirm its link too");
        }
        out().println("restored " + what + "; start the replicas, then run 'tidewater next-step'");
      } else {
        throw misuse(
            "this is a backup of "
                + what
                + ". Later changes that no neighbour saw, such as moves, internal trades and new"
                + " instructions, will be lost. If no replica's disk is left, add --accept-local-loss");
      }
    }
    out().flush();
    return 0;
  }

  private static void export(Path config, BackupFile backup, Path file) throws IOException {
    Path scratch =
        Files.createTempDirectory(requireNonNull(file.toAbsolutePath().getParent()), ".tidewater-");
    try {
      WholeFile.save(file, out -> Restore.export(config, backup, scratch, out));
    } finally {
      NetworkFolder.deleteTree(scratch);
    }
  }

  static String describe(Backup.Heading heading) {
    return heading.ledger() + " as it was at " + Instant.ofEpochMilli(heading.booksMillis());
  }
}
