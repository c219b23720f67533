import java.util.*;
import java.util.stream.*;
import org.tidewater.network.holding.Instruments;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.*;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.*;
import org.tidewater.protocol.value.*;
import org.tidewater.protocol.wire.*;

/**
 * Times the two roots' ledgers alone, on one thread and a virtual clock, at 100,000 trades a second
 * in entries of 5 ms. It ends with their digests, by which two builds are compared.
 */
public class RootApply {
  static final int STEP_MILLIS = 5, TRADES_A_STEP = 500, BUYER_LAG_STEPS = 50, SELLER_TRIP_STEPS = 20;
  static final SplittableRandom random = new SplittableRandom(1);
  static final Asset[] SHARES = IntStream.rangeClosed(1, 2_000).mapToObj(Instruments::isin).toArray(Asset[]::new);
  static long nowMillis = 1_800_000_000_000L;

  static final class Root {
    final Ledger ledger;
    final List<LedgerName> children;
    final Map<LedgerName, List<Message>> inbox = new LinkedHashMap<>();
    final List<Command> requests = new ArrayList<>();
    final List<Long> nanos = new ArrayList<>();

    Root(String name, Role role, String other, int count) {
      children = IntStream.range(0, count).mapToObj(i -> new LedgerName(name + "-child-" + i)).toList();
      Branch branch = new Branch(null, 1, children);
      boolean cash = role == Role.CENTRAL_BANK;
      ledger = new Ledger(new LedgerConfig(new LedgerName(name), role, cash ? null : branch, cash ? branch : null,
          new LedgerName(other), Ladder.DEFAULT, Limits.DEFAULT));
    }

    void hear(LedgerName from, Message message) {
      inbox.computeIfAbsent(from, _ -> new ArrayList<>()).add(message);
    }

    LedgerName anyChild() {
      return children.get(skewed(children.size()));
    }

    void commit(Root other) {
      ByteWriter out = new ByteWriter();
      inbox.forEach((from, messages) -> {
        Link link = ledger.links().get(from);
        CommandCodec.write(new Command.Deliver(from, link.received() + 1, messages, link.sent()), out);
      });
      requests.forEach(request -> CommandCodec.write(request, out));
      CommandCodec.write(new Command.Tick(), out);
      inbox.clear();
      requests.clear();
      Link across = ledger.links().get(other.ledger.config().name());
      long sent = across.sent(), start = System.nanoTime();
      List<Command> commands = new ArrayList<>();
      for (ByteReader in = new ByteReader(out.toArray()); in.remaining() > 0; ) {
        commands.add(CommandCodec.read(in));
      }
      ledger.applyAll(nowMillis, commands);
      nanos.add(System.nanoTime() - start);
      for (Message message : across.after(sent, Integer.MAX_VALUE).decode(new Hasher())) {
        other.hear(ledger.config().name(), message);
      }
    }

    /** By transfers from the root's own account, which take two entries. */
    void fund(Root other, Asset... assets) {
      AccountPath issuer = new AccountPath("issuer");
      Deadline deadline = new Deadline(nowMillis + 60_000);
      requests.add(new Command.Open(issuer));
      requests.add(new Command.SealKey(new Secret(1, 2, 3, children.size())));
      for (Asset asset : assets) {
        Leg leg = new Leg(asset, new Amount(1L << 45));
        Split split = Split.of(asset, leg.amount(), issuer);
        boolean cash = asset.tree() == Tree.CASH;
        Map<LedgerName, Secret> secrets = new LinkedHashMap<>();
        for (LedgerName child : children) {
          secrets.put(child, newSecret());
          HashLock hash = secrets.get(child).hash();
          hear(child, new Message.Expect(hash, new Terms(Kind.TRANSFER, Scope.NETWORK, leg, deadline)));
          instruct(new Order.Issue(issuer, leg));
          instruct(new Order.Settle(Side.DELIVER, cash ? null : split, cash ? split : null, deadline, Scope.NETWORK, 0,
              new Ticket(hash, false, cash ? null : leg, cash ? leg : null, deadline)));
        }
        commit(other);
        secrets.forEach((child, secret) -> {
          Link link = ledger.links().get(child);
          Message.Locked locked = (Message.Locked) link.after(link.sent() - 1, 1).getFirst();
          hear(child, new Message.Claim(asset.tree(), locked.attempt(), secret));
        });
        commit(other);
      }
    }

    void instruct(Order order) {
      requests.add(new Command.Instruct(new ClientId("rig"), new Reference("r" + random.nextLong(1L << 60)), order, null, 1, Tag.NONE));
    }

    /** A busy machine only ever adds time, so the quicker entries say most. */
    void report() {
      List<Long> last = nanos.subList(nanos.size() - 1_000, nanos.size()).stream().sorted().toList();
      System.out.printf("%s: us a trade, lowest quarter %.2f, median %.2f, mean %.2f; %d locks settled; digest %x%n",
          ledger.config().name(), last.get(250) / 1e3 / TRADES_A_STEP, last.get(500) / 1e3 / TRADES_A_STEP,
          last.stream().mapToLong(each -> each).sum() / 1e6 / TRADES_A_STEP, ledger.health(nowMillis).settledLocks(), ledger.digest());
    }
  }

  static Secret newSecret() {
    return new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  static int skewed(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  public static void main(String[] arguments) {
    Root cash = new Root("cash", Role.CENTRAL_BANK, "depository", 10);
    Root depository = new Root("depository", Role.DEPOSITORY, "cash", 14);
    cash.fund(depository, Instruments.CURRENCY);
    depository.fund(cash, SHARES);
    int steps = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 3_000;
    Map<Integer, List<Runnable>> later = new HashMap<>();
    for (int step = 0; step < steps; step++, nowMillis += STEP_MILLIS) {
      for (int i = 0; i < TRADES_A_STEP; i++) {
        Secret secret = newSecret();
        HashLock hash = secret.hash();
        Deadline deadline = new Deadline(nowMillis + 25_000);
        Amount amount = new Amount(1 + random.nextInt(100_000));
        Terms payment = new Terms(Kind.TRADE, Scope.NETWORK, new Leg(Instruments.CURRENCY, amount), deadline);
        Terms shares = new Terms(Kind.TRADE, Scope.NETWORK, new Leg(SHARES[skewed(SHARES.length)], amount), deadline);
        int bidStep = step + 1 + random.nextInt(2 * BUYER_LAG_STEPS);
        Attempt attempt = new Attempt(hash, Ladder.DEFAULT.bidCutoff(nowMillis + (bidStep - step) * STEP_MILLIS, deadline));
        LedgerName sellerBank = cash.anyChild();
        Tag tag = new Tag(random.nextLong() | 1);
        cash.hear(sellerBank, new Message.Expect(hash, payment));
        later.computeIfAbsent(bidStep, _ -> new ArrayList<>()).add(() -> {
          cash.hear(cash.anyChild(), new Message.Lock(attempt, payment, tag));
          depository.hear(depository.anyChild(), new Message.Expect(hash, shares, tag));
        });
        later.computeIfAbsent(bidStep + SELLER_TRIP_STEPS + random.nextInt(8), _ -> new ArrayList<>()).add(() -> {
          depository.hear(depository.anyChild(), new Message.Lock(attempt, shares));
          cash.hear(sellerBank, new Message.Claim(Tree.CASH, attempt, secret));
        });
      }
      Objects.requireNonNullElse(later.remove(step), List.<Runnable>of()).forEach(Runnable::run);
      cash.commit(depository);
      depository.commit(cash);
    }
    cash.report();
    depository.report();
  }
}
