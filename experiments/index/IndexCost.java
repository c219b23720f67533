import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.rocksdb.*;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.index.*;
import org.tidewater.ledger.tape.*;
import org.tidewater.protocol.wire.*;
import org.tidewater.replica.store.DiskShelf;
import org.tidewater.server.disk.DataDirectory;
import org.tidewater.simulator.layout.*;

/**
 * What a new key costs in three stores, each with 64 MiB of cache or -DcacheMib: one look-up that misses, and one
 * insertion. It reports at 3 million keys, at each tenfold of that, and at the end.
 * Usage: java -cp tidewater-rigs.jar:rocksdbjni.jar:h2.jar IndexCost.java own|rocksdb|mvstore KEYS FOLDER
 */
public class IndexCost {
  private static final int CACHE_BYTES = Integer.getInteger("cacheMib", 64) << 20;
  private static final int SAMPLE = 500_000;

  interface Store {
    void add(long key, long page) throws Exception;

    boolean has(long key) throws Exception;

    default void tidy() throws IOException {}

    void reopen() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    Path folder = Files.createDirectories(Path.of(arguments[2]));
    long keys = Long.parseLong(arguments[1]);
    Store store =
        switch (arguments[0]) {
          case "own" -> new Own(folder);
          case "rocksdb" -> new Rocks(folder);
          default -> new Mv(folder);
        };
    long added = 0;
    for (long stage = 3_000_000; added < keys; stage *= 10) {
      long end = Math.min(stage, keys);
      long cpu = cpuNanos();
      long written = writtenBytes();
      long count = end - added;
      for (; added < end; added++) {
        store.add(key(added), added / 300);
        if (added % 2_000_000 == 0) {
          store.tidy();
        }
      }
      double addNanos = (cpuNanos() - cpu) / (double) count;
      double writtenEach = (writtenBytes() - written) / (double) count;
      store.tidy();
      long began = System.nanoTime();
      store.reopen();
      long reopenMillis = (System.nanoTime() - began) / 1_000_000;
      var _ = lookUp(store, -2L * SAMPLE, 1, SAMPLE, false);
      double missNanos = lookUp(store, -SAMPLE, 1, SAMPLE, false);
      double hitNanos = lookUp(store, 0, added / 20_000, 20_000, true);
      System.out.printf(
          "%s %,d keys: CPU ns to add %.0f, miss %.0f, hit %.0f; bytes a key written %.0f, on disk %.1f; reopen %d ms; resident %d MB%n",
          arguments[0], added, addNanos, missNanos, hitNanos, writtenEach,
          sizeOf(folder) / (double) added, reopenMillis, figure("status", "RssAnon:") >> 10);
    }
    System.exit(0);
  }

  private static double lookUp(Store store, long first, long step, int count, boolean present)
      throws Exception {
    long cpu = cpuNanos();
    int wrong = 0;
    for (int i = 0; i < count; i++) {
      wrong += store.has(key(first + i * step)) == present ? 0 : 1;
    }
    // The index keeps 47 bits of a key, and leaves the rest to the tape.
    if (wrong > (present ? 0 : count / 10_000)) {
      throw new AssertionError(wrong + " wrong answers");
    }
    return (cpuNanos() - cpu) / (double) count;
  }

  private static long key(long number) {
    return new SplittableRandom(number).nextLong();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long writtenBytes() throws IOException {
    return figure("io", "wchar:");
  }

  private static long figure(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.split("\\s+")[1]))
        .sum();
  }

  private static long sizeOf(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  static final class Own implements Store {
    private final Path folder;
    private final DiskShelf shelf;
    private PageIndex index;

    Own(Path folder) {
      this.folder = folder;
      Layout layout = Layout.of(new TopologyBuilder());
      LedgerConfig config = layout.with(org.tidewater.ledger.config.Limits.DEFAULT).config(layout.topology().names().getFirst());
      shelf = new DiskShelf(DataDirectory.diskAt(folder), config);
      index = empty();
    }

    private PageIndex empty() {
      return new PageIndex(Series.OUTCOMES, shelf, 16 << 10, new Filters(() -> CACHE_BYTES), () -> 1);
    }

    public void add(long key, long page) {
      index.add(key, page);
    }

    public boolean has(long key) {
      return index.find(key, page -> page) != null;
    }

    /** As a snapshot does. */
    public void tidy() throws IOException {
      shelf.takeUnsynced().sync(index.extents());
      shelf.closeFiles();
      for (Extent kept : index.extents()) {
        long pagesPerFile = kept.series().level() < 4 ? 1_024 : 8_192;
        try (var files = Files.newDirectoryStream(folder, kept.series().name().toLowerCase() + "-*")) {
          for (Path file : files) {
            if (Long.parseLong(file.toString().replaceAll(".*-", ""), 16) < kept.first() / pagesPerFile) {
              Files.delete(file);
            }
          }
        }
      }
    }

    public void reopen() {
      ByteWriter out = new ByteWriter();
      index.write(out);
      index = empty();
      index.restore(new ByteReader(out.toArray()));
    }
  }

  /** With no log of its own, and filters that count against its cache. */
  static final class Rocks implements Store {
    private final Path folder;
    private final Options options;
    private final WriteOptions unlogged;
    private RocksDB db;

    Rocks(Path folder) throws RocksDBException {
      RocksDB.loadLibrary();
      this.folder = folder;
      unlogged = new WriteOptions().setDisableWAL(true);
      options =
          new Options()
              .setCreateIfMissing(true)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setTableFormatConfig(
                  new BlockBasedTableConfig()
                      .setBlockCache(new LRUCache(CACHE_BYTES))
                      .setFilterPolicy(new BloomFilter(12))
                      .setIndexType(IndexType.kTwoLevelIndexSearch)
                      .setPartitionFilters(true)
                      .setCacheIndexAndFilterBlocks(true));
      db = RocksDB.open(options, folder.toString());
    }

    public void add(long key, long page) throws RocksDBException {
      db.put(unlogged, bytes(key, 8), bytes(page, 5));
    }

    public boolean has(long key) throws RocksDBException {
      return db.get(bytes(key, 8)) != null;
    }

    public void reopen() throws RocksDBException {
      db.close();
      db = RocksDB.open(options, folder.toString());
    }

    private static byte[] bytes(long number, int count) {
      return Arrays.copyOfRange(java.nio.ByteBuffer.allocate(8).putLong(number).array(), 8 - count, 8);
    }
  }

  static final class Mv implements Store {
    private final MVStore.Builder builder;
    private MVStore store;
    private MVMap<Long, Long> map;

    Mv(Path folder) {
      builder = new MVStore.Builder().fileName(folder + "/index").cacheSize(CACHE_BYTES >> 20);
      store = builder.open();
      map = store.openMap("index");
    }

    public void add(long key, long page) {
      map.put(key, page);
    }

    public boolean has(long key) {
      return map.containsKey(key);
    }

    public void reopen() {
      store.close();
      store = builder.open();
      map = store.openMap("index");
    }
  }
}
