import java.nio.ByteBuffer;
import java.util.*;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.Salt;
import org.tidewater.ledger.tape.*;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.*;

/**
 * How long one institution takes to pay a dividend to many accounts, and how long each entry holds
 * its loop. The ledgers are bare: there is no replication, and sealed pages of postings are dropped.
 * Usage: java -Xmx20g -cp tidewater.jar Payout.java ACCOUNTS
 */
public class Payout {
  static final Asset SHARE = Asset.of("US0378331005");
  static final Asset EURO = Asset.of("EUR");
  static final ClientId CLIENT = new ClientId("desk");
  static final AccountPath MAIN = new AccountPath("paying-agent");
  static final ActionId ID = ActionId.of("DIV-1");
  static final Random RANDOM = new Random(1);
  static final Map<String, Ledger> LEDGERS = new LinkedHashMap<>();
  static long now = 1_800_000_000_000L;
  static long references;

  public static void main(String[] args) {
    int accounts = Integer.parseInt(args[0]);
    List<LedgerName> both = List.of(new LedgerName("big"), new LedgerName("payer"));
    Limits limits = Limits.DEFAULT.atLeast(Map.of(Limit.ACCOUNTS, accounts + 10));
    add("M", Role.DEPOSITORY, new Branch(null, 1, both), null, "C", limits);
    add("C", Role.CENTRAL_BANK, null, new Branch(null, 1, both), "M", limits);
    for (String name : List.of("big", "payer")) {
      add(name, Role.INSTITUTION, below("M"), below("C"), null, limits);
    }
    for (int first = 0; first < accounts; first += 1_000) {
      List<Allocation> shares = new ArrayList<>();
      for (int i = first; i < Math.min(accounts, first + 1_000); i++) {
        apply("big", new Command.Open(path(i)));
        shares.add(new Allocation(path(i), new Amount(RANDOM.nextInt(1, 5_000))));
      }
      fund("M", "big", new Split(SHARE, shares));
      pass(10);
    }
    fund("C", "payer", Split.of(EURO, new Amount(1L << 50), MAIN));
    var terms = new ActionTerms(ID, ActionTerms.Type.DIVIDEND, SHARE, EURO, 375, 10, now + 20_000, now + 20_000, 0);
    apply("M", new CorporateAction.Announce(terms, new LedgerName("payer")));
    pass(21_000);
    apply("M", new CorporateAction.Pay(ID, view("M").proceeds()));
    Ledger big = LEDGERS.get("big");
    long bytesBefore = big.usedBytes();
    while (view("big").paid() == 0) {
      pass(1);
    }
    long began = now;
    List<Long> nanos = new ArrayList<>();
    List<Long> lessCollections = new ArrayList<>();
    while (view("big").status() != ActionView.Status.PAID) {
      now = Math.max(now, big.nextTimerMillis());
      long collected = collecting();
      long start = System.nanoTime();
      apply("big", new Command.Tick());
      nanos.add(System.nanoTime() - start);
      lessCollections.add(nanos.getLast() - (collecting() - collected));
      now += nanos.getLast() / 1_000_000; // An entry that overruns its step delays the next.
    }
    Collections.sort(nanos);
    System.out.printf(
        "%,d accounts: %.0f s by the ledger's clock, %.0f s of applying, in %,d entries%n",
        accounts, (now - began) / 1e3, nanos.stream().mapToLong(Long::longValue).sum() / 1e9, nanos.size());
    System.out.printf(
        "an entry: median %.1f ms, 99th percentile %.1f, longest %.1f, longest less collections %.1f%n",
        nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6, nanos.getLast() / 1e6,
        Collections.max(lessCollections) / 1e6);
    System.out.printf("counted memory: %,d MiB before, %,d after%n", bytesBefore >> 20, big.usedBytes() >> 20);
  }

  static long collecting() {
    return 1_000_000 * java.lang.management.ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(collector -> collector.getCollectionTime()).sum();
  }

  static ActionView view(String ledger) {
    return LEDGERS.get(ledger).corporateActions().find(ID);
  }

  static Branch below(String parent) {
    return new Branch(new LedgerName(parent), 2, List.of());
  }

  static AccountPath path(int i) {
    return new AccountPath("fund-" + i / 100_000 + "/book-" + i / 250 % 400 + "/a" + i % 250);
  }

  static void add(String name, Role role, Branch securities, Branch cash, String otherRoot, Limits limits) {
    Shelf shelf = new Shelf() {
      final Map<String, ByteBuffer> kept = new HashMap<>();

      public void write(Series series, long page, byte[] bytes) {
        if (series != Series.POSTINGS) {
          kept.put(series + "/" + page, ByteBuffer.allocateDirect(bytes.length).put(bytes));
        }
      }

      public byte[] read(Series series, long page) {
        byte[] bytes = new byte[Limits.DEFAULT.pageBytes()];
        kept.get(series + "/" + page).get(0, bytes);
        return bytes;
      }
    };
    LedgerName other = otherRoot == null ? null : new LedgerName(otherRoot);
    var config = new LedgerConfig(new LedgerName(name), role, securities, cash, other, Ladder.DEFAULT, limits);
    LEDGERS.put(name, new Ledger(config, shelf, new Salt(RANDOM.nextLong())));
    apply(name, new Command.SealKey(secret()));
    apply(name, new Command.Open(MAIN));
  }

  static Secret secret() {
    return new Secret(RANDOM.nextLong(), RANDOM.nextLong(), RANDOM.nextLong(), RANDOM.nextLong());
  }

  static void fund(String root, String ledger, Split split) {
    instruct(root, new Order.Issue(MAIN, split.leg()));
    Ticket ticket = instruct(ledger, transfer(Side.RECEIVE, split, null)).ticket();
    deliver();
    instruct(root, transfer(Side.DELIVER, Split.of(split.asset(), split.leg().amount(), MAIN), ticket));
    deliver();
  }

  static Order transfer(Side side, Split leg, Ticket ticket) {
    boolean isCash = leg.asset().equals(EURO);
    return new Order.Settle(side, isCash ? null : leg, isCash ? leg : null, new Deadline(now + 60_000), Scope.NETWORK, 0, ticket);
  }

  static Instruction instruct(String ledger, Order order) {
    var request = new Command.Instruct(CLIENT, new Reference("r" + references++), order, secret(), RANDOM.nextLong());
    return ((Result.Accepted) apply(ledger, request)).instruction();
  }

  static Result apply(String ledger, Command command) {
    Result result = LEDGERS.get(ledger).apply(now, command);
    if (result instanceof Result.Refused refused) {
      throw new IllegalStateException(refused.toString());
    }
    return result;
  }

  static void pass(long millis) {
    for (long until = now + millis; now < until; deliver()) {
      now = Math.clamp(LEDGERS.values().stream().mapToLong(Ledger::nextTimerMillis).min().orElseThrow(), now + 1, until);
      LEDGERS.forEach((name, ledger) -> {
        if (ledger.nextTimerMillis() <= now) {
          apply(name, new Command.Tick());
        }
      });
    }
  }

  static void deliver() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (var from : LEDGERS.entrySet()) {
        for (Link link : from.getValue().links().all()) {
          LedgerName sender = new LedgerName(from.getKey());
          String to = link.neighbour().value();
          Link back = LEDGERS.get(to).links().get(sender);
          List<Message> news = link.after(back.received(), 1_000);
          if (!news.isEmpty() || back.acknowledged() < link.received()) {
            apply(to, new Command.Deliver(sender, back.received() + 1, news, link.received()));
            moved = true;
          }
        }
      }
    }
  }
}
