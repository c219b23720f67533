package org.tidewater.server.keeper;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.disk.Sync;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.server.disk.DiskFailedException.Action;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.HeldFiles;

/**
 * The one log in which a keeper syncs every ledger's notes, on a thread of its own. Each new file
 * begins with the notes that are still needed, and the older go once the {@link Scribe} has synced.
 * One of those is kept for the next to be written over: a sync of a file that has grown must wait
 * for the file system's journal, which takes over twice as long.
 */
final class AheadLog implements Closeable {
  private static final String PREFIX = "ahead-";
  private static final String SPARE = "spare-ahead";

  private final Path folder;
  private final long fileBytes;
  private final Scribe scribe;
  private final HeldFiles held;
  private final Syncer syncer;
  private final Consumer<Throwable> onHalt;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("ahead").daemon().factory());
  private final Map<LedgerName, Deque<byte[]>> needed = new HashMap<>();
  private final List<RecordFile> files = new ArrayList<>();

  /** The file whose next sync has yet to begin, if there is one. */
  private final AtomicReference<@Nullable RecordFile> awaitingSync = new AtomicReference<>();

  private RecordFile file;
  private long roomBytes;
  private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> swept = synced;

  AheadLog(
      Path folder,
      long fileBytes,
      Scribe scribe,
      HeldFiles held,
      Syncer syncer,
      Consumer<Throwable> onHalt)
      throws IOException {
    this.folder = folder;
    this.fileBytes = fileBytes;
    this.scribe = scribe;
    this.held = held;
    this.syncer = syncer;
    this.onHalt = onHalt;
    Files.deleteIfExists(folder.resolve(SPARE));
    file = newFile(0);
    roomBytes = fileBytes;
    for (Path path : new TreeSet<>(Folders.filesIn(folder))) {
      if (path.getFileName().toString().startsWith(PREFIX)) {
        file = RecordFile.openSalted(path, saltOf(numberOf(path)));
        files.add(file);
        roomBytes = fileBytes - Files.size(path);
        recover(file);
      }
    }
    if (files.isEmpty()) {
      files.add(file);
    }
  }

  private RecordFile newFile(long number) {
    return new RecordFile(
        folder.resolve(PREFIX + HexFormat.of().toHexDigits(number)), saltOf(number));
  }

  private static long numberOf(Path path) {
    return HexFormat.fromHexDigitsToLong(path.getFileName().toString().substring(PREFIX.length()));
  }

  /** Never 0, which 0.5.0's files have. */
  private static int saltOf(long number) {
    return (int) number | Integer.MIN_VALUE;
  }

  private void recover(RecordFile from) {
    for (int number = 0; number < from.count(); number++) {
      try {
        ByteReader in = new ByteReader(from.read(number));
        neededBy(LedgerName.read(in)).add(in.readRaw(in.remaining()));
      } catch (IOException _) {
        // A run that needed this note ends before it, and is broken in any case.
      }
    }
  }

  Deque<byte[]> neededBy(LedgerName ledger) {
    return needed.computeIfAbsent(ledger, _ -> new ArrayDeque<>());
  }

  void add(LedgerName ledger, byte[] note, int stillNeeded) {
    if (roomBytes <= 0 && swept.isDone()) {
      beginFile();
    }
    Deque<byte[]> own = neededBy(ledger);
    own.add(note);
    while (own.size() > stillNeeded) {
      own.remove();
    }
    roomBytes -= RecordFile.HEAD_BYTES + note.length;
    write(ledger, note);
  }

  private void write(LedgerName ledger, byte[] note) {
    ByteWriter out = new ByteWriter();
    ledger.write(out);
    RecordFile target = file;
    target.add(out.writeRaw(note, 0, note.length).toArray());
    if (!target.equals(awaitingSync.getAndSet(target))) {
      synced = after(synced, () -> sync(target));
    }
  }

  /** It takes every note so far, so no answer waits for more than two syncs. */
  private void sync(RecordFile target) throws IOException {
    awaitingSync.compareAndSet(target, null);
    int count = target.unwritten();
    if (count > 0) {
      boolean isNew = target.isNew();
      if (isNew && Files.exists(folder.resolve(SPARE))) {
        Files.move(folder.resolve(SPARE), target.path(), StandardCopyOption.ATOMIC_MOVE);
      }
      target.write(count);
      held.hold(target.path());
      syncer.sync(target.path());
      held.checkAfterSync(target.path());
      if (isNew) {
        Sync.one(folder);
      }
    }
  }

  private void beginFile() {
    List<RecordFile> older = List.copyOf(files);
    file = newFile(numberOf(file.path()) + 1);
    files.clear();
    files.add(file);
    roomBytes = fileBytes;
    needed.forEach((ledger, notes) -> notes.forEach(note -> write(ledger, note)));
    swept =
        after(
            CompletableFuture.allOf(synced, scribe.fence(folder)),
            () -> {
              for (RecordFile done : older) {
                held.release(done.path(), () -> retire(done));
              }
            });
  }

  private void retire(RecordFile done) throws IOException {
    if (done.isSalted()) {
      Files.move(done.path(), folder.resolve(SPARE), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.delete(done.path());
    }
  }

  private CompletableFuture<Void> after(CompletableFuture<Void> earlier, Action action) {
    return earlier.thenRunAsync(
        () -> {
          try {
            action.run();
          } catch (IOException e) {
            onHalt.accept(e);
            throw new UncheckedIOException(e);
          }
        },
        writer);
  }

  /** It completes once every note so far is durable. */
  CompletableFuture<Void> synced() {
    return synced;
  }

  @Override
  public void close() throws IOException {
    try (writer) {
      synced.join();
    } catch (CompletionException e) {
      throw new IOException("could not write " + folder, e.getCause());
    }
  }
}
