import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.tidewater.ledger.*;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.*;
import org.tidewater.ledger.view.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.*;

/**
 * The heap that one large ledger takes, and how long each snapshot, export and read holds its loop.
 * Usage: java -Xmx3g -cp tidewater.jar LargeBook.java ACCOUNTS HOLDINGS_EACH SHORT_INSTRUCTIONS
 */
public class LargeBook {
  private static final ClientId CLIENT = new ClientId("desk");
  private static final long NOW = 1_800_000_000_000L;
  private static final Random RANDOM = new Random(1);
  private static Ledger ledger;
  private static long references;
  private static long longestNanos;

  public static void main(String[] args) throws Exception {
    int accounts = Integer.parseInt(args[0]);
    int holdings = Integer.parseInt(args[1]);
    int shorts = Integer.parseInt(args[2]);
    LedgerConfig config = new LedgerConfig(new LedgerName("csd"), Role.DEPOSITORY,
        new Branch(null, 1, List.of()), null, new LedgerName("cb"), Ladder.DEFAULT, Limits.DEFAULT.atLeast(java.util.Map.of(Limit.ACCOUNTS, accounts)));
    // The index reads its own pages back, so those are kept, off the heap.
    Shelf forgetful = new Shelf() {
      final java.util.Map<String, java.nio.ByteBuffer> index = new java.util.HashMap<>();

      public void write(Series series, long page, byte[] bytes) {
        if (series.level() > 0) {
          index.put(series + "/" + page, java.nio.ByteBuffer.allocateDirect(bytes.length).put(bytes));
        }
      }

      public byte[] read(Series series, long page) {
        byte[] bytes = new byte[Limits.DEFAULT.pageBytes()];
        if (series.level() > 0) {
          index.get(series + "/" + page).get(0, bytes);
        }
        return bytes;
      }
    };
    ledger = new Ledger(config, forgetful, new Salt(RANDOM.nextLong()));
    long before = heap();
    for (long i = 0; i < accounts; i++) {
      apply(new Command.Open(path((int) (i * 1_000_003 % accounts))));
    }
    before = grown("an account", before, accounts);
    for (int i = 0; i < accounts * holdings; i++) {
      instruct(new Order.Issue(path(i % accounts), new Leg(someAsset(), new Amount(RANDOM.nextInt(1, 1_000_000)))));
    }
    before = grown("a holding", before, accounts * holdings);
    for (int i = 0; i < shorts; i++) {
      Split split = Split.of(someAsset(), new Amount(1L << 40), path(RANDOM.nextInt(accounts)));
      var ticket = new Ticket(new HashLock(i, 1, 2, 3), false, split.leg(), null, new Deadline(NOW + 3_600_000));
      instruct(new Order.Settle(Side.DELIVER, split, null, new Deadline(NOW + 3_600_000), Scope.NETWORK, 0, ticket));
    }
    System.out.println("in all " + (grown("a short instruction", before, shorts) >> 20) + " MiB");
    for (int round = 0; round < 3; round++) {
      System.out.println("round " + round);
      reads();
    }
    Snapshot snapshot = time("freeze", ledger::freeze);
    List<byte[]> chunks = time("  writing it", snapshot::chunks);
    System.out.println("  bytes " + chunks.stream().mapToLong(chunk -> chunk.length).sum());
    time("  restoring it", () -> Ledger.restore(config, chunks, forgetful, new Salt(RANDOM.nextLong())));
    var export = time("export", ledger::export);
    long start = System.nanoTime();
    export.writeTo(OutputStream.nullOutputStream());
    System.out.println("  writing it " + (System.nanoTime() - start) / 1_000_000 + " ms");
    var all = time("all balances", () -> ledger.allBalances(query(null, null, 5, Integer.MAX_VALUE)));
    time("  listing them", () -> ((Balances.Page) all.get()).accounts().stream().mapToInt(row -> row.holdings().size()).sum());
  }

  private static void reads() {
    time("freeze", ledger::freeze);
    time("totals", () -> ledger.balances(query(null, null, 0, 1)));
    time("one fund", () -> ledger.balances(query(new AccountPath("fund-7"), null, 0, 1)));
    for (int levels = 1; levels <= 5; levels++) {
      BalanceQuery query = query(null, someAsset(), levels, 10_000);
      time("a page of one asset, levels " + levels, () -> ledger.balances(query));
    }
    time("a page of all assets", () -> ledger.balances(query(null, null, 5, 10_000)));
  }

  private static BalanceQuery query(AccountPath top, Asset asset, int levels, int limit) {
    return new BalanceQuery(top, null, asset, levels, null, limit);
  }

  private static AccountPath path(int i) {
    return new AccountPath("fund-%d/desk-%d/book-%d/strategy-%d/a%d".formatted(i / 100_000, i / 5_000 % 20, i / 250 % 20, i / 10 % 25, i % 10));
  }

  private static Asset someAsset() {
    return new Asset(Long.parseLong("US0000000000", 36) + 36L * RANDOM.nextInt(5_000));
  }

  private static void instruct(Order order) {
    apply(new Command.Instruct(CLIENT, new Reference("r" + references++), order, new Secret(references, 0, 0, 0)));
  }

  private static void apply(Command command) {
    long start = System.nanoTime() - collecting();
    if (ledger.apply(NOW, command) instanceof Result.Refused refused) {
      throw new IllegalStateException(refused.toString());
    }
    long took = System.nanoTime() - collecting() - start;
    longestNanos = Math.max(longestNanos, took);
  }

  private static final List<java.lang.management.GarbageCollectorMXBean> COLLECTORS =
      java.lang.management.ManagementFactory.getGarbageCollectorMXBeans();

  private static long collecting() {
    return 1_000_000 * COLLECTORS.stream().mapToLong(collector -> collector.getCollectionTime()).sum();
  }

  private static <T> T time(String what, Supplier<T> work) {
    long start = System.nanoTime();
    T result = work.get();
    System.out.printf("%s %.1f ms%n", what, (System.nanoTime() - start) / 1e6);
    return result;
  }

  private static long grown(String what, long before, int count) {
    long now = heap();
    System.out.printf("%s %d bytes; longest command, less collections, %.1f ms%n", what, (now - before) / Math.max(1, count), longestNanos / 1e6);
    longestNanos = 0;
    return now;
  }

  private static long heap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
