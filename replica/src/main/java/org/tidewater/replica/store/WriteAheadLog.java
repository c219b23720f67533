package org.tidewater.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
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

  private static final String SCRATCH = "unfinished-segment";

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

  /** The segment that the manifest names. */
  private long named;

  private long length;
  private long firstLength;
  private long writtenBytes;

  WriteAheadLog(Ports ports, BackgroundDiskWork diskWork, Syncs syncs, int segmentBytes) {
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
   * ever added to these files, so {@link #begin} must follow.
   *
   * @param newest the segment that the manifest names; a crash may have left a later one
   * @return whether it found damage, so that a batch which was synced may be missing
   */
  boolean recover(long newest, Consumer<ByteReader> batches) throws IOException {
    Set<Long> saltsFound = new HashSet<>();
    boolean first = true;
    boolean damaged = false;
    Segment.Scan scan = null;
    for (long next : FileNames.numbers(disk, PREFIX)) {
      boolean adjacent = next == number + 1;
      if (!first) {
        retireCurrent();
      }
      number = next;
      scan = Segment.scan(disk.readWhole(name(next)), saltsFound, batches);
      boolean bad = scan == null || scan.holed();
      if (bad || (scan != null && !first && (!adjacent || scan.previousLength() != length))) {
        damaged = true;
        warnOf(bad ? next : next - 1);
      }
      if (scan == null || !scan.reusable()) {
        unfit.add(next);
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
    if (number < newest) {
      damaged = true;
      warnOf(newest);
    }
    return damaged;
  }

  private void warnOf(long segment) {
    observer.warn(name(segment) + " is damaged or missing; what it held must come from peers");
  }

  /** Makes the batch the first of a new segment. Until then the disk is as it was found. */
  void begin(long namedSegment) throws IOException {
    named = namedSegment;
    if (number > 0) {
      saveAgain(name(number));
    }
    spares.begin();
    roll(false);
  }

  /**
   * The newest segment's last batch may never have been synced. If a sync of it has failed, Linux
   * serves it from its cache and no later sync saves it, so only writing it again makes it durable.
   */
  private void saveAgain(String segment) throws IOException {
    byte[] bytes = disk.readWhole(segment);
    disk.delete(SCRATCH);
    try (Disk.File copy = disk.open(SCRATCH)) {
      // In pages, for the day when it is a spare.
      for (int at = 0; at < bytes.length; at += Disk.PAGE_BYTES) {
        copy.write(at, ByteBuffer.wrap(bytes, at, Math.min(Disk.PAGE_BYTES, bytes.length - at)));
      }
      copy.sync();
    }
    disk.rename(SCRATCH, segment);
  }

  /** Where records for the next {@link #sync} go. */
  ByteWriter batch() {
    return syncs.batch();
  }

  /** The batch will be in this segment, or the next. */
  long segment() {
    return Math.max(number, 1);
  }

  long nextSegment() {
    return number + 1;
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
   * A full segment goes on growing until a spare is ready. Naming the next takes two more syncs, so
   * it also waits a while for a slow disk to recover.
   */
  boolean shouldRoll() {
    return length >= (syncs.health().isQuick() ? segmentBytes : 2L * segmentBytes)
        && length > firstLength
        && spares.count() > 0;
  }

  boolean isUntimed() {
    return syncs.isIdle() && batch().size() == 0 && syncs.health().isUntimed();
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
    long from = named;
    long to = number;
    named = number;
    syncs.begin(
        batch -> {
          writer.begin(spare, name, salt, previousLength, batch);
          Manifest.advance(disk, from, to);
        },
        mayOverlap);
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
