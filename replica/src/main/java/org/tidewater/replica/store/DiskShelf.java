package org.tidewater.replica.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.tape.Behind;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.Page;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.port.Disk;

/**
 * One ledger's pages of history, in files of 1,024 pages. A page is written when it is sealed, and
 * synced only before a snapshot that names it: until then, replaying the log would write it again.
 * The files that the loop uses stay open until the next snapshot.
 */
public final class DiskShelf implements Shelf {
  /** Small pages make small files, so that rolling and deleting can be made common. */
  private static final int PAGE_BYTES_PER_PAGE_IN_A_FILE = 16;

  /** Every look-up reads the highest levels of an index, so they have fewer and larger files. */
  private static final int FIRST_LARGE_LEVEL = 4;

  private static final int FILES_IN_A_LARGE_ONE = 8;

  /** Of each series, at a start. */
  private static final int CHECKED_PAGES = 1_024;

  /** Less than any disk writes at once. */
  private static final byte[] BLANK = new byte[64];

  private final Disk disk;
  private final LedgerName ledger;
  private final int pageBytes;
  private final Map<Series, Integer> pagesPerFile = new EnumMap<>(Series.class);
  private final Map<Series, Integer> brands = new EnumMap<>(Series.class);

  /** No two pages share a page of the disk, or a torn write of one could damage a synced one. */
  private final int slotBytes;

  /** The loop's. It writes postings too, unless they are written {@link #behind}. */
  private final PageWriter writer;

  /** Whoever uses it waits first for all that is behind. */
  private final PageWriter postingsWriter;

  private final @Nullable Behind behind;

  /** How many blanks pad each unsynced page of postings that has any. It goes with their writer. */
  private final Map<Long, Long> unsyncedBlanks = new HashMap<>();

  /** For each tape, the file before which all have been deleted. Of the thread that discards. */
  private final Map<Series, Long> firstFiles = new EnumMap<>(Series.class);

  private final Queue<List<Extent>> holds = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Extent> lost = new AtomicReference<>();

  private volatile Supplier<Afar> readers =
      () ->
          (_, page) -> {
            throw new PageLostException(Series.POSTINGS, page);
          };

  public DiskShelf(Disk disk, LedgerConfig config) {
    this(disk, config, null);
  }

  DiskShelf(Disk disk, LedgerConfig config, @Nullable Behind behind) {
    this.disk = disk;
    this.behind = behind;
    this.writer = new PageWriter(disk);
    this.postingsWriter = behind == null ? writer : new PageWriter(disk);
    this.ledger = config.name();
    this.pageBytes = config.limits().pageBytes();
    this.slotBytes = Math.max(pageBytes, Disk.PAGE_BYTES);
    for (Series series : Series.values()) {
      int times = series.level() < FIRST_LARGE_LEVEL ? 1 : FILES_IN_A_LARGE_ONE;
      pagesPerFile.put(series, times * pageBytes / PAGE_BYTES_PER_PAGE_IN_A_FILE);
      brands.put(series, LogPage.checksum(US_ASCII.encode(tape(series))));
    }
  }

  /**
   * Release 0.1 packed small pages together. Each such file goes only once its successor is
   * durable, so a crash here is harmless.
   */
  void widenOldFiles() throws IOException {
    if (slotBytes == pageBytes) {
      return;
    }
    for (Series series : Series.values()) {
      for (long number : FileNames.numbers(disk, tape(series) + "-")) {
        String old = FileNames.numbered(tape(series) + "-", number);
        byte[] packed = disk.readWhole(old);
        try (Disk.File wide = disk.open(FileNames.numbered(prefix(series), number))) {
          for (int page = 0; page < packed.length / pageBytes; page++) {
            wide.write(offset(series, page), ByteBuffer.wrap(packed, page * pageBytes, pageBytes));
          }
          wide.sync();
        }
        disk.syncNames();
        disk.delete(old);
      }
    }
  }

  @Override
  public void write(Series series, long page, byte[] bytes) {
    try {
      keptOpen(series, page).write(offset(series, page), ByteBuffer.wrap(brand(series, bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      var _ = brand(series, bytes);
    }
    writerOf(series).noteUnsynced(series, page);
    long blanks = series == Series.POSTINGS ? blanksIn(bytes) : 0;
    if (blanks > 0) {
      unsyncedBlanks.put(page, blanks);
    }
  }

  private PageWriter writerOf(Series series) {
    if (series != Series.POSTINGS) {
      return writer;
    } else if (behind != null) {
      behind.await();
    }
    return postingsWriter;
  }

  @Override
  public @Nullable Behind behind() {
    return behind;
  }

  @Override
  public byte[] read(Series series, long page) {
    byte[] bytes = find(series, page);
    if (bytes == null) {
      lost.set(new Extent(series, page, page + 1));
      if (series != Series.POSTINGS) {
        MissedPage.note(disk, ledger, series, page);
      }
      throw new PageLostException(series, page);
    }
    return bytes;
  }

  @Override
  public byte[] readUnchecked(Series series, long page, int offset, int length) {
    try {
      return keptOpen(series, page).read(offset(series, page) + offset, length);
    } catch (IOException unreadable) {
      return new byte[length];
    }
  }

  private Disk.File keptOpen(Series series, long page) throws IOException {
    return writerOf(series)
        .keptOpen(series, page / pagesPerFile(series), () -> fileName(series, page));
  }

  /** Any that has been deleted keeps its room on the disk until then. */
  public void closeFiles() {
    writerOf(Series.POSTINGS).closeFiles();
    writer.closeFiles();
  }

  /**
   * Reads the pages that entries are likeliest to need: the newest, and the one that was last
   * missed. To read them all would make a start as long as history.
   *
   * @throws PageLostException if one is damaged
   */
  void checkLikelyPages(List<Extent> kept) throws IOException {
    Extent missed = MissedPage.last(disk, ledger);
    for (Extent extent : kept) {
      if (missed != null && missed.series() == extent.series() && extent.contains(missed.first())) {
        var _ = read(extent.series(), missed.first());
      }
      long first = Math.max(extent.first(), extent.end() - CHECKED_PAGES);
      for (long page = first; page < extent.end() && extent.series() != Series.POSTINGS; page++) {
        var _ = read(extent.series(), page);
      }
    }
  }

  public void readAfarBy(Supplier<Afar> ofTheStore) {
    readers = ofTheStore;
  }

  @Override
  public Afar afar() {
    return readers.get();
  }

  @Override
  public Runnable hold(List<Extent> pages) {
    holds.add(pages);
    return () -> holds.remove(pages);
  }

  /** A page, or null if the disk does not hold it whole. */
  public byte @Nullable [] find(Series series, long page) {
    try (Disk.File file = disk.open(fileName(series, page))) {
      return find(file, file.size(), series, page);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for a run of pages. One that is not whole is empty. */
  public List<byte[]> findAll(Extent run) {
    Series series = run.series();
    List<byte[]> pages = new ArrayList<>();
    for (long page = run.first(); page < run.end(); ) {
      try (Disk.File file = disk.open(fileName(series, page))) {
        long fileBytes = file.size();
        for (long end = Math.min(run.end(), endOfFile(series, page)); page < end; page++) {
          pages.add(Objects.requireNonNullElse(find(file, fileBytes, series, page), new byte[0]));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return pages;
  }

  private byte @Nullable [] find(Disk.File file, long fileBytes, Series series, long page)
      throws IOException {
    if (fileBytes < offset(series, page) + pageBytes) {
      return null;
    }
    try {
      byte[] bytes = brand(series, file.read(offset(series, page), pageBytes));
      if (isSound(page, bytes)) {
        return bytes;
      }
      return isSound(page, brand(series, bytes)) ? bytes : null; // As 0.2.0 stored it.
    } catch (IOException unreadable) {
      return null; // A drive mends a bad sector when it is written. If that fails, the host halts.
    }
  }

  /**
   * A page names neither its ledger nor its tape, so on disk its checksum is mixed with both, and
   * fails in any other file. Doing this twice undoes it.
   */
  private byte[] brand(Series series, byte[] page) {
    ByteBuffer bytes = ByteBuffer.wrap(page);
    int at = page.length - Integer.BYTES;
    return bytes.putInt(at, bytes.getInt(at) ^ requireNonNull(brands.get(series))).array();
  }

  /** Makes these pages durable, whoever wrote them. */
  public void syncNow(List<Extent> pages) {
    try {
      syncFiles(pages);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void syncFiles(List<Extent> pages) throws IOException {
    Set<String> names = new LinkedHashSet<>();
    for (Extent extent : pages) {
      for (long page = extent.first();
          page < extent.end();
          page = endOfFile(extent.series(), page)) {
        names.add(fileName(extent.series(), page));
      }
    }
    for (String name : names) {
      try (Disk.File file = disk.open(name)) {
        file.sync();
      }
    }
    if (!names.isEmpty()) {
      disk.syncNames();
    }
  }

  public int pageBytes() {
    return pageBytes;
  }

  /** The runs of these pages whose files are missing or too short. It reads none. */
  public List<Extent> lacking(List<Extent> pages) {
    List<Extent> runs = new ArrayList<>();
    try {
      Set<String> names = Set.copyOf(disk.list());
      for (Extent extent : pages) {
        for (long page = extent.first();
            page < extent.end();
            page = endOfFile(extent.series(), page)) {
          long end = Math.min(endOfFile(extent.series(), page), extent.end());
          String name = fileName(extent.series(), page);
          if (!names.contains(name)
              || sizeOf(name) < offset(extent.series(), end - 1) + pageBytes) {
            boolean joins =
                !runs.isEmpty()
                    && runs.getLast().series() == extent.series()
                    && runs.getLast().end() == page;
            runs.add(new Extent(extent.series(), joins ? runs.removeLast().first() : page, end));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return runs;
  }

  /** Those of some pages that come before the first at whose place the disk holds anything. */
  public Extent unwritten(Extent pages) {
    Series series = pages.series();
    try {
      for (long number : FileNames.numbers(disk, prefix(series))) {
        long page = Math.max(pages.first(), number * pagesPerFile(series));
        if (page < pages.end()
            && page / pagesPerFile(series) == number
            && sizeOf(fileName(series, page)) > offset(series, page)) {
          return new Extent(series, pages.first(), page);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pages;
  }

  /** Deletes every page. No books on this disk may name any. */
  public void clear() throws IOException {
    for (Series series : Series.values()) {
      for (long number : FileNames.numbers(disk, prefix(series))) {
        disk.delete(FileNames.numbered(prefix(series), number));
      }
    }
  }

  /** Those of some pages that lie before their two newest files. */
  public Extent olderFiles(Extent pages) {
    long end = endOfFile(pages.series(), pages.end()) - 2 * pagesPerFile(pages.series());
    return new Extent(pages.series(), pages.first(), Math.max(pages.first(), end));
  }

  private long sizeOf(String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      return file.size();
    }
  }

  public boolean isSound(long page, byte[] bytes) {
    return Page.isSound(page, bytes, pageBytes);
  }

  /** The page that a reader last missed, if any has since the last call. */
  public @Nullable Extent takeLost() {
    return lost.getAndSet(null);
  }

  public long unsyncedBytes() {
    return pageBytes
        * (writer.unsyncedPages() + (behind == null ? 0 : postingsWriter.unsyncedPages()));
  }

  /** What has been written since the last call, to be made durable on any thread. */
  public Unsynced takeUnsynced() {
    List<Extent> pages = new ArrayList<>();
    writerOf(Series.POSTINGS).moveUnsyncedTo(pages);
    writer.moveUnsyncedTo(pages);
    Unsynced taken = new Unsynced(pages, Map.copyOf(unsyncedBlanks));
    unsyncedBlanks.clear();
    return taken;
  }

  /** Pages that a crash could still lose. */
  public final class Unsynced {
    private final List<Extent> pages;
    private final Map<Long, Long> blanks;

    private Unsynced(List<Extent> pages, Map<Long, Long> blanks) {
      this.pages = pages;
      this.blanks = blanks;
    }

    /** Throws unless they are now durable, but for any that a snapshot has since let go. */
    public void syncAll() throws IOException {
      syncFiles(pages);
      for (Extent run : pages) {
        long firstKept = firstFiles.getOrDefault(run.series(), 0L) * pagesPerFile(run.series());
        readBack(run.series(), Math.max(run.first(), firstKept), run.end());
      }
    }

    /** Throws unless those of them that a snapshot names are now durable. */
    public void sync(List<Extent> named) throws IOException {
      syncFiles(pages);
      // A write-back that failed while its file was closed may be forgotten along with the cached
      // file. The sync then reports nothing, but a read comes from the disk.
      for (Extent run : pages) {
        for (Extent all : named) {
          if (all.series() == run.series()) {
            readBack(
                run.series(), Math.max(run.first(), all.first()), Math.min(run.end(), all.end()));
          }
        }
      }
    }

    private void readBack(Series series, long first, long end) throws IOException {
      for (long from = first; from < end; from = endOfFile(series, from)) {
        try (Disk.File file = disk.open(fileName(series, from))) {
          long fileBytes = file.size();
          for (long page = from; page < Math.min(end, endOfFile(series, from)); page++) {
            if (find(file, fileBytes, series, page) != null) {
              continue;
            }
            if (series != Series.POSTINGS || !wasWritten(file, fileBytes, page)) {
              throw new IOException("the disk lost a write to " + fileName(series, page));
            }
            // No entry reads a posting, so one that has only rotted can wait for a peer's.
            lost.compareAndSet(null, new Extent(series, page, page + 1));
          }
        }
      }
    }

    /** What never reached the disk lies past the file's end, or reads as more zeros than it had. */
    private boolean wasWritten(Disk.File file, long fileBytes, long page) throws IOException {
      return fileBytes >= offset(Series.POSTINGS, page) + pageBytes
          && blanksIn(file.read(offset(Series.POSTINGS, page), pageBytes))
              <= blanks.getOrDefault(page, 0L);
    }
  }

  private static long blanksIn(byte[] page) {
    int size = BLANK.length;
    long blanks = 0;
    for (int at = 0; at < page.length; at += size) {
      blanks += page[at] == 0 && Arrays.equals(page, at, at + size, BLANK, 0, size) ? 1 : 0;
    }
    return blanks;
  }

  /** Deletes the files that lie wholly before what a durable snapshot names. */
  void discardBefore(List<Extent> kept) throws IOException {
    for (Extent extent : kept) {
      long first =
          holds.stream()
                  .flatMap(List::stream)
                  .filter(held -> held.series() == extent.series())
                  .mapToLong(Extent::first)
                  .reduce(extent.first(), Math::min)
              / pagesPerFile(extent.series());
      if (first > firstFiles.getOrDefault(extent.series(), 0L)) {
        String prefix = prefix(extent.series());
        for (long number : FileNames.numbers(disk, prefix)) {
          if (number < first) {
            disk.delete(FileNames.numbered(prefix, number));
          }
        }
        firstFiles.put(extent.series(), first);
      }
    }
  }

  public long pagesPerFile(Series series) {
    return requireNonNull(pagesPerFile.get(series));
  }

  public long endOfFile(Series series, long page) {
    return page + pagesPerFile(series) - page % pagesPerFile(series);
  }

  private long offset(Series series, long page) {
    return page % pagesPerFile(series) * slotBytes;
  }

  private String fileName(Series series, long page) {
    return FileNames.numbered(prefix(series), page / pagesPerFile(series));
  }

  private String prefix(Series series) {
    return tape(series) + (slotBytes == pageBytes ? "-" : "+");
  }

  private String tape(Series series) {
    return series.name().toLowerCase(Locale.ROOT) + "-" + ledger;
  }
}
