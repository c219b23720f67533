package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;

/** A series of segments, to which each turn adds at most one batch with one sync. */
final class WriteAheadLog implements Closeable {
  static final String PREFIX = "wal-";

  private final Disk disk;
  private final Clock clock;
  private final DiskHealth health;
  private final Observer observer;
  private final RandomGenerator salts;
  private final int segmentBytes;
  private final Spares spares;
  private final ByteWriter batch = new ByteWriter();

  /** The size of each segment but the current one, by number. */
  private final NavigableMap<Long, Long> earlier = new TreeMap<>();

  /** Earlier segments that hold a page which a later use would take for damage. */
  private final Set<Long> unfit = new HashSet<>();

  private byte[] pages = new byte[0];
  private long earlierBytes;
  private Disk.@Nullable File file;
  private long number;
  private long salt;
  private long length;
  private long firstLength;
  private long syncs;
  private long writtenBytes;

  WriteAheadLog(Ports ports, Chores chores, int segmentBytes) throws IOException {
    this.disk = ports.disk();
    this.clock = ports.clock();
    this.health = new DiskHealth(clock);
    this.observer = ports.observer();
    this.salts = ports.randomness().stream("wal");
    this.segmentBytes = segmentBytes;
    this.spares = new Spares(disk, chores, segmentBytes);
  }

  /**
   * Passes on every good batch, oldest first, with {@link #segment} naming its segment. Nothing is
   * ever added to these files, so {@link #roll} must follow.
   *
   * @return whether it found damage, so that a batch which was synced may be missing
   */
  boolean recover(Consumer<ByteReader> batches) throws IOException {
    boolean first = true;
    boolean damaged = false;
    Segment.Scan scan = null;
    for (long found : FileNames.numbers(disk, PREFIX)) {
      boolean adjacent = found == number + 1;
      if (!first) {
        retireCurrent();
      }
      number = found;
      scan = Segment.scan(disk.readWhole(name(found)), batches);
      boolean bad = scan == null || scan.holed();
      if (bad || (scan != null && !first && (!adjacent || scan.previousLength() != length))) {
        damaged = true;
        observer.warn(
            name(bad ? found : found - 1)
                + " is damaged or missing; what it held must come from peers");
      }
      if (scan == null || !scan.reusable()) {
        unfit.add(found);
      }
      length = scan == null ? 0 : scan.length();
      first = false;
    }
    if (scan != null && scan.badTail()) {
      damaged = true;
      observer.warn(
          name(number)
              + " ends in a bad batch: either a write was torn, or an acknowledged one is damaged"
              + " and must come from peers");
    }
    return damaged;
  }

  /** Where records for the next {@link #sync} go. */
  ByteWriter batch() {
    return batch;
  }

  /** The number of the segment that the batch will be in. */
  long segment() {
    return number;
  }

  /** Returns how many milliseconds it took, which is none for an empty batch. */
  long sync() throws IOException {
    if (batch.size() == 0) {
      return 0;
    }
    Disk.File current = Objects.requireNonNull(file);
    long startMillis = clock.monotonicMillis();
    int bytes = writeBatch(current);
    syncOrDisown(current);
    long tookMillis = clock.monotonicMillis() - startMillis;
    health.synced(startMillis, tookMillis);
    syncs++;
    writtenBytes += bytes;
    length += bytes;
    if (length >= segmentBytes / 2) {
      spares.prepare();
    }
    return tookMillis;
  }

  /** Returns how many bytes that took. */
  private int writeBatch(Disk.File segment) throws IOException {
    int bytes = LogPage.countFor(batch.size()) * Disk.PAGE_BYTES;
    if (pages.length < bytes) {
      pages = new byte[bytes];
    }
    segment.write(length, Segment.seal(batch, salt, length, pages));
    batch.clear();
    return bytes;
  }

  /**
   * Linux reports a failed write-back once, and then serves the lost bytes from its cache as if
   * they were durable. So that a restart does not count on this batch, its first page is blanked.
   */
  private void syncOrDisown(Disk.File current) throws IOException {
    try {
      current.sync();
    } catch (IOException failure) {
      try {
        current.write(length, ByteBuffer.wrap(LogPage.blanks(1)));
      } catch (IOException again) {
        failure.addSuppressed(again);
      }
      throw failure;
    }
  }

  /**
   * A full segment goes on growing until a spare is ready. A roll is a second sync in its turn, so
   * it also waits a while for a slow disk to recover.
   */
  boolean shouldRoll() {
    return length >= (health.isQuick() ? segmentBytes : 2L * segmentBytes)
        && length > firstLength
        && spares.count() > 0;
  }

  /** Begins a segment with the batch so far. It gets its name only once both are durable. */
  void roll() throws IOException {
    close();
    if (number > 0) {
      retireCurrent();
    }
    String spare = spares.take();
    salt = salts.nextLong();
    try (Disk.File next = disk.open(spare)) {
      next.write(0, Segment.header(salt, length, next.size()));
      length = Disk.PAGE_BYTES;
      firstLength = length + writeBatch(next);
      next.sync();
    }
    length = firstLength;
    disk.rename(spare, name(++number));
    file = disk.open(name(number));
  }

  private void retireCurrent() {
    long size = Math.max(length, segmentBytes);
    earlier.put(number, size);
    earlierBytes += size;
  }

  long oldestSegment() {
    return earlier.isEmpty() ? number : earlier.firstKey();
  }

  /** The size of the segments before the current one. */
  long earlierBytes() {
    return earlierBytes;
  }

  /**
   * Gives up the oldest segment, as a spare if the log is likely to grow into it again. Does
   * nothing while the last one is still going.
   */
  void releaseOldest(long budgetBytes) {
    if (spares.isRetiring()) {
      return;
    }
    Map.Entry<Long, Long> oldest = earlier.pollFirstEntry();
    earlierBytes -= oldest.getValue();
    boolean keep =
        !unfit.remove(oldest.getKey())
            && earlierBytes + (spares.count() - 2L) * segmentBytes <= budgetBytes;
    spares.retire(name(oldest.getKey()), keep);
  }

  DiskHealth health() {
    return health;
  }

  long syncs() {
    return syncs;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  private static String name(long number) {
    return FileNames.numbered(PREFIX, number);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  static boolean isOn(Disk disk) throws IOException {
    return !FileNames.numbers(disk, PREFIX).isEmpty();
  }
}
