package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;

/** A series of segments, to which batches are added one at a time, each with one sync. */
final class WriteAheadLog implements Closeable {
  static final String PREFIX = "wal-";

  private final Disk disk;
  private final Observer observer;
  private final RandomGenerator salts;
  private final int segmentBytes;
  private final SpareSegments spares;
  private final Syncs syncs;
  private final SegmentWriter writer;

  /** The size of each segment but the current one, by number. */
  private final NavigableMap<Long, Long> earlier = new TreeMap<>();

  /** Earlier segments that hold a page which a later use would take for damage. */
  private final Set<Long> unfit = new HashSet<>();

  private long earlierBytes;
  private long number;
  private long length;
  private long firstLength;
  private long writtenBytes;

  WriteAheadLog(Ports ports, BackgroundDiskWork diskWork, Syncs syncs, int segmentBytes)
      throws IOException {
    this.disk = ports.disk();
    this.syncs = syncs;
    this.writer = new SegmentWriter(disk);
    this.observer = ports.observer();
    this.salts = ports.randomness().stream("wal");
    this.segmentBytes = segmentBytes;
    this.spares = new SpareSegments(disk, diskWork, syncs, segmentBytes);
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
    return syncs.batch();
  }

  /** The batch will be in this segment, or the next. */
  long segment() {
    return number;
  }

  void afterSync(Runnable next) {
    syncs.afterSync(next);
  }

  /** Begins to make the batch durable. */
  void sync() throws IOException {
    long offset = length;
    count(offset);
    syncs.begin(batch -> writer.add(offset, batch), true);
    if (length >= segmentBytes / 2) {
      spares.prepare(length - offset);
    }
  }

  /**
   * A full segment goes on growing until a spare is ready. Naming the next takes a second sync, so
   * it also waits a while for a slow disk to recover.
   */
  boolean shouldRoll() {
    return length >= (syncs.health().isQuick() ? segmentBytes : 2L * segmentBytes)
        && length > firstLength
        && spares.count() > 0;
  }

  /** Like {@link #sync}, but the batch begins a new segment. */
  void roll(boolean mayOverlap) throws IOException {
    if (number > 0) {
      retireCurrent();
    }
    String spare = spares.take();
    String name = name(++number);
    long salt = salts.nextLong();
    long previousLength = length;
    count(Disk.PAGE_BYTES);
    firstLength = length;
    syncs.begin(batch -> writer.begin(spare, name, salt, previousLength, batch), mayOverlap);
  }

  private void count(long offset) {
    int bytes = SegmentWriter.bytesFor(batch());
    writtenBytes += bytes;
    length = offset + bytes;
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
    return syncs.health();
  }

  long writtenBytes() {
    return writtenBytes;
  }

  private static String name(long number) {
    return FileNames.numbered(PREFIX, number);
  }

  @Override
  public void close() throws IOException {
    syncs.awaitWrite();
    writer.close();
  }

  static boolean isOn(Disk disk) throws IOException {
    return !FileNames.numbers(disk, PREFIX).isEmpty();
  }
}
