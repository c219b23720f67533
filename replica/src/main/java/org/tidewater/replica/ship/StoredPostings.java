package org.tidewater.replica.ship;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.tidewater.ledger.tape.Chain;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.config.StoreConfig;
import org.tidewater.replica.port.Bucket;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.store.DiskShelf;

/**
 * Postings in the object store. An object is one file's pages, each sealed by itself and bound to
 * its place, so that a few can be read and no other bytes can pass for them. Any thread may use it.
 */
final class StoredPostings {
  /** A trail leads to a stretch of eight pages. A reader that goes straight on is given more. */
  private static final int FEWEST_AT_ONCE = 8;

  private static final int MOST_AT_ONCE = 128;

  /** What a probe is sealed as, since no page has this number. */
  private static final long PROBE = -1;

  private final Bucket bucket;
  private final Sealer sealer;
  private final long pagesPerObject;
  private final int sealedBytes;
  private final Consumer<String> warn;
  private final AtomicLong failures = new AtomicLong();
  private volatile boolean unreachable;

  /** For each object, a page for which it has given wrong bytes, until it gives the right ones. */
  private final Map<Long, Long> damaged = new ConcurrentSkipListMap<>();

  StoredPostings(StoreConfig config, DiskShelf shelf, Consumer<String> warn) {
    this.bucket = config.bucket();
    this.sealer = config.sealer();
    this.pagesPerObject = shelf.pagesPerFile(Series.POSTINGS);
    this.sealedBytes = sealer.seal(place(0, PROBE), new byte[shelf.pageBytes()]).length;
    this.warn = warn;
  }

  /** Puts these pages, which end a file, and returns whether they then read back. */
  boolean ship(long tag, Extent pages, Shelf shelf) {
    ByteBuffer object = ByteBuffer.allocate(Math.toIntExact(pagesPerObject * sealedBytes));
    LongFunction<byte[]> own = Chain.on(shelf, Series.POSTINGS);
    for (long page = pages.first(); page < pages.end(); page++) {
      object.put(offsetOf(page), sealer.seal(place(tag, page), own.apply(page)));
    }
    try {
      bucket.put(nameOf(tag, pages.first()), object.array());
    } catch (IOException e) {
      return fail(e);
    }
    for (long page = pages.first(); page < pages.end(); ) {
      int sound = fetch(tag, page, MOST_AT_ONCE).size();
      if (sound == 0) {
        return false;
      }
      page += sound;
    }
    return true;
  }

  /** Returns whether a few bytes can be put and read back. */
  boolean probe(long tag) {
    String name = "probe-" + HexFormat.of().toHexDigits(tag);
    byte[] sealed = sealer.seal(place(tag, PROBE), new byte[0]);
    try {
      bucket.put(name, sealed);
      if (!Arrays.equals(bucket.get(name, 0, sealed.length), sealed)) {
        throw new IOException("it did not give back " + name);
      }
      unreachable = false;
      return true;
    } catch (IOException e) {
      return fail(e);
    }
  }

  /** Up to so many pages of one object, as far as they are sound. */
  List<byte[]> fetch(long tag, long first, int most) {
    int count = (int) Math.min(most, pagesPerObject - first % pagesPerObject);
    byte[] bytes;
    try {
      bytes = bucket.get(nameOf(tag, first), offsetOf(first), count * sealedBytes);
      unreachable = false;
    } catch (IOException e) {
      var _ = fail(e);
      return List.of();
    }
    List<byte[]> pages =
        IntStream.range(0, Math.min(count, bytes.length / sealedBytes))
            .mapToObj(i ->
                sealer.open(
                    place(tag, first + i),
                    Arrays.copyOfRange(bytes, i * sealedBytes, (i + 1) * sealedBytes)))
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .toList();
    if (pages.isEmpty()) {
      failures.incrementAndGet();
      if (damaged.put(first / pagesPerObject, first) == null) {
        warn.accept("lacks " + nameOf(tag, first) + ", or gives wrong bytes for it");
      }
    } else {
      damaged.remove(first / pagesPerObject, first);
    }
    return pages;
  }

  private boolean fail(IOException cause) {
    if (cause instanceof InterruptedIOException) {
      return false; // The reader has given up, which says nothing of the store.
    }
    failures.incrementAndGet();
    if (!unreachable) {
      warn.accept("cannot be used: " + cause.getMessage());
    }
    unreachable = true;
    return false;
  }

  Shelf.Afar reader() {
    return new Shelf.Afar() {
      private long first;
      private List<byte[]> pages = List.of();

      @Override
      public byte[] read(long tag, long page) {
        if (page < first || page >= first + pages.size()) {
          int ahead = page == first + pages.size() ? 2 * pages.size() : 0;
          pages = fetch(tag, page, Math.clamp(ahead, FEWEST_AT_ONCE, MOST_AT_ONCE));
          first = page;
        }
        if (pages.isEmpty()) {
          throw new PageLostException(Series.POSTINGS, page);
        }
        return pages.get((int) (page - first));
      }
    };
  }

  boolean isUnreachable() {
    return unreachable;
  }

  OptionalLong damaged() {
    return damaged.values().stream().mapToLong(Long::longValue).findFirst();
  }

  void forgetDamageOutside(Extent shipped) {
    damaged.values().removeIf(page -> !shipped.contains(page));
  }

  long failures() {
    return failures.get();
  }

  private String nameOf(long tag, long page) {
    return String.format(Locale.ROOT, "postings-%012d-%016x", page / pagesPerObject, tag);
  }

  private int offsetOf(long page) {
    return Math.toIntExact(page % pagesPerObject * sealedBytes);
  }

  private static byte[] place(long tag, long page) {
    return new ByteWriter(2 * Long.BYTES).writeLong(tag).writeLong(page).toArray();
  }
}
