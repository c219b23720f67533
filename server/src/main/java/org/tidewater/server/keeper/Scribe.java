package org.tidewater.server.keeper;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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

  private static final int OWED_SYNCS_A_ROUND = 96;

  /** What a waiting record takes of the heap besides its bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 80;

  private static final long LEAST_FREE_BYTES = 256 << 20;

  /** Syncs that are made side by side share the disk's flushes. */
  private static final int SYNCS_AT_ONCE = 16;

  private sealed interface Task {
    Path ledger();

    record Write(Path ledger, RecordFile file, long heapBytes) implements Task {}

    record Delete(Path ledger, RecordFile file) implements Task {}

    record Fence(Path ledger, CompletableFuture<Void> passed) implements Task {}
  }

  private final Path folder;
  private final HeldFiles held;
  private final Syncer syncer;
  private final ExecutorService syncers =
      Executors.newFixedThreadPool(
          SYNCS_AT_ONCE, Thread.ofPlatform().name("scribe").daemon().factory());
  private final long mostUnwrittenBytes;
  private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final Semaphore wake = new Semaphore(0);
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  /** Files and folders, oldest change first. */
  private final SequencedSet<Path> unsynced = new LinkedHashSet<>();

  /** Those that the fences of all still wait for. */
  private final SequencedSet<Path> owed = new LinkedHashSet<>();

  private final List<Task.Fence> fencesOfAll = new ArrayList<>();

  private volatile int stretch = 1;
  private volatile boolean diskFull;
  private volatile boolean closing;

  Scribe(
      Path folder,
      HeldFiles held,
      long mostUnwrittenBytes,
      Syncer syncer,
      Consumer<Throwable> onHalt)
      throws IOException {
    this.folder = folder;
    this.mostUnwrittenBytes = mostUnwrittenBytes;
    this.held = held;
    this.syncer = syncer;
    checkFolder();
    Thread.ofPlatform().name("scribe").daemon().start(() -> run(onHalt));
  }

  /** The file has one more record to write. */
  void write(RecordFile file, int bytes) {
    long heapBytes = (long) bytes + RECORD_OVERHEAD_BYTES;
    long before = unwrittenBytes.getAndAdd(heapBytes);
    tasks.add(new Task.Write(file.folder(), file, heapBytes));
    long roundBytes = stretch * ROUND_BYTES;
    if (before < roundBytes && before + heapBytes >= roundBytes) {
      wake.release();
    }
  }

  void delete(RecordFile file) {
    tasks.add(new Task.Delete(file.folder(), file));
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
    try (syncers) {
      for (int waited = 0; !closing; ) {
        boolean wanted =
            unwrittenBytes.get() >= stretch * ROUND_BYTES
                || wake.tryAcquire(stretch * ROUND_MILLIS, TimeUnit.MILLISECONDS);
        checkFolder();
        waited++;
        // No answer waits for these files, so a trickle is written as seldom as a crowd's.
        if (wanted || stretch > 1 || waited >= LONGEST_STRETCH || !owed.isEmpty()) {
          waited = 0;
          wake.drainPermits();
          doTasks();
          sync(unsynced.stream().limit(SYNCS_A_ROUND).toList());
          syncSomeOwed();
        }
      }
      doTasks();
      sync(List.copyOf(unsynced));
      syncSomeOwed();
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

  private void doTasks() throws IOException, InterruptedException {
    List<Task> left = new ArrayList<>();
    List<Task.Fence> ofAll = new ArrayList<>();
    for (int count = tasks.size(); count > 0; count--) {
      switch (tasks.remove()) {
        case Task.Fence fence when fence.ledger().equals(folder) -> ofAll.add(fence);
        case Task task -> left.add(task);
      }
    }
    stretch = 1;
    while (!left.isEmpty()) {
      left = doWave(left);
    }
    if (!ofAll.isEmpty()) {
      owed.addAll(unsynced);
      fencesOfAll.addAll(ofAll);
    }
  }

  /**
   * No answer waits for a fence of all, so it is passed over several rounds. All at once, its syncs
   * would hold up every log on this disk, and every ledger's own fence.
   */
  private void syncSomeOwed() throws IOException, InterruptedException {
    for (int left = OWED_SYNCS_A_ROUND; left > 0 && !owed.isEmpty(); left -= SYNCS_A_ROUND) {
      sync(owed.stream().limit(SYNCS_A_ROUND).toList());
    }
    if (owed.isEmpty()) {
      fencesOfAll.forEach(fence -> fence.passed().complete(null));
      fencesOfAll.clear();
    }
  }

  /**
   * Takes every ledger as far as its first write that must follow a sync, so that all of them share
   * that wait. After a crash each has several fences, and in turn those would take many seconds.
   * Returns the tasks that are left.
   */
  private List<Task> doWave(List<Task> all) throws IOException, InterruptedException {
    Map<RecordFile, Integer> counts = new LinkedHashMap<>();
    long heapBytes = 0;
    List<Task> afterSync = new ArrayList<>();
    Set<Path> syncing = new HashSet<>();
    Set<Path> stopped = new HashSet<>();
    List<Task> left = new ArrayList<>();
    for (Task task : all) {
      if (stopped.contains(task.ledger())
          || (task instanceof Task.Write && syncing.contains(task.ledger()))) {
        stopped.add(task.ledger());
        left.add(task);
      } else if (task instanceof Task.Write write) {
        counts.merge(write.file(), 1, Integer::sum);
        heapBytes += write.heapBytes();
      } else {
        syncing.add(task.ledger());
        afterSync.add(task);
      }
    }
    stretch = Math.clamp(counts.size() / FILES_A_ROUND, stretch, LONGEST_STRETCH);
    writeAll(counts);
    unwrittenBytes.addAndGet(-heapBytes);
    // What made a file needless is in its ledger's other files.
    sync(
        unsynced.stream()
            .filter(path -> syncing.contains(path) || syncing.contains(path.getParent()))
            .toList());
    for (Task task : afterSync) {
      if (task instanceof Task.Fence fence) {
        fence.passed().complete(null);
      } else if (task instanceof Task.Delete(Path ledger, RecordFile file)) {
        held.release(file.path(), () -> Files.delete(file.path()));
        unsynced.add(ledger);
      }
    }
    return left;
  }

  private void writeAll(Map<RecordFile, Integer> counts) throws IOException {
    for (Map.Entry<RecordFile, Integer> each : counts.entrySet()) {
      RecordFile file = each.getKey();
      if (file.isNew()) {
        unsynced.add(file.folder());
      }
      held.check(file.path());
      file.write(each.getValue());
      held.hold(file.path());
      unsynced.add(file.path());
    }
  }

  private void sync(List<Path> paths) throws IOException, InterruptedException {
    List<Future<Path>> syncs = new ArrayList<>();
    for (Path path : paths) {
      syncs.add(
          syncers.submit(() -> {
            syncer.sync(path);
            return path;
          }));
    }
    try {
      for (Future<Path> sync : syncs) {
        unsynced.remove(sync.get());
        owed.remove(sync.get());
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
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
