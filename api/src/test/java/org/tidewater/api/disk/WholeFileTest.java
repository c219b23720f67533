package org.tidewater.api.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WholeFileTest {
  @TempDir Path folder;

  @Test
  void aFailureLeavesTheOldFileAndNoDraft() throws IOException {
    Path file = folder.resolve("backup");
    WholeFile.save(file, "old");

    assertThatThrownBy(() ->
            WholeFile.save(
                file,
                out -> {
                  out.write(new byte[100_000]);
                  throw new IOException("no space left");
                }))
        .hasMessage("no space left");
    assertThat(file).hasContent("old");
    assertThat(folder.toFile().list()).containsExactly("backup");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aSaveRemovesTheDraftsOfKilledSavesButNoneThatMayBeInUse() throws IOException {
    FileTime yesterday = FileTime.from(Instant.now().minus(Duration.ofDays(1)));
    for (String name : List.of(".tidewater-1.part", "other.part")) {
      Files.setLastModifiedTime(Files.writeString(folder.resolve(name), "half"), yesterday);
    }
    Files.writeString(folder.resolve(".tidewater-2.part"), "growing");

    WholeFile.save(folder.resolve("backup"), out -> out.write(1));

    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder("backup", "other.part", ".tidewater-2.part");
  }

  /** Saves its input, which never ends. */
  static final class Saver {
    static void main(String[] arguments) throws IOException {
      WholeFile.save(
          Path.of(arguments[0]),
          out -> {
            System.out.println("saving");
            System.in.transferTo(out);
          });
    }
  }

  @Test
  void aSignalLeavesNoDraftEither() throws Exception {
    Path file = Files.writeString(folder.resolve("backup"), "old");
    Process saver = saver(file).start();
    assertThat(saver.inputReader().readLine()).isEqualTo("saving");

    saver.toHandle().destroy();
    saver.waitFor();

    assertThat(file).hasContent("old");
    assertThat(folder.toFile().list()).containsExactly("backup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/dev/stdout", "/dev/fd/1", "/proc/self/fd/1", "link"})
  void aFileThatTheShellOpenedIsNotReplaced(String name) throws Exception {
    Path days = Files.writeString(folder.resolve("days.csv"), "monday\n");
    Files.createSymbolicLink(folder.resolve("link"), Path.of("/dev/stdout"));
    Process saver =
        saver(folder.resolve(name))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(days.toFile()))
            .start();
    saver.getOutputStream().close();

    assertThat(saver.errorReader().readAllAsString()).contains("is an open stream");
    assertThat(saver.waitFor()).isNotZero();
    assertThat(days).hasContent("monday\n");
  }

  private static ProcessBuilder saver(Path file) {
    String java = System.getProperty("java.home") + "/bin/java";
    String classes = System.getProperty("java.class.path");
    return new ProcessBuilder(java, "-cp", classes, Saver.class.getName(), file.toString());
  }

  @Test
  void aLinkToAFileThatIsNotThereYetIsKept() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("link"), Path.of("file"));
    WholeFile.save(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(folder.resolve("file")).hasContent("new");
  }

  @Test
  void followsALink() throws IOException {
    Path file = Files.writeString(folder.resolve("file"), "old");
    Path link = Files.createSymbolicLink(folder.resolve("link"), file);
    WholeFile.save(link, "new");

    assertThat(link).isSymbolicLink();
    assertThat(file).hasContent("new");
  }

  @Test
  void replacesNothingButAPlainFile() throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThatThrownBy(() -> WholeFile.save(pipe, "new")).hasMessageContaining("must name a file");
    assertThat(Files.isRegularFile(pipe)).isFalse();
  }

  @Test
  void keepsTheOldFileIfTheNewOneFailsItsCheck(@TempDir Path backups) throws IOException {
    Path backup = Files.writeString(backups.resolve("backup"), "good");

    assertThatThrownBy(() ->
            WholeFile.save(
                backup,
                out -> out.write('x'),
                draft -> {
                  throw new IOException(Files.readString(draft) + " is damaged");
                }))
        .hasMessage("x is damaged");
    assertThat(backup).hasContent("good");
    assertThat(backups.toFile().list()).containsExactly("backup");
  }
}
