package org.tidewater.server.keeper;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future.State;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.tidewater.api.disk.Sync;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Vault;
import org.tidewater.server.disk.Folders;
import org.tidewater.server.disk.HeldFiles;
import org.tidewater.server.disk.PrivateFiles;

/**
 * A keeper's files, in a folder for each ledger. Its loop changes them only in memory, and a {@link
 * Scribe} follows on the disk.
 */
final class DiskVault implements Vault, Closeable {
  private static final String SUFFIX = ".records";
  private static final long LEAST_AHEAD_BYTES = 8 << 20;
  private static final long AHEAD_BYTES_A_LEDGER = 384 << 10;
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]{1,60}");

  private final Path folder;
  private final Map<LedgerName, Map<String, RecordFile>> ledgers = new HashMap<>();
  private final Scribe scribe;
  private final AheadLog ahead;
  private final Executor loop;
  private final Map<LedgerName, CompletableFuture<Void>> fences = new HashMap<>();

  /**
   * @param mostUnwrittenBytes past this it is full
   * @param onHalt told if the disk fails, or a file goes
   */
  DiskVault(
      Path folder,
      Set<LedgerName> kept,
      long mostUnwrittenBytes,
      Executor loop,
      Consumer<Throwable> onHalt)
      throws IOException {
    this.folder = folder;
    this.loop = loop;
    HeldFiles held = new HeldFiles();
    for (LedgerName ledger : kept) {
      Map<String, RecordFile> files = new HashMap<>();
      for (Path file : Folders.filesIn(PrivateFiles.createDirectories(folderOf(ledger)))) {
        String name = file.getFileName().toString();
        if (name.endsWith(SUFFIX)) {
          files.put(name.substring(0, name.length() - SUFFIX.length()), RecordFile.open(file));
          held.hold(file);
        }
      }
      ledgers.put(ledger, files);
    }
    // A process that was killed left its last writes in the cache, and deletions will rely on them.
    Sync.tree(folder);
    scribe = new Scribe(folder, held, mostUnwrittenBytes, Sync::one, onHalt);
    ahead =
        new AheadLog(
            folder,
            aheadBytes(kept.size(), mostUnwrittenBytes),
            scribe,
            held,
            DiskVault::syncData,
            onHalt);
  }

  /** Each new file costs a sync for every ledger, and a start reads two into the heap. */
  private static long aheadBytes(int ledgers, long mostUnwrittenBytes) {
    return Math.max(
        LEAST_AHEAD_BYTES, Math.min(ledgers * AHEAD_BYTES_A_LEDGER, mostUnwrittenBytes / 4));
  }

  /** It leaves out the file's times. */
  private static void syncData(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(false);
    }
  }

  @Override
  public List<String> files(LedgerName ledger) {
    return List.copyOf(filesOf(ledger).keySet());
  }

  @Override
  public int count(LedgerName ledger, String file) {
    RecordFile found = filesOf(ledger).get(file);
    return found == null ? 0 : found.count();
  }

  @Override
  public byte[] read(LedgerName ledger, String file, int record) throws IOException {
    RecordFile found = filesOf(ledger).get(file);
    if (found == null) {
      throw new IOException(folderOf(ledger) + " has no file " + file + SUFFIX);
    }
    return found.read(record);
  }

  @Override
  public void append(LedgerName ledger, String file, byte[] record) {
    RecordFile target = filesOf(ledger).computeIfAbsent(file, _ -> create(ledger, file));
    target.add(record);
    scribe.write(target, record.length);
  }

  private RecordFile create(LedgerName ledger, String file) {
    if (!NAME.matcher(file).matches()) {
      throw new IllegalArgumentException("not the name of a keeper's file");
    }
    return new RecordFile(folderOf(ledger).resolve(file + SUFFIX));
  }

  @Override
  public void fence(LedgerName ledger) {
    fences.put(ledger, scribe.fence(folderOf(ledger)));
  }

  @Override
  public boolean isFencing(LedgerName ledger) {
    fences.computeIfPresent(ledger, (_, fence) -> fence.state() == State.SUCCESS ? null : fence);
    return fences.containsKey(ledger);
  }

  @Override
  public void note(LedgerName ledger, byte[] record, int needed) {
    ahead.add(ledger, record, needed);
  }

  @Override
  public List<byte[]> notes(LedgerName ledger) {
    return List.copyOf(ahead.neededBy(ledger));
  }

  @Override
  public void whenDurable(List<LedgerName> asking, Runnable done) {
    CompletableFuture<Void> all = ahead.synced();
    for (LedgerName ledger : asking) {
      all = isFencing(ledger) ? CompletableFuture.allOf(all, fences.get(ledger)) : all;
    }
    var _ = all.thenRunAsync(done, loop);
  }

  @Override
  public void delete(LedgerName ledger, String file) {
    RecordFile gone = filesOf(ledger).remove(file);
    if (gone != null) {
      scribe.delete(gone);
    }
  }

  @Override
  public boolean isFull() {
    return scribe.isFull();
  }

  /** Returns once everything is durable. Nothing may be appended meanwhile. */
  @Override
  public void close() throws IOException {
    try (ahead) {
      scribe.close();
    }
  }

  private Map<String, RecordFile> filesOf(LedgerName ledger) {
    return requireNonNull(ledgers.get(ledger), ledger::value);
  }

  private Path folderOf(LedgerName ledger) {
    return folder.resolve(ledger.value());
  }
}
