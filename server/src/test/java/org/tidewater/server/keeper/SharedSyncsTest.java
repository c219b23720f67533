package org.tidewater.server.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.server.disk.HeldFiles;

/** On a slow disk, whatever waits for a sync shares it. Each sync here ends when the test says. */
@Timeout(60)
class SharedSyncsTest {
  private static final LedgerName ALDER = new LedgerName("alder");

  private final HeldFiles held = new HeldFiles();
  private final CompletableFuture<Throwable> halt = new CompletableFuture<>();
  private final BlockingQueue<Path> begun = new LinkedBlockingQueue<>();
  private final Semaphore ends = new Semaphore(0);

  @TempDir private Path folder;

  private void sync(Path path) {
    if (Files.isRegularFile(path)) {
      begun.add(path);
      ends.acquireUninterruptibly();
    }
  }

  private Scribe scribe() throws IOException {
    return new Scribe(folder, held, 1 << 20, this::sync, halt::complete);
  }

  @Test
  void everyNoteThatCameDuringOneSyncIsAnsweredAfterTheNext() throws Exception {
    try (Scribe scribe = scribe();
        AheadLog log = new AheadLog(folder, 1 << 20, scribe, held, this::sync, halt::complete)) {
      log.add(ALDER, new byte[1], 1);
      begun.take();
      log.add(ALDER, new byte[1], 2);
      log.add(ALDER, new byte[1], 3);
      CompletableFuture<Void> third = log.synced();
      ends.release();
      begun.take();
      log.add(ALDER, new byte[1], 4);
      CompletableFuture<Void> fourth = log.synced();
      List<Boolean> duringTheSecond = List.of(third.isDone(), fourth.isDone());
      ends.release();
      begun.take();
      List<Boolean> duringTheThird = List.of(third.isDone(), fourth.isDone());
      ends.release();

      assertThat(duringTheSecond).containsExactly(false, false);
      assertThat(duringTheThird).containsExactly(true, false);
    }
  }

  @Test
  void manyLedgersFencesShareTheirWaitAndEachStillHoldsBackWhatFollowsIt() throws Exception {
    try (Scribe scribe = scribe()) {
      var _ = scribe.fence(append(scribe, "first", "before").folder());
      begun.take();
      List<CompletableFuture<Void>> fences = new ArrayList<>();
      List<RecordFile> following = new ArrayList<>();
      for (String ledger : List.of("alder", "birch", "cedar")) {
        fences.add(scribe.fence(append(scribe, ledger, "before").folder()));
        following.add(append(scribe, ledger, "after"));
      }
      ends.release();
      try {
        assertThat(List.of(begun.take(), begun.take(), begun.take()))
            .allMatch(path -> path.endsWith("before"));
        assertThat(fences).noneMatch(CompletableFuture::isDone);
        assertThat(following).noneMatch(file -> Files.exists(file.path()));
      } finally {
        ends.release(1_000);
      }
      fences.forEach(CompletableFuture::join);
    }
  }

  @Test
  void oneLedgersFenceDoesNotWaitForAFenceOfAllWhichStillSyncsEveryFile() throws Exception {
    int ledgers = 150;
    try (Scribe scribe = scribe()) {
      for (int ledger = 0; ledger < ledgers; ledger++) {
        var _ = append(scribe, "ledger-" + ledger, "log");
      }
      var syncedByAll = scribe.fence(folder).thenApply(_ -> Set.copyOf(begun));
      Path first = begun.take();
      var syncedByOne =
          scribe.fence(append(scribe, "alder", "before").folder()).thenApply(_ -> begun.size());
      ends.release(1_000);

      assertThat(syncedByOne.join()).isLessThan(ledgers - 1);
      assertThat(syncedByAll.join())
          .doesNotContain(first)
          .filteredOn(path -> path.endsWith("log"))
          .hasSize(ledgers - 1);
    }
  }

  private RecordFile append(Scribe scribe, String ledger, String name) throws IOException {
    RecordFile file = new RecordFile(Files.createDirectories(folder.resolve(ledger)).resolve(name));
    file.add(new byte[1]);
    scribe.write(file, 1);
    return file;
  }
}
