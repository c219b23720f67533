package org.tidewater.harness.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.GZIPOutputStream;
import org.tidewater.api.json.Json;
import org.tidewater.harness.history.HistoryEntry.Site;
import org.tidewater.harness.history.HistoryEntry.Start;

/** Writes a history. Any thread may call it, and none waits for the disk. */
public final class Recorder implements Closeable {
  private static final int MAX_UNWRITTEN = 200_000;

  private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long originNanos = System.nanoTime();
  private final BlockingQueue<Optional<HistoryEntry>> unwritten = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> written;
  private volatile boolean overflowed;

  public Recorder(Path file, long seed, int replicas, List<Site> ledgers) throws IOException {
    Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8));
    unwritten.add(Optional.of(new Start(History.VERSION, seed, replicas, ledgers)));
    written =
        CompletableFuture.runAsync(
            () -> writeAll(out), task -> Thread.ofPlatform().daemon().name("recorder").start(task));
  }

  /** Microseconds since the epoch. It never goes back. */
  public long now() {
    return originMicros + (System.nanoTime() - originNanos) / 1_000;
  }

  public void add(HistoryEntry entry) {
    if (unwritten.size() < MAX_UNWRITTEN) {
      unwritten.add(Optional.of(entry));
    } else {
      overflowed = true;
    }
  }

  /** Fails if any entry was lost, since a history with holes proves nothing. */
  @Override
  public void close() throws IOException {
    unwritten.add(Optional.empty());
    written.join();
    if (overflowed) {
      throw new IOException("the history could not be written as fast as it was made");
    }
  }

  private void writeAll(Writer file) {
    try (file) {
      for (Optional<HistoryEntry> next = unwritten.take();
          next.isPresent();
          next = unwritten.take()) {
        file.append(Json.MAPPER.writeValueAsString(next.get())).append('\n');
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
