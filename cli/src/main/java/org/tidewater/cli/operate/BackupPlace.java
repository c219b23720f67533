package org.tidewater.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.WholeFile;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.backup.BackupFile;

/** Judges whether a new backup may take a file's place. It replaces only what it makes needless. */
final class BackupPlace {
  private BackupPlace() {}

  /** Throws unless the draft is whole, and nothing would be lost with the file. */
  static void check(Path draft, Path file, boolean isNextInFolder) throws IOException {
    try (InputStream in = Files.newInputStream(draft)) {
      BackupFile backup = new BackupFile(in);
      backup.verifyAlone();
      if (Files.exists(file) && Files.size(file) > 0) {
        String reason =
            isNextInFolder
                ? "was written by another backup meanwhile"
                : whyNeeded(WholeFile.targetOf(file), backup);
        if (reason != null) {
          throw new IOException(
              "%s %s, and is kept; give --to another name".formatted(file, reason));
        }
      }
    }
  }

  private static @Nullable String whyNeeded(Path file, BackupFile backup) {
    LedgerName ledger = backup.heading().ledger();
    try (InputStream in = Files.newInputStream(file)) {
      BackupFile present = new BackupFile(in);
      if (!present.heading().ledger().equals(ledger)) {
        return "is a backup of " + present.heading().ledger();
      } else if (!present.owner().isEmpty() && !present.owner().equals(backup.owner())) {
        return "is a backup of another network's " + ledger;
      } else if (present.heading().position().index() > backup.heading().position().index()) {
        // A ledger that has lost its disks may serve empty books, and this may be all that is left.
        return "holds later books of " + ledger + " than the ledger has now";
      }
      return BackupDirectory.at(requireNonNull(file.getParent()))
              .hasLaterThan(ledger, String.valueOf(file.getFileName()))
          ? "may be needed by the later backups in its folder"
          : null;
    } catch (IOException e) {
      return "cannot be read as a backup (" + e.getMessage() + ")";
    }
  }
}
