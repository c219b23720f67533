package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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
  private static final String PREFIX = "wal-";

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

  private long earlierBytes;
  private Disk.@Nullable File file;
  private long number;
  private long salt;
  private long length;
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
    Segment.beginBatch(batch);
  }

  /**
   * Passes on every good batch, oldest first, with {@link #segment} naming its segment. Nothing is
   * ever added to these files, so {@link #roll} must follow.
   */
  void recover(Consumer<ByteReader> batches) throws IOException {
    boolean first = true;
    for (long found : FileNames.numbers(disk, PREFIX)) {
      boolean adjacent = found == number + 1;
      if (!first) {
        retireCurrent();
      }
      number = found;
      Segment.Scan scan = Segment.scan(readDurably(name(found)), batches);
      if (scan == null || scan.holed()) {
        warnDamaged(found);
      } else if (!first && (!adjacent || scan.previousLength() != length)) {
        warnDamaged(found - 1);
      }
      length = scan == null ? 0 : scan.length();
      first = false;
    }
  }

  private byte[] readDurably(String name) throws IOException {
    try (Disk.File old = disk.open(name)) {
      // After a mere process crash the last batch can be readable yet not durable.
      old.sync();
      return old.read(0, Math.toIntExact(old.size()));
    }
  }

  private void warnDamaged(long segment) {
    observer.warn(name(segment) + " is damaged or missing; what it held must come from peers");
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
    if (batch.size() == Segment.BATCH_HEADER_BYTES) {
      return 0;
    }
    Disk.File current = Objects.requireNonNull(file);
    long startMillis = clock.monotonicMillis();
    current.write(length, Segment.seal(batch, salt, length));
    syncOrDisown(current);
    long tookMillis = clock.monotonicMillis() - startMillis;
    health.synced(startMillis, tookMillis);
    syncs++;
    writtenBytes += batch.size();
    length += batch.size();
    Segment.beginBatch(batch);
    if (length >= segmentBytes / 2) {
      spares.prepare();
    }
    return tookMillis;
  }

  /**
   * Linux reports a failed write-back once, and then serves the lost bytes from its cache as if
   * they were durable. So that a restart does not count on this batch, its header is spoiled there.
   */
  private void syncOrDisown(Disk.File current) throws IOException {
    try {
      current.sync();
    } catch (IOException failure) {
      try {
        current.write(length, ByteBuffer.allocate(Segment.BATCH_HEADER_BYTES));
      } catch (IOException again) {
        failure.addSuppressed(again);
      }
      throw failure;
    }
  }

  /** A full segment goes on growing until a spare is ready. */
  boolean shouldRoll() {
    return length >= segmentBytes && spares.count() > 0;
  }

  /** Begins a segment with the batch so far. It gets its name only once both are durable. */
  void roll() throws IOException {
    close();
    if (number > 0) {
      retireCurrent();
    }
    String spare = spares.take();
    salt = salts.nextLong();
    ByteBuffer header = Segment.header(salt, length);
    length = header.remaining();
    try (Disk.File next = disk.open(spare)) {
      next.write(0, header);
      next.write(length, Segment.seal(batch, salt, length));
      next.sync();
    }
    length += batch.size();
    Segment.beginBatch(batch);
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
    boolean keep = earlierBytes + (spares.count() - 2L) * segmentBytes <= budgetBytes;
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
