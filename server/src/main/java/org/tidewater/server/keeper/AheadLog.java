package org.tidewater.server.keeper;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.server.disk.DiskFailedException.Action;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.HeldFiles;

/**
 * The one log in which a keeper syncs every ledger's notes, on a thread of its own. Each new file
 * begins with the notes that are still needed, and the older go once the {@link Scribe} has synced.
 */
final class AheadLog implements Closeable {
  private static final String PREFIX = "ahead-";
  private static final long FILE_BYTES = 8 << 20;

  private final Path folder;
  private final Scribe scribe;
  private final HeldFiles held;
  private final Syncer syncer;
  private final Consumer<Throwable> onHalt;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("ahead").daemon().factory());
  private final Map<LedgerName, Deque<byte[]>> needed = new HashMap<>();
  private final List<Path> files = new ArrayList<>();

  /** The file whose next sync has yet to begin, if there is one. */
  private final AtomicReference<@Nullable RecordFile> awaitingSync = new AtomicReference<>();

  private RecordFile file;
  private long roomBytes = FILE_BYTES;
  private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> swept = synced;

  AheadLog(Path folder, Scribe scribe, HeldFiles held, Syncer syncer, Consumer<Throwable> onHalt)
      throws IOException {
    this.folder = folder;
    this.scribe = scribe;
    this.held = held;
    this.syncer = syncer;
    this.onHalt = onHalt;
    file = new RecordFile(pathOf(0));
    for (Path path : new TreeSet<>(Folders.filesIn(folder))) {
      if (path.getFileName().toString().startsWith(PREFIX)) {
        file = RecordFile.open(path);
        files.add(path);
        roomBytes = FILE_BYTES - Files.size(path);
        recover(file);
      }
    }
    if (files.isEmpty()) {
      files.add(file.path());
    }
  }

  private Path pathOf(long number) {
    return folder.resolve(PREFIX + HexFormat.of().toHexDigits(number));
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
      held.check(target.path());
      target.write(count);
      held.hold(target.path());
      syncer.sync(target.path());
      if (isNew) {
        syncer.sync(folder);
      }
    }
  }

  private void beginFile() {
    List<Path> older = List.copyOf(files);
    String last = file.path().getFileName().toString().substring(PREFIX.length());
    file = new RecordFile(pathOf(HexFormat.fromHexDigitsToLong(last) + 1));
    files.clear();
    files.add(file.path());
    roomBytes = FILE_BYTES;
    needed.forEach((ledger, notes) -> notes.forEach(note -> write(ledger, note)));
    swept =
        after(
            CompletableFuture.allOf(synced, scribe.fence(folder)),
            () -> {
              for (Path path : older) {
                held.release(path, () -> Files.delete(path));
              }
            });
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
