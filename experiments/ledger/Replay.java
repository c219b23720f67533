import java.io.*;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.*;
import java.util.function.*;
import java.util.zip.CRC32C;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.*;

/**
 * Applies the entries of hubs and roots that {@code ApplyCost} wrote under {@code -Drecord=FILE}. Several
 * builds take turns in one JVM, 5 ms of entries at a time, so a busy machine slows them alike. Each
 * pass ends with a checksum of all that each build sent.
 *
 * <p>Arguments: FILE, the recording's rate and seconds, the number of passes, and a class path for each
 * build, which must hold this program too.
 */
public final class Replay {
  private static final long ZERO = 1_800_000_000_000L;
  private static final List<String> ROLES = List.of("DEPOSITORY", "CENTRAL_BANK", "CUSTODIAN", "BANK");
  private static final String FILE = System.getProperty("record");
  private static final Map<LedgerName, String> descriptions = new HashMap<>();
  private static final ArrayList<Entry> recorded = new ArrayList<>();

  /** A ledger is described by its role, name, depth, parent or other root, and children. */
  private record Entry(String ledger, long timeMillis, byte[] bytes) implements Serializable {}

  static void record(LedgerConfig config, long timeMillis, byte[] entry) {
    if (FILE != null && config.role() != Role.INSTITUTION) {
      recorded.add(new Entry(descriptions.computeIfAbsent(config.name(), _ -> describe(config)), timeMillis, entry));
    }
  }

  private static String describe(LedgerConfig config) {
    Branch branch = config.cash() != null ? config.cash() : config.securities();
    StringJoiner words = new StringJoiner(" ");
    List.of(config.role(), config.name(), branch.depth(), config.role().isRoot() ? config.otherRoot() : branch.parent())
        .forEach(word -> words.add(word.toString()));
    branch.children().forEach(child -> words.add(child.value()));
    return words.toString();
  }

  static void endRecording() {
    if (FILE != null) {
      try (var out = new ObjectOutputStream(new BufferedOutputStream(new FileOutputStream(FILE)))) {
        out.writeObject(recorded);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** One ledger under one build, which is reached through the JDK's own interfaces. */
  public static final class Books implements ObjLongConsumer<byte[]>, Consumer<CRC32C> {
    private final Ledger ledger;
    private final long[] sent;

    public Books(String description) {
      List<String> words = List.of(description.split(" "));
      Role role = Role.valueOf(words.get(0));
      LedgerName above = new LedgerName(words.get(3));
      Branch branch = new Branch(role.isRoot() ? null : above, Integer.parseInt(words.get(2)),
          words.stream().skip(4).map(LedgerName::new).toList());
      boolean cash = words.get(0).endsWith("BANK");
      ledger = new Ledger(new LedgerConfig(new LedgerName(words.get(1)), role, cash ? null : branch,
          cash ? branch : null, role.isRoot() ? above : null, Ladder.DEFAULT, Limits.DEFAULT));
      sent = new long[ledger.links().count()];
    }

    @Override
    public void accept(byte[] entry, long timeMillis) {
      List<Command> commands = new ArrayList<>();
      for (ByteReader in = new ByteReader(entry); in.remaining() > 0; ) {
        commands.add(CommandCodec.read(in));
      }
      ledger.applyAll(timeMillis, commands);
    }

    @Override
    public void accept(CRC32C checksum) {
      for (Link link : ledger.links().all()) {
        if (sent[link.number()] < link.sent()) {
          ByteWriter out = new ByteWriter();
          link.after(sent[link.number()], Integer.MAX_VALUE).write(out);
          checksum.update(out.view());
          sent[link.number()] = link.sent();
        }
      }
    }
  }

  private static final class Build {
    final com.sun.management.ThreadMXBean threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    final ClassLoader loader;
    final Map<String, Object> ledgers = new HashMap<>();
    final long[] nanos = new long[ROLES.size()];
    final CRC32C checksum = new CRC32C();
    long allocated;

    Build(ClassLoader loader) {
      this.loader = loader;
    }

    @SuppressWarnings("unchecked")
    void apply(Entry entry, boolean timed) throws ReflectiveOperationException {
      if (!ledgers.containsKey(entry.ledger())) {
        ledgers.put(entry.ledger(), loader.loadClass("Replay$Books").getConstructor(String.class).newInstance(entry.ledger()));
      }
      var books = (ObjLongConsumer<byte[]>) ledgers.get(entry.ledger());
      int role = ROLES.indexOf(entry.ledger().substring(0, entry.ledger().indexOf(' ')));
      byte[] bytes = entry.bytes().clone(); // A replica has just checked them, so they are in its cache.
      long before = threads.getCurrentThreadAllocatedBytes();
      long start = System.nanoTime();
      if (!timed) {
        books.accept(bytes, entry.timeMillis());
      } else if (role < 2) {
        atRoot(books, bytes, entry.timeMillis());
      } else {
        atHub(books, bytes, entry.timeMillis());
      }
      nanos[role] += timed ? System.nanoTime() - start : 0;
      allocated += timed ? threads.getCurrentThreadAllocatedBytes() - before : 0;
      ((Consumer<CRC32C>) books).accept(checksum);
    }

    /** This and the next only tell the roles apart in a profile. */
    void atRoot(ObjLongConsumer<byte[]> books, byte[] entry, long timeMillis) {
      books.accept(entry, timeMillis);
    }

    void atHub(ObjLongConsumer<byte[]> books, byte[] entry, long timeMillis) {
      books.accept(entry, timeMillis);
    }

    void print(double trades) {
      Arrays.stream(nanos).forEach(each -> System.out.printf("%6.2f", each / trades / 1e3));
      System.out.printf(" = %5.2f us, %5.2f KB a trade; sent %08x%n",
          Arrays.stream(nanos).sum() / trades / 1e3, allocated / trades / 1e3, checksum.getValue());
    }
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    NavigableMap<Long, List<Entry>> steps = new TreeMap<>();
    try (var in = new ObjectInputStream(new BufferedInputStream(new FileInputStream(args[0])))) {
      ((List<Entry>) in.readObject()).forEach(entry -> steps.computeIfAbsent(entry.timeMillis(), _ -> new ArrayList<>()).add(entry));
    }
    int seconds = Integer.parseInt(args[2]);
    List<ClassLoader> loaders = new ArrayList<>();
    for (String classPath : List.of(args).subList(4, args.length)) {
      List<URL> urls = new ArrayList<>();
      for (String part : classPath.split(":")) {
        urls.add(Path.of(part).toUri().toURL());
      }
      loaders.add(new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()));
    }
    for (int pass = 1; pass <= Integer.parseInt(args[3]); pass++) {
      List<Build> builds = loaders.stream().map(Build::new).toList();
      for (var step : steps.headMap(ZERO + 1_000L * seconds).entrySet()) {
        for (Build build : builds) {
          for (Entry entry : step.getValue()) {
            build.apply(entry, step.getKey() >= ZERO + 1_000);
          }
        }
      }
      System.out.println("Pass " + pass + ": " + ROLES);
      builds.forEach(build -> build.print(Integer.parseInt(args[1]) * (seconds - 1.0)));
    }
  }
}
