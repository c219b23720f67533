package org.tidewater.rigs.scenario.timing;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.Directory;
import org.tidewater.network.topology.LedgerConfigs;
import org.tidewater.network.topology.LedgerKind;
import org.tidewater.network.topology.Member;
import org.tidewater.network.topology.Topology;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.replica.seal.CardKeys;
import org.tidewater.replica.seal.LedgerKey;

/**
 * Two institutions under one custodian and one bank: real ledgers, unreplicated, in virtual time.
 */
final class BareNetwork {
  static final LedgerName DEPOSITORY = new LedgerName("depository");
  static final LedgerName CENTRAL_BANK = new LedgerName("central-bank");
  static final LedgerName CUSTODIAN = new LedgerName("custodian");
  static final LedgerName BANK = new LedgerName("bank");
  static final LedgerName FIRM = new LedgerName("firm");
  static final LedgerName MARKET = new LedgerName("market");

  private static final List<Member> MEMBERS =
      List.of(
          new Member(DEPOSITORY, LedgerKind.DEPOSITORY, null, null),
          new Member(CENTRAL_BANK, LedgerKind.CENTRAL_BANK, null, null),
          new Member(CUSTODIAN, LedgerKind.CUSTODIAN, DEPOSITORY, null),
          new Member(BANK, LedgerKind.BANK, null, CENTRAL_BANK),
          new Member(FIRM, LedgerKind.INSTITUTION, CUSTODIAN, BANK),
          new Member(MARKET, LedgerKind.INSTITUTION, CUSTODIAN, BANK));

  private static final int LEAST_HOP_MILLIS = 2;
  private static final int MOST_HOP_MILLIS = 12;

  /** Sits on every link. */
  interface Tap {
    /** How long to keep back this message, and so all that follow it. */
    long delayMillis(LedgerName from, LedgerName to, Message message);

    void delivered(LedgerName from, LedgerName to, Message message);
  }

  private record Event(long atMillis, long order, Runnable action) {}

  private record Sent(long position, long arrivalMillis) {}

  private final Queue<Event> events =
      new PriorityQueue<>(comparingLong(Event::atMillis).thenComparingLong(Event::order));
  private final Map<LedgerName, Node> nodes = new HashMap<>();
  private final RandomGenerator random;
  private final Tap tap;
  private long nowMillis = 1_800_000_000_000L;
  private long scheduled;

  /** {@code funds} are the firm's. */
  BareNetwork(RandomGenerator random, Tap tap, List<LedgerName> funds) {
    this.random = random;
    this.tap = tap;
    List<Member> members = new ArrayList<>(MEMBERS);
    funds.forEach(fund -> members.add(new Member(fund, LedgerKind.INSTITUTION, FIRM, FIRM)));
    Topology topology = new Topology(members);
    LedgerConfigs configs = new LedgerConfigs(topology);
    topology.names().forEach(name -> nodes.put(name, new Node(new Ledger(configs.of(name)))));
  }

  long nowMillis() {
    return nowMillis;
  }

  Result apply(LedgerName ledger, Command command) {
    return requireNonNull(nodes.get(ledger)).apply(command);
  }

  Instruction instruct(LedgerName ledger, ClientId client, Reference reference, Order order) {
    Secret secret = new Secret(random.nextLong(), random.nextLong(), 0, 0);
    Result result =
        apply(
            ledger,
            new Command.Instruct(
                client, reference, order, secret, random.nextLong(), new Tag(random.nextLong())));
    if (result instanceof Result.Accepted accepted) {
      return accepted.instruction();
    }
    throw new IllegalStateException(ledger + " answered " + result);
  }

  /** Lets the firm and the market trade by name. */
  void exchangeCards() {
    CardKeys firm = new CardKeys(LedgerKey.draw(random));
    CardKeys market = new CardKeys(LedgerKey.draw(random));
    for (LedgerName institution : List.of(FIRM, MARKET)) {
      apply(
          institution, new Command.SealKey(new Secret(random.nextLong(), random.nextLong(), 0, 0)));
    }
    introduce(FIRM, firm, MARKET, market);
    introduce(MARKET, market, FIRM, firm);
  }

  private void introduce(LedgerName at, CardKeys own, LedgerName whose, CardKeys theirs) {
    Card card = new Card(new PartyName(whose.value()), List.of(), 1, theirs.publicKey(1));
    CardKey institution = requireNonNull(directoryOf(whose).institution());
    apply(at, own.add(card.within(institution), directoryOf(at), random));
  }

  private Directory directoryOf(LedgerName ledger) {
    return requireNonNull(nodes.get(ledger)).ledger.directory();
  }

  void at(long millis, Runnable action) {
    events.add(new Event(Math.max(nowMillis, millis), scheduled++, action));
  }

  void runUntil(long millis) {
    while (!events.isEmpty() && events.element().atMillis() <= millis) {
      Event next = events.remove();
      nowMillis = next.atMillis();
      next.action().run();
    }
    nowMillis = millis;
  }

  private final class Node {
    private final Ledger ledger;
    private final Map<LedgerName, Sent> sent = new HashMap<>();
    private long tickMillis = Long.MAX_VALUE;

    Node(Ledger ledger) {
      this.ledger = ledger;
    }

    Result apply(Command command) {
      Result result = ledger.apply(nowMillis, command);
      ledger.links().all().forEach(this::send);
      long dueMillis = ledger.nextTimerMillis();
      if (dueMillis < tickMillis) {
        tickMillis = dueMillis;
        at(dueMillis, () -> tick(dueMillis));
      }
      return result;
    }

    private void tick(long dueMillis) {
      if (dueMillis == tickMillis) {
        tickMillis = Long.MAX_VALUE;
        apply(new Command.Tick());
      }
    }

    private void send(Link link) {
      LedgerName from = ledger.config().name();
      LedgerName to = link.neighbour();
      Sent last = sent.getOrDefault(to, new Sent(0, 0));
      for (Message message : link.after(last.position(), Integer.MAX_VALUE)) {
        long takesMillis =
            random.nextInt(LEAST_HOP_MILLIS, MOST_HOP_MILLIS) + tap.delayMillis(from, to, message);
        last =
            new Sent(last.position() + 1, Math.max(last.arrivalMillis(), nowMillis + takesMillis));
        Command delivery =
            new Command.Deliver(from, last.position(), List.of(message), link.received());
        at(
            last.arrivalMillis(),
            () -> {
              tap.delivered(from, to, message);
              BareNetwork.this.apply(to, delivery);
            });
      }
      sent.put(to, last);
    }
  }
}
