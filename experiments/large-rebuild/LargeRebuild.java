import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.book.*;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.posting.*;
import org.tidewater.ledger.rebuild.Deposition;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.*;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.wire.*;

/**
 * Rebuilds a custodian after millions of settlements, on bare ledgers with their pages in files.
 *
 * <pre>
 * LargeRebuild work DIR SETTLEMENTS   settles them, and writes the backup and all testimony to DIR
 * LargeRebuild rebuild DIR LEVEL      rebuilds from those. Level 2 hears all before it books
 * </pre>
 */
public class LargeRebuild {
  static final LedgerName M = new LedgerName("m"), C = new LedgerName("c");
  static final LedgerName CUSTODIAN = new LedgerName("custodian");
  static final List<LedgerName> CLIENTS =
      IntStream.range(0, 16).mapToObj(i -> new LedgerName("client-" + i)).toList();
  static final List<Asset> ASSETS =
      List.of(Asset.of("US0378331005"), Asset.of("US5949181045"), Asset.of("XS0000000017"));
  static final AccountPath MAIN = new AccountPath("main");
  static final ClientId DESK = new ClientId("desk");
  static final int BATCH = 1_000;

  static final Map<LedgerName, Ledger> ledgers = new LinkedHashMap<>();
  static final SplittableRandom random = new SplittableRandom(20270110);
  static long now = 1_800_000_000_000L;
  static long references;
  static Path dir;

  public static void main(String[] args) throws IOException {
    dir = Files.createDirectories(Path.of(args[1]));
    if (args[0].equals("work")) {
      work(Long.parseLong(args[2]));
    } else {
      rebuild(Integer.parseInt(args[2]));
    }
  }

  static LedgerConfig config(LedgerName name) {
    Branch none = null;
    Role role =
        name.equals(M)
            ? Role.DEPOSITORY
            : name.equals(C)
                ? Role.CENTRAL_BANK
                : name.equals(CUSTODIAN) ? Role.CUSTODIAN : Role.INSTITUTION;
    Branch securities =
        switch (role) {
          case DEPOSITORY -> new Branch(null, 1, List.of(CUSTODIAN));
          case CUSTODIAN -> new Branch(M, 2, CLIENTS);
          case INSTITUTION -> new Branch(CUSTODIAN, 3, List.of());
          default -> none;
        };
    Branch cash =
        switch (role) {
          case CENTRAL_BANK -> new Branch(null, 1, CLIENTS);
          case INSTITUTION -> new Branch(C, 2, List.of());
          default -> none;
        };
    LedgerName otherRoot = name.equals(M) ? C : name.equals(C) ? M : null;
    return new LedgerConfig(
        name, role, securities, cash, otherRoot, Ladder.DEFAULT, Limits.DEFAULT, Rules.UNSTAMPED);
  }

  static void work(long settlements) throws IOException {
    List<LedgerName> names = new ArrayList<>(List.of(M, C, CUSTODIAN));
    names.addAll(CLIENTS);
    for (LedgerName name : names) {
      Ledger ledger = new Ledger(config(name), new FileShelf(name.value()), Salt.NONE);
      ledgers.put(name, ledger);
      ledger.apply(now, new Command.SealKey(secret()));
      ledger.apply(now, new Command.Open(MAIN));
    }
    for (Asset asset : ASSETS) {
      ledgers.get(M).apply(now, instruct(new Order.Issue(MAIN, new Leg(asset, new Amount(1L << 50)))));
      transfer(CLIENTS.stream().map(to -> new Transfer(M, to, asset, 1L << 40)).toList());
    }
    settleDown();
    List<byte[]> backup = ledgers.get(CUSTODIAN).snapshot();
    try (var out = output("backup")) {
      backup.forEach(chunk -> write(out, chunk));
    }
    long began = System.nanoTime();
    for (long done = 0, reported = 0; done < settlements; ) {
      done += 2L * transfer(IntStream.range(0, BATCH).mapToObj(_ -> draw()).toList());
      if (done - reported >= 1_000_000) {
        reported = done;
        System.out.printf("%,d settlements after %.0f s%n", done, seconds(began));
      }
    }
    settleDown();
    Files.writeString(dir.resolve("expected"), now + "\n" + summary(ledgers.get(CUSTODIAN)));
    Ledger lost = begin(new HeapShelf());
    began = System.nanoTime();
    for (LedgerName name : lost.rebuild().absent()) {
      Ledger witness = ledgers.get(name);
      Testimony.Request request = lost.rebuild().requestTo(name);
      witness.apply(now, new Rebuilding.Cut(CUSTODIAN, request));
      Deposition deposition = witness.rebuild().answer(CUSTODIAN, request, witness::postings);
      deposition.startSmall();
      try (var out = output("testimony-" + name)) {
        for (Testimony page = null; page == null || page.end() == null; ) {
          while (!deposition.hasPage()) {
            deposition.read();
          }
          page = deposition.nextPage();
          ByteWriter bytes = new ByteWriter();
          page.write(bytes);
          write(out, bytes.toArray());
        }
      }
    }
    System.out.printf("All witnesses gave their testimony in %.0f s%n", seconds(began));
  }

  static void rebuild(int level) throws IOException {
    List<String> expected = Files.readAllLines(dir.resolve("expected"));
    now = Long.parseLong(expected.getFirst());
    Ledger books = begin(new FileShelf("rebuilt"));
    Map<LedgerName, DataInputStream> witnesses = new HashMap<>();
    List<Long> entryNanos = new ArrayList<>();
    long began = System.nanoTime();
    long mostHeap = 0, mostSnapshot = 0;
    for (long nextLook = 100; !books.recovery().isServing(); ) {
      List<Command> entries = new ArrayList<>();
      if (books.rebuild().needsSteps()) {
        entries.add(new Rebuilding.BookMore(2_000));
      } else {
        for (LedgerName name : books.rebuild().absent()) {
          byte[] bytes = read(witnesses.computeIfAbsent(name, _ -> input("testimony-" + name)));
          Testimony page = Testimony.read(new ByteReader(bytes)).atLevel(level);
          entries.add(new Rebuilding.Heard(name, books.rebuild().requestTo(name).id(), page));
        }
      }
      if (entries.isEmpty()) {
        throw new IllegalStateException("stuck: " + books.health(now).alarms());
      }
      for (Command entry : entries) {
        long before = System.nanoTime();
        books.apply(now, entry);
        entryNanos.add(System.nanoTime() - before);
      }
      if (entryNanos.size() >= nextLook) {
        nextLook += 500;
        mostSnapshot =
            Math.max(mostSnapshot, books.snapshot().stream().mapToLong(one -> one.length).sum());
        System.gc();
        long heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        mostHeap = Math.max(mostHeap, heap);
        System.out.printf("%,d entries: %d MiB live%n", entryNanos.size(), heap >> 20);
      }
    }
    Collections.sort(entryNanos);
    System.out.printf(
        "Rebuilt in %.0f s, by %,d entries of %.1f ms at the median, %.1f at p99 and %.0f at most%n",
        seconds(began),
        entryNanos.size(),
        entryNanos.get(entryNanos.size() / 2) / 1e6,
        entryNanos.get(entryNanos.size() * 99 / 100) / 1e6,
        entryNanos.getLast() / 1e6);
    System.out.printf(
        "Most live heap %d MiB of %d, largest snapshot %d KiB, alarms %s%n",
        mostHeap >> 20,
        Runtime.getRuntime().maxMemory() >> 20,
        mostSnapshot >> 10,
        books.health(now).alarms().keySet());
    String found = summary(books);
    System.out.println((found.equals(expected.getLast()) ? "As it was: " : "DIFFERS: ") + found);
  }

  static Ledger begin(Shelf shelf) throws IOException {
    List<byte[]> backup = new ArrayList<>();
    try (var in = input("backup")) {
      while (in.available() > 0) {
        backup.add(read(in));
      }
    }
    Ledger books = Ledger.restore(config(CUSTODIAN), backup, shelf, Salt.NONE);
    books.apply(now, new Command.Restored());
    books.apply(now, new Rebuilding.Begin(now, List.of()));
    return books;
  }

  /** Of every posting in its order, with its balance and both positions. */
  static String summary(Ledger ledger) {
    Postings postings = ledger.postings();
    long count = 0, digest = 0;
    for (var lines = new JournalLines(postings.tape(), postings.checkpoints().getFirst());
        lines.hasNext(); ) {
      if (lines.next() instanceof JournalLine.Posting one) {
        Cause cause = one.cause();
        count++;
        for (long word :
            new long[] {
              one.account().toString().hashCode(), one.asset().packed(), one.amount(), one.balance(),
              cause.parentPosition(), cause.childPosition(), cause.proof().hash().word0()
            }) {
          digest = (Long.rotateLeft(digest, 23) + word) * 0x9E3779B97F4A7C15L;
        }
      }
    }
    return "%d postings, digest %x".formatted(count, digest);
  }

  record Transfer(LedgerName from, LedgerName to, Asset asset, long units) {}

  /** The busiest client has a quarter of all sides, and the quietest one in fifty. */
  static Transfer draw() {
    LedgerName from = skewed(), to = skewed();
    return from.equals(to)
        ? draw()
        : new Transfer(from, to, ASSETS.get(random.nextInt(3)), 1 + random.nextInt(10_000));
  }

  static LedgerName skewed() {
    return CLIENTS.get((int) Math.pow(CLIENTS.size() + 1, random.nextDouble()) - 1);
  }

  /** Returns how many both sides have accepted. */
  static int transfer(List<Transfer> transfers) {
    Deadline deadline = new Deadline(now + 60_000);
    List<Ticket> tickets = new ArrayList<>();
    for (Transfer one : transfers) {
      Result result = ledgers.get(one.to).apply(now, settle(Side.RECEIVE, one, deadline, null));
      tickets.add(result instanceof Result.Accepted ok ? ok.instruction().ticket() : null);
    }
    deliverAll();
    int accepted = 0;
    for (int i = 0; i < transfers.size(); i++) {
      Transfer one = transfers.get(i);
      if (tickets.get(i) != null
          && ledgers.get(one.from).apply(now, settle(Side.DELIVER, one, deadline, tickets.get(i)))
              instanceof Result.Accepted) {
        accepted++;
      }
    }
    deliverAll();
    pass(20);
    return accepted;
  }

  static Command settle(Side side, Transfer one, Deadline deadline, Ticket ticket) {
    Split shares = Split.of(one.asset, new Amount(one.units), MAIN);
    return instruct(new Order.Settle(side, shares, null, deadline, Scope.NETWORK, 0, ticket));
  }

  static Command instruct(Order order) {
    return new Command.Instruct(
        DESK, new Reference("r" + references++), order, secret(), random.nextLong(), Tag.NONE);
  }

  static void settleDown() {
    IntStream.range(0, 100).forEach(_ -> pass(1_000));
    ledgers.forEach((name, ledger) -> ledger.links().all().forEach(link ->
        ledgers.get(link.neighbour()).apply(now, new Command.Deliver(name, 1, List.of(), link.received()))));
  }

  static void pass(long millis) {
    now += millis;
    for (Ledger ledger : ledgers.values()) {
      if (ledger.nextTimerMillis() <= now) {
        ledger.apply(now, new Command.Tick());
      }
    }
    deliverAll();
  }

  static void deliverAll() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (var sender : ledgers.entrySet()) {
        for (Link link : sender.getValue().links().all()) {
          Ledger receiver = ledgers.get(link.neighbour());
          long from = receiver.links().get(sender.getKey()).received();
          if (from < link.sent()) {
            moved = true;
            receiver.apply(
                now,
                new Command.Deliver(
                    sender.getKey(), from + 1, link.after(from, Integer.MAX_VALUE), link.received()));
          }
        }
      }
    }
  }

  static Secret secret() {
    return new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  static double seconds(long sinceNanos) {
    return (System.nanoTime() - sinceNanos) / 1e9;
  }

  static DataOutputStream output(String name) throws IOException {
    return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(dir.resolve(name))));
  }

  static DataInputStream input(String name) {
    try {
      return new DataInputStream(new BufferedInputStream(Files.newInputStream(dir.resolve(name))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void write(DataOutputStream out, byte[] bytes) {
    try {
      out.writeInt(bytes.length);
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] read(DataInputStream in) throws IOException {
    return in.readNBytes(in.readInt());
  }

  /** One file for each series, with no checks and no syncs. */
  static final class FileShelf implements Shelf {
    static final int SLOT = Limits.DEFAULT.pageBytes() + 64;
    final String name;
    final Map<Series, FileChannel> files = new ConcurrentHashMap<>();

    FileShelf(String name) {
      this.name = name;
    }

    FileChannel file(Series series) throws IOException {
      if (!files.containsKey(series)) {
        files.put(
            series,
            new RandomAccessFile(dir.resolve("pages-" + name + "-" + series).toFile(), "rw")
                .getChannel());
      }
      return files.get(series);
    }

    @Override
    public void write(Series series, long page, byte[] bytes) {
      try {
        file(series).write(ByteBuffer.allocate(SLOT).putInt(bytes.length).put(bytes).clear(), page * SLOT);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public byte[] read(Series series, long page) {
      return readUnchecked(series, page, 0, ByteBuffer.wrap(readUnchecked(series, page, -4, 4)).getInt());
    }

    @Override
    public byte[] readUnchecked(Series series, long page, int offset, int length) {
      try {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        file(series).read(bytes, page * SLOT + 4 + offset);
        return bytes.array();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
