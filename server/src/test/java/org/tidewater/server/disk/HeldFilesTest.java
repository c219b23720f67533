package org.tidewater.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;

/** What somebody else does to a running host's files, as its disk sees it. */
@SuppressWarnings("NullAway.Init")
class HeldFilesTest {
  enum Mishap {
    FILE_DELETED,
    FILE_REPLACED,
    FILE_EMPTIED,
    FOLDER_DELETED,
    FOLDER_MOVED,
    FOLDER_REPLACED_BY_A_COPY,
    LINK_LEADS_ELSEWHERE
  }

  @TempDir Path root;
  private Path folder;
  private DataDirectory data;
  private Disk disk;

  @BeforeEach
  void start() throws IOException {
    Files.createSymbolicLink(root.resolve("data"), Files.createDirectory(root.resolve("volume")));
    folder = root.resolve("data/h");
    data = DataDirectory.lock(root.resolve("data"));
    disk = data.watchedDisk(new HostId("h"));
    disk.open("log").close();
    // So that a change shows, however coarse the file system's clock is.
    Files.setLastModifiedTime(folder, FileTime.fromMillis(0));
    save("log");
  }

  @AfterEach
  void stop() throws IOException {
    data.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "FILE_EMPTIED")
  void noSyncSucceedsAfterIt(Mishap mishap) throws IOException {
    try (Disk.File log = disk.open("log")) {
      suffer(mishap);
      log.write(0, ByteBuffer.allocate(1));

      assertLost(log::sync);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFileThatIsNotOpenIsMissedToo(Mishap mishap) throws IOException {
    suffer(mishap);

    assertLost(data::checkSomeFiles);
  }

  @Test
  void oneThatIsGoneIsNotMadeAnew() throws IOException {
    suffer(Mishap.FILE_DELETED);

    assertLost(() -> disk.open("log"));
  }

  @Test
  void aFileIsFollowedToItsNewName() throws IOException {
    save("draft");
    disk.rename("draft", "log");
    data.checkSomeFiles();

    suffer(Mishap.FILE_DELETED);

    assertLost(data::checkSomeFiles);
  }

  @Test
  void everyOneOfManyFilesHasItsTurn() throws IOException {
    for (int number = 0; number < 1_000; number++) {
      try (Disk.File file = disk.open("page-" + number)) {
        assertThat(file.size()).isZero();
      }
    }
    suffer(Mishap.FILE_DELETED);

    assertLost(() -> {
      for (int round = 0; round < 4; round++) {
        data.checkSomeFiles();
      }
    });
  }

  @Test
  void anOperatorMayDeleteWhatIsNotTheHosts() throws IOException {
    Path note = Files.writeString(folder.resolve("note"), "mine");
    // As a start does to all that it finds.
    try (Disk.File found = disk.open("note")) {
      found.sync();
    }
    disk.rename("log", Disk.SET_ASIDE + "log");

    Files.delete(note);
    Files.delete(folder.resolve(Disk.SET_ASIDE + "log"));

    data.checkSomeFiles();
  }

  @Test
  void theHostsOwnChangesAreNoLossWhateverRunsBesideThem() throws Exception {
    Callable<Boolean> change =
        () -> {
          for (int round = 0; round < 200; round++) {
            disk.delete("draft");
            save("draft");
            disk.rename("draft", "log");
            disk.delete("page");
          }
          return true;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      Future<Boolean> changes = threads.submit(change);
      Future<Boolean> reads =
          threads.submit(() -> {
            while (!changes.isDone()) {
              disk.readWhole("log");
              disk.readWhole("page");
            }
            return true;
          });
      while (!changes.isDone()) {
        data.checkSomeFiles();
      }
      assertThat(changes.get() && reads.get()).isTrue();
    }
    data.checkSomeFiles();
  }

  private void save(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      file.write(0, ByteBuffer.allocate(100));
      file.sync();
    }
  }

  private void suffer(Mishap mishap) throws IOException {
    Path log = folder.resolve("log");
    Path copy = Files.createDirectories(root.resolve("other/h"));
    Files.copy(log, copy.resolve("log"));
    switch (mishap) {
      case FILE_DELETED -> Files.delete(log);
      case FILE_REPLACED -> Files.move(copy.resolve("log"), log, StandardCopyOption.ATOMIC_MOVE);
      case FILE_EMPTIED -> Files.writeString(log, "");
      case FOLDER_DELETED -> Folders.deleteIfExists(root.resolve("volume"));
      case FOLDER_MOVED -> Files.move(folder, root.resolve("aside"));
      case FOLDER_REPLACED_BY_A_COPY -> {
        Files.move(folder, root.resolve("aside"));
        Files.move(copy, folder);
      }
      case LINK_LEADS_ELSEWHERE -> {
        Files.delete(root.resolve("data"));
        Files.createSymbolicLink(root.resolve("data"), root.resolve("other"));
      }
    }
  }

  private void assertLost(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(DiskFailedException.class)
        .hasMessageContaining(folder.resolve("log") + " has been deleted");
  }
}
