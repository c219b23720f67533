package org.tidewater.server.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.server.disk.Folders;

@Timeout(60)
class DiskVaultTest {
  private static final LedgerName ALDER = new LedgerName("alder");
  private static final int RECORDS = 200;
  private static final int RECORD_BYTES = 1_000;
  private static final int STRIDE = RecordFile.HEAD_BYTES + RECORD_BYTES;

  private final CompletableFuture<Throwable> halt = new CompletableFuture<>();

  @TempDir private Path home;

  private DiskVault open() throws IOException {
    return open(64 << 20);
  }

  private DiskVault open(long mostUnwrittenBytes) throws IOException {
    return new DiskVault(
        home.resolve("data"), Set.of(ALDER), mostUnwrittenBytes, Runnable::run, halt::complete);
  }

  private static byte[] record(int number) {
    byte[] bytes = new byte[RECORD_BYTES];
    new Random(number).nextBytes(bytes);
    return bytes;
  }

  private Path fill() throws IOException {
    try (DiskVault vault = open()) {
      for (int number = 0; number < RECORDS; number++) {
        vault.append(ALDER, "run", record(number));
        assertThat(vault.read(ALDER, "run", number / 2)).isEqualTo(record(number / 2));
      }
    }
    return home.resolve("data/alder/run.records");
  }

  @Test
  void recordsOutliveAStopAndDeletedFilesDoNot() throws IOException {
    fill();
    try (DiskVault vault = open()) {
      vault.append(ALDER, "gone", record(1));
      vault.append(ALDER, "again", record(1));
      vault.delete(ALDER, "gone");
      vault.delete(ALDER, "again");
      vault.append(ALDER, "again", record(2));
    }
    try (DiskVault vault = open()) {
      assertThat(vault.files(ALDER)).containsExactlyInAnyOrder("run", "again");
      assertThat(vault.count(ALDER, "again")).isEqualTo(1);
      assertThat(vault.read(ALDER, "again", 0)).isEqualTo(record(2));
      for (int number = RECORDS - 1; number >= 0; number--) {
        assertThat(vault.read(ALDER, "run", number)).isEqualTo(record(number));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, RECORD_BYTES, RECORD_BYTES + 5})
  void aTornRecordIsDroppedWhole(int missing) throws IOException {
    Path file = fill();
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), RECORDS * STRIDE - missing));
    try (DiskVault vault = open()) {
      assertThat(vault.count(ALDER, "run")).isEqualTo(RECORDS - 1);
      vault.append(ALDER, "run", record(7));
    }
    try (DiskVault vault = open()) {
      assertThat(vault.read(ALDER, "run", RECORDS - 1)).isEqualTo(record(7));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 100", "64, 5", "70, 5", "70, 100", "199, 100"})
  void damageSpoilsOnlyItsOwnRecord(int damaged, int at) throws IOException {
    Path file = fill();
    byte[] bytes = Files.readAllBytes(file);
    bytes[damaged * STRIDE + at] ^= 1;
    Files.write(file, bytes);

    try (DiskVault vault = open()) {
      assertThat(vault.count(ALDER, "run")).isEqualTo(RECORDS);
      assertThatThrownBy(() -> vault.read(ALDER, "run", damaged)).hasMessageContaining("damaged");
      for (int number = 0; number < RECORDS; number++) {
        if (number != damaged) {
          assertThat(vault.read(ALDER, "run", number)).isEqualTo(record(number));
        }
      }
    }
    assertThat(file).hasBinaryContent(bytes);
  }

  @Test
  void aCrashKeepsEveryNoteThatWasCalledDurableAndIsInNoFile(@TempDir Path crashed)
      throws IOException {
    LedgerName idle = new LedgerName("idle");
    try (DiskVault vault = open()) {
      vault.note(idle, record(0), 1);
      while (!Files.exists(home.resolve("data/ahead-0000000000000002"))) {
        vault.note(ALDER, new byte[1 << 20], 1);
        awaitDurable(vault);
      }
      vault.note(ALDER, record(1), 1);
      awaitDurable(vault);
      Files.copy(
          home.resolve("data/ahead-0000000000000002"), crashed.resolve("ahead-0000000000000002"));
    }

    assertThat(home.resolve("data/ahead-0000000000000000")).doesNotExist();
    try (var vault =
        new DiskVault(crashed, Set.of(ALDER), 1 << 20, Runnable::run, halt::complete)) {
      assertThat(vault.notes(idle)).containsExactly(record(0));
      assertThat(vault.notes(ALDER).getLast()).isEqualTo(record(1));
    }
  }

  /** Its notes are as long as the older ones, whose heads therefore lie just where more would. */
  @Test
  void aFileThatWasWrittenOverAnOlderOneGivesBackOnlyItsOwnNotes(@TempDir Path crashed)
      throws IOException {
    Path reused = home.resolve("data/ahead-0000000000000002");
    byte[] last = new byte[1 << 20];
    try (DiskVault vault = open()) {
      while (!Files.exists(reused)) {
        last = last.clone();
        last[0]++;
        vault.note(ALDER, last, 1);
        awaitDurable(vault);
      }
      assertThat(Files.size(reused)).isGreaterThan(7 << 20);
      Files.copy(reused, crashed.resolve(reused.getFileName()));
    }

    try (var vault =
        new DiskVault(crashed, Set.of(ALDER), 1 << 20, Runnable::run, halt::complete)) {
      assertThat(vault.notes(ALDER))
          .map(note -> note[0])
          .containsExactly((byte) (last[0] - 1), last[0]);
    }
  }

  @Test
  void notesThatAnEarlierReleaseWroteWithNoSaltAreFoundAndAddedTo() throws IOException {
    RecordFile old =
        new RecordFile(
            Files.createDirectory(home.resolve("data")).resolve("ahead-0000000000000007"));
    ByteWriter note = new ByteWriter();
    ALDER.write(note);
    old.add(note.writeRaw(record(1), 0, RECORD_BYTES).toArray());
    old.write(1);
    try (DiskVault vault = open()) {
      vault.note(ALDER, record(2), 2);
    }

    try (DiskVault vault = open()) {
      assertThat(vault.notes(ALDER)).containsExactly(record(1), record(2));
    }
  }

  @Test
  void noNoteIsCalledDurableOnceItsFileHasGone() throws IOException {
    DiskVault vault = open();
    vault.note(ALDER, record(1), 1);
    awaitDurable(vault);

    Files.delete(home.resolve("data/ahead-0000000000000000"));
    vault.note(ALDER, record(2), 2);

    assertThatThrownBy(vault::close).hasMessageContaining("could not write");
    assertThat(halt.join()).hasMessageContaining("ahead-");
  }

  private static void awaitDurable(DiskVault vault) {
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    vault.whenDurable(List.of(ALDER), () -> durable.complete(true));
    durable.join();
  }

  @Test
  void itIsFullWhenTheDiskHasNoRoomForWhatMayWait() throws IOException {
    try (DiskVault roomy = open()) {
      assertThat(roomy.isFull()).isFalse();
    }
    try (DiskVault cramped = open(home.toFile().getTotalSpace())) {
      assertThat(cramped.isFull()).isTrue();
    }
  }

  @Test
  void itHaltsWhenItsFolderGoes() throws IOException {
    DiskVault vault = open();
    Folders.deleteIfExists(home.resolve("data"));

    assertThat(halt.join()).isInstanceOf(IOException.class);
    assertThatThrownBy(vault::close).hasMessageContaining("could not write");
  }

  @Test
  void soDoesOneOfItsFilesThoughNothingIsAppended() throws IOException {
    Path file = fill();
    DiskVault vault = open();

    Files.delete(file);

    assertThat(halt).succeedsWithin(Duration.ofSeconds(30)).asString().contains("run.records");
    assertThatThrownBy(vault::close).hasMessageContaining("could not write");
  }

  @Test
  void anOlderCopyOfAFileIsNotAppendedTo() throws IOException {
    Path file = fill();
    byte[] older = Arrays.copyOf(Files.readAllBytes(file), STRIDE);
    DiskVault vault = open();

    Files.write(file, older);
    vault.append(ALDER, "run", record(RECORDS));

    assertThatThrownBy(vault::close).hasMessageContaining("could not write");
    assertThat(file).hasBinaryContent(older);
  }
}
