package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupFile;
import org.tidewater.replica.backup.BackupFolder;
import org.tidewater.replica.backup.SealedBackup;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.seal.LedgerKey;

/** A backup in a folder carries only what is new, and restores the same books as a whole one. */
class IncrementalBackupTest implements BackupFolder.Contents {
  private static final LedgerConfig CONFIG = Rig.ledger(Rig.CSD);

  private final Random random = new Random(1);
  private final LedgerKey key = LedgerKey.draw(random);
  private final Ledger ledger = new Ledger(CONFIG);

  @TempDir Path path;

  @Test
  void laterOnesAreSmallAndAnyOfThemRestores() throws IOException {
    issue(ledger, "a", 70_000);
    Path first = backUp(ledger);
    issue(ledger, "b", 2_000);
    Path second = backUp(ledger);
    assertRestores(second, ledger);
    backUp(ledger);
    issue(ledger, "c", 40_000);

    assertThat(Files.size(second)).isLessThan(Files.size(first) / 10);
    assertRestores(backUp(ledger), ledger);
  }

  @Test
  void booksThatHaveTakenAnotherCourseRestOnNoPageOfTheOld() throws IOException {
    Ledger forked = new Ledger(CONFIG);
    issue(ledger, "a", 2_000);
    issue(forked, "a", 2_000);
    issue(ledger, "b", 2_000);
    issue(forked, "c", 4_000);
    backUp(ledger);

    assertRestores(backUp(forked), forked);
  }

  @Test
  void oneThatIsDamagedOrGoneIsNoticedAndTheNextStartsAfresh() throws IOException {
    issue(ledger, "a", 2_000);
    Path first = backUp(ledger);
    issue(ledger, "b", 2_000);
    Path second = backUp(ledger);
    open(second).verify();

    byte[] bytes = Files.readAllBytes(first);
    Files.write(first, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> open(second).verify())
        .hasMessageContainingAll(first.getFileName().toString(), "cut short");
    Files.delete(first);
    assertThatThrownBy(() -> open(second).open(_ -> key)).hasMessageContaining("not beside it");
    assertRestores(backUp(ledger), ledger);
  }

  @Test
  void noneRestsOnAFileThatIsCutShort() throws IOException {
    issue(ledger, "a", 2_000);
    Path first = backUp(ledger);
    issue(ledger, "b", 2_000);
    backUp(ledger);
    Files.write(first, Arrays.copyOf(Files.readAllBytes(first), 10_000));

    assertRestores(backUp(ledger), ledger);
  }

  private static void issue(Ledger at, String prefix, int count) {
    at.apply(1_800_000_000_000L, Orders.open("main"));
    for (int i = 0; i < count; i++) {
      at.apply(1_800_000_000_000L, Orders.issue(prefix + i, Orders.SHARE));
    }
  }

  private Path backUp(Ledger books) throws IOException {
    BackupFolder folder = new BackupFolder(this);
    String since = folder.newestToken(Rig.CSD);
    Path file = path.resolve(folder.nextName(Rig.CSD));
    try (OutputStream out = Files.newOutputStream(file)) {
      SealedBackup.write(Backup.of(books, Position.START), since, key, random, out);
    }
    return file;
  }

  private BackupFile open(Path file) throws IOException {
    return new BackupFile(
        new ByteArrayInputStream(Files.readAllBytes(file)), new BackupFolder(this));
  }

  private void assertRestores(Path file, Ledger original) throws IOException {
    Ledger restored = open(file).open(_ -> key).restore(CONFIG, new MemoryDisk());
    assertThat(restored.extents()).isEqualTo(original.extents());
    for (Extent extent : original.extents()) {
      for (long page = extent.first(); page < extent.end(); page++) {
        assertThat(restored.shelf().read(extent.series(), page))
            .isEqualTo(original.shelf().read(extent.series(), page));
      }
    }
  }

  @Override
  public List<String> names() {
    return List.of(path.toFile().list());
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(path.resolve(name));
  }
}
