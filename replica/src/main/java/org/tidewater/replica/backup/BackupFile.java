package org.tidewater.replica.backup;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.seal.LedgerKey;

/** A backup as an operator keeps it: encrypted, or in clear if 0.3.0 or earlier wrote it. */
public final class BackupFile {
  private final @Nullable SealedBackup sealed;
  private final @Nullable BackupReader clear;

  /** Reads only its start. Then call either {@link #verify} or {@link #open}, once. */
  public BackupFile(InputStream stream) throws IOException {
    InputStream in = new BufferedInputStream(stream);
    sealed = SealedBackup.startOf(in);
    clear = sealed == null ? new BackupReader(in) : null;
  }

  public Backup.Heading heading() {
    return sealed != null ? sealed.heading() : requireNonNull(clear).heading();
  }

  /** See {@link Backup.Enclosures#owner}. */
  public String owner() {
    return sealed != null ? sealed.owner() : requireNonNull(clear).enclosures().owner();
  }

  /** Reads to the end, and throws unless all is there. It needs no key. */
  public void verify() throws IOException {
    if (sealed != null) {
      sealed.verify();
    } else {
      requireNonNull(clear).verify();
    }
  }

  /** Is asked only if the backup is encrypted. */
  public interface KeySource {
    LedgerKey keyOf(LedgerName ledger) throws IOException;
  }

  public BackupReader open(KeySource keys) throws IOException {
    return sealed != null
        ? new BackupReader(sealed.open(keys.keyOf(heading().ledger())))
        : requireNonNull(clear);
  }
}
