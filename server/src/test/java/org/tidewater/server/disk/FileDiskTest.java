package org.tidewater.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;

class FileDiskTest {
  @TempDir Path folder;

  @Test
  void whatAnOperatorCopiedInBesideTheHostsIsSyncedBeforeItIsUsed() throws IOException {
    Path data = folder.resolve("data");
    Files.createDirectories(data.resolve("h"));
    Path settings = Files.writeString(data.resolve("h.json"), "{}");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      try (DataDirectory directory = DataDirectory.lock(data)) {
        directory.disk(new HostId("h"));
      }
      recording.dump(folder.resolve("syncs"));
    }

    assertThat(RecordingFile.readAllEvents(folder.resolve("syncs")))
        .map(sync -> Path.of(sync.getString("path")).normalize())
        .contains(folder, data, settings)
        .doesNotContain(data.resolve(".lock"));
  }

  @Test
  void aLargeFileThatIsReplacedIsFreedInStepsUnlessItHasAnotherName() throws IOException {
    int bytes = 40 << 20;
    try (DataDirectory data = DataDirectory.lock(folder.resolve("data"));
        Recording recording = new Recording()) {
      Disk disk = data.disk(new HostId("h"));
      for (String name : List.of("linked", "alone")) {
        try (Disk.File large = disk.open(name)) {
          large.write(bytes - 1, ByteBuffer.allocate(1));
        }
      }
      Path link = Files.createLink(folder.resolve("copy"), folder.resolve("data/h/linked"));
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      for (String name : List.of("linked", "alone")) {
        disk.open("draft").close();
        disk.rename("draft", name);
      }
      recording.dump(folder.resolve("syncs"));
      assertThat(link).hasSize(bytes);
    }

    assertThat(RecordingFile.readAllEvents(folder.resolve("syncs")))
        .map(sync -> Path.of(sync.getString("path")).getFileName().toString())
        .containsSubsequence("h", "h", "alone")
        .filteredOn("alone"::equals)
        .hasSize(5);
  }

  @Test
  void whatAKilledSaveLeftIsDeleted(@TempDir Path data) throws IOException {
    Path left = Files.writeString(data.resolve(".tidewater-123.part"), "a whole ledger");

    DataDirectory.lock(data).close();

    assertThat(left).doesNotExist();
  }

  @Test
  void aRenamedFileReplacesTheOldOneAndIsPrivate() throws IOException {
    try (DataDirectory data = DataDirectory.lock(folder.resolve("a/data"))) {
      Disk disk = data.disk(new HostId("h"));
      disk.open("final").close();
      try (Disk.File draft = disk.open("draft")) {
        draft.write(2, ByteBuffer.wrap(new byte[] {7, 8}));
        draft.sync();
      }
      disk.rename("draft", "final");
      disk.delete("never-there");

      assertThat(disk.list()).containsExactly("final");
      try (Disk.File file = disk.open("final")) {
        assertThat(file.read(0, (int) file.size())).containsExactly(0, 0, 7, 8);
        assertThatThrownBy(() -> file.read(3, 2)).isInstanceOf(EOFException.class);
      }
    }
    assertThat(Files.getPosixFilePermissions(folder.resolve("a/data/h/final")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }
}
