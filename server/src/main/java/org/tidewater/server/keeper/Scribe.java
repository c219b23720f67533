package org.tidewater.server.keeper;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.tidewater.api.disk.Sync;
import org.tidewater.server.disk.HeldFiles;

/** The thread that writes, syncs and deletes a keeper's files, behind its {@link AheadLog}. */
final class Scribe implements Closeable {
  private static final long ROUND_MILLIS = 200;

  /** Starts a round early. */
  private static final long ROUND_BYTES = 4 << 20;

  /** Each file costs a round five system calls, so with more than this, rounds are longer. */
  private static final int FILES_A_ROUND = 16;

  private static final int LONGEST_STRETCH = 4;

  /**
   * One operator's files are all synced in each round. A rig's hundreds take turns, since they
   * share a disk with the logs that trades wait for.
   */
  private static final int SYNCS_A_ROUND = 4;

  /** What a waiting record takes of the heap besides its bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 80;

  private static final long LEAST_FREE_BYTES = 256 << 20;

  private sealed interface Task {
    record Write(RecordFile file, long heapBytes) implements Task {}

    record Delete(RecordFile file) implements Task {}

    record Fence(Path ledger, CompletableFuture<Void> passed) implements Task {}
  }

  private final Path folder;
  private final HeldFiles held;
  private final long mostUnwrittenBytes;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final Semaphore wake = new Semaphore(0);
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  /** Files and folders, oldest change first. */
  private final SequencedSet<Path> unsynced = new LinkedHashSet<>();

  private volatile int stretch = 1;
  private volatile boolean diskFull;
  private volatile boolean closing;

  Scribe(Path folder, HeldFiles held, long mostUnwrittenBytes, Consumer<Throwable> onHalt)
      throws IOException {
    this.folder = folder;
    this.mostUnwrittenBytes = mostUnwrittenBytes;
    this.held = held;
    checkFolder();
    Thread.ofPlatform().name("scribe").daemon().start(() -> run(onHalt));
  }

  /** The file has one more record to write. */
  void write(RecordFile file, int bytes) {
    long heapBytes = (long) bytes + RECORD_OVERHEAD_BYTES;
    long before = unwrittenBytes.getAndAdd(heapBytes);
    tasks.add(new Task.Write(file, heapBytes));
    long roundBytes = stretch * ROUND_BYTES;
    if (before < roundBytes && before + heapBytes >= roundBytes) {
      wake.release();
    }
  }

  void delete(RecordFile file) {
    tasks.add(new Task.Delete(file));
  }

  /** It completes once all is durable that has been appended in that folder. */
  CompletableFuture<Void> fence(Path ledger) {
    var fence = new Task.Fence(ledger, new CompletableFuture<>());
    tasks.add(fence);
    wake.release();
    return fence.passed();
  }

  boolean isFull() {
    return diskFull || unwrittenBytes.get() > mostUnwrittenBytes;
  }

  private void run(Consumer<Throwable> onHalt) {
    try {
      while (!closing) {
        if (unwrittenBytes.get() < stretch * ROUND_BYTES) {
          var _ = wake.tryAcquire(stretch * ROUND_MILLIS, TimeUnit.MILLISECONDS);
        }
        wake.drainPermits();
        checkFolder();
        doTasks();
        sync(unsynced.stream().limit(SYNCS_A_ROUND).toList());
      }
      doTasks();
      sync(List.copyOf(unsynced));
      ended.complete(true);
    } catch (IOException | InterruptedException | RuntimeException e) {
      ended.completeExceptionally(e);
      onHalt.accept(e);
    }
  }

  /** A keeper whose files have been deleted must not go on saying that it holds them. */
  private void checkFolder() throws IOException {
    held.checkSome();
    if (!Files.isDirectory(folder)) {
      throw new IOException(folder + " has been deleted or moved");
    }
    diskFull = folder.toFile().getUsableSpace() < LEAST_FREE_BYTES + mostUnwrittenBytes;
  }

  private void doTasks() throws IOException {
    Map<RecordFile, Integer> counts = new LinkedHashMap<>();
    long heapBytes = 0;
    for (int left = tasks.size(); left > 0; left--) {
      switch (tasks.remove()) {
        case Task.Write write -> {
          counts.merge(write.file(), 1, Integer::sum);
          heapBytes += write.heapBytes();
        }
        case Task.Fence fence -> {
          writeAll(counts);
          syncAllIn(fence.ledger());
          fence.passed().complete(null);
        }
        case Task.Delete(RecordFile file) -> {
          writeAll(counts);
          delete(file.path());
        }
      }
    }
    stretch = Math.clamp(counts.size() / FILES_A_ROUND, 1, LONGEST_STRETCH);
    writeAll(counts);
    unwrittenBytes.addAndGet(-heapBytes);
  }

  private void writeAll(Map<RecordFile, Integer> counts) throws IOException {
    for (Map.Entry<RecordFile, Integer> each : counts.entrySet()) {
      RecordFile file = each.getKey();
      if (file.isNew()) {
        unsynced.add(requireNonNull(file.path().getParent()));
      }
      held.check(file.path());
      file.write(each.getValue());
      held.hold(file.path());
      unsynced.add(file.path());
    }
    counts.clear();
  }

  /** What made the file needless is in its ledger's other files. */
  private void delete(Path file) throws IOException {
    Path ledger = requireNonNull(file.getParent());
    unsynced.remove(file);
    syncAllIn(ledger);
    held.release(file, () -> Files.delete(file));
    unsynced.add(ledger);
  }

  private void syncAllIn(Path ledger) throws IOException {
    sync(unsynced.stream().filter(path -> path.startsWith(ledger)).toList());
  }

  private void sync(List<Path> paths) throws IOException {
    for (Path path : paths) {
      Sync.one(path);
      unsynced.remove(path);
    }
  }

  @Override
  public void close() throws IOException {
    closing = true;
    wake.release();
    try {
      ended.join();
    } catch (CompletionException e) {
      throw new IOException("could not write " + folder, e.getCause());
    }
  }
}
