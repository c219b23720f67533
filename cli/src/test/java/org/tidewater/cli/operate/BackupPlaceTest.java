package org.tidewater.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tidewater.cli.live.CommandRun;

class BackupPlaceTest {
  private static final Path SAMPLES = Path.of("src/test/samples");
  private static final Path ALDER = SAMPLES.resolve("0.4.0/alder/backup.twb");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({
    "0.4.0/birch/backup.twb, is a backup of birch",
    "0.3.0/alder/backup.twb, another network",
    "0.4.0/alder/ledger-keys.json, cannot be read as a backup"
  })
  void aBackupReplacesNothingElse(String sample, String reason) {
    assertThatThrownBy(() -> BackupPlace.check(ALDER, SAMPLES.resolve(sample), false))
        .hasMessageContaining(reason);
  }

  @Test
  void itReplacesItsOwnUnlessAnotherMayRestOnThat() throws IOException {
    Path first = Files.copy(ALDER, folder.resolve("alder-000001.twb"));
    assertThatCode(() -> BackupPlace.check(ALDER, first, false)).doesNotThrowAnyException();
    assertThatThrownBy(() -> BackupPlace.check(ALDER, first, true))
        .hasMessageContaining("meanwhile");

    Files.copy(ALDER, folder.resolve("alder-000002.twb"));
    assertThatThrownBy(() -> BackupPlace.check(ALDER, first, false))
        .hasMessageContaining("later backups");
  }

  @Test
  void aFolderThatIsMissingDoesNotBecomeAFile() {
    CommandRun run =
        CommandRun.of(List.of("backup", "--ledger", "alder", "--to", folder + "/may/"));
    assertThat(run.toString()).contains("is not a folder");
  }
}
