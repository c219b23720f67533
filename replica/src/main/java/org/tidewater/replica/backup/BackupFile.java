package org.tidewater.replica.backup;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.seal.LedgerKey;

/** A backup as an operator keeps it: encrypted, or in clear if 0.3.0 or earlier wrote it. */
public final class BackupFile {
  private final @Nullable SealedBackup sealed;
  private final @Nullable BackupReader clear;
  private final @Nullable BackupFolder folder;

  /** Reads only its start. Then call either {@link #verify} or {@link #open}, once. */
  public BackupFile(InputStream stream) throws IOException {
    this(stream, null);
  }

  /** The same, for one that may leave some of its history to others in a folder. */
  public BackupFile(InputStream stream, @Nullable BackupFolder folder) throws IOException {
    this.folder = folder;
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
    verifyAlone();
    for (BackupFolder.Part part : parts()) {
      try (InputStream in = requireNonNull(folder).contents().open(part.file())) {
        new BackupFile(in).verifyAlone();
      } catch (IOException e) {
        throw part.blame(e);
      }
    }
  }

  /** The same, without the backups that it follows. */
  public void verifyAlone() throws IOException {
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
    if (sealed == null) {
      return requireNonNull(clear);
    }
    LedgerKey key = keys.keyOf(heading().ledger());
    List<BackupFolder.Part> parts = parts();
    return open(
        key,
        pages -> {
          for (BackupFolder.Part part : parts) {
            give(part, key, pages);
          }
        });
  }

  private BackupReader open(LedgerKey key, BackupReader.Earlier earlier) throws IOException {
    return new BackupReader(requireNonNull(sealed).open(key))
        .carrying(sealed.increment().carried(), earlier);
  }

  private void give(BackupFolder.Part part, LedgerKey key, BackupReader.Pages pages)
      throws IOException {
    try (InputStream in = requireNonNull(folder).contents().open(part.file())) {
      new BackupFile(in)
          .open(key, _ -> {})
          .givePages((series, page, bytes) -> {
            if (Extent.of(series, part.pages()).contains(page)) {
              pages.take(series, page, bytes);
            }
          });
    } catch (IOException e) {
      throw part.blame(e);
    }
  }

  @Nullable Increment increment() {
    return sealed == null ? null : sealed.increment();
  }

  private List<BackupFolder.Part> parts() throws IOException {
    Increment own = increment();
    if (own == null || own.follows().isEmpty()) {
      return List.of();
    }
    return Optional.ofNullable(folder == null ? null : folder.partsOf(heading().ledger(), own))
        .orElseThrow(() ->
            new IOException(
                "this backup has only what was new, and an earlier one that it needs is not beside it; bring its whole folder"));
  }
}
