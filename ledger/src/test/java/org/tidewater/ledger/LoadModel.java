package org.tidewater.ledger;

import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;
import static org.tidewater.ledger.TestNetwork.split;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.admission.Pacer;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommonId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Side;
import org.tidewater.ledger.command.Status;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;

/**
 * Bare ledgers in virtual time, with a capacity. Each commits once a beat, and those that are
 * limited share a number of inputs a beat. Clients send what is refused again after a second.
 */
final class LoadModel {
  /** What limits the network. */
  enum Bottleneck {
    CASH_ROOT,
    ALL_PROCESSORS,
    /** As on one busy machine: each commit takes all that is waiting, and lasts as long as that. */
    LONG_TURNS,
    /** A parent of institution 1, which then buys all that institution 0 sells. */
    BUYERS_BANK,
    BUYERS_CUSTODIAN;

    boolean limits(String ledger) {
      return switch (this) {
        case CASH_ROOT -> ledger.equals("C");
        case BUYERS_BANK -> ledger.equals("bank1");
        case BUYERS_CUSTODIAN -> ledger.equals("cust1");
        case ALL_PROCESSORS, LONG_TURNS -> true;
      };
    }
  }

  /** One trade. Its times are from the model's start. */
  static final class Trade {
    String seller;
    String buyer;
    long dueMillis;
    Order.Settle sale;
    int putOffs;
    boolean isSold;
    boolean isBought;
    long soldMillis;
    long boughtMillis;
    int settledSides;
    long toldMillis = Long.MAX_VALUE;

    boolean isSettled() {
      return settledSides == 2;
    }

    long waitMillis() {
      return isSettled() ? toldMillis - dueMillis : Long.MAX_VALUE;
    }

    @Override
    public String toString() {
      return "due at %d, taken by %s at %d and by %s at %d"
          .formatted(dueMillis, seller, soldMillis, buyer, boughtMillis);
    }
  }

  /** One party's instruction, until its ledger has taken it. */
  private static final class Unsent {
    Trade trade;
    Command.Instruct request;
    long retryMillis;

    Order.Settle order() {
      return (Order.Settle) request.order();
    }
  }

  private record Request(long sentMillis, Runnable work) {}

  private static final int CHUNK = 8;
  private static final int SYNCS_A_COMMIT = 3;

  /** Before its deadline. A calm ledger would take a later side, which could hardly settle. */
  private static final long LAST_RETRY_MILLIS = 7_750;

  private static final long STALL_MILLIS = 2_000;

  final List<Trade> trades = new ArrayList<>();
  final TestNetwork net;

  private final int institutions;
  private final Bottleneck bottleneck;
  private long inputsABeat;
  private long beatMillis;
  private long zeroMillis;
  private final Random random = new Random(3);
  private final Map<String, Queue<Request>> requests = new LinkedHashMap<>();
  private final Map<String, Long> lastWaits = new HashMap<>();
  private final Map<String, Long> cursors = new HashMap<>();
  private final Map<Link, Long> visible = new HashMap<>();
  private final Map<String, Deque<Unsent>> putOff = new LinkedHashMap<>();
  private final Queue<Unsent> restingBuyers = new ArrayDeque<>();
  private final Map<String, Integer> tradesAhead = new HashMap<>();
  private final Map<Reference, Trade> byReference = new HashMap<>();
  private final Map<String, List<Unsent>> unsent = new LinkedHashMap<>();
  private final SortedMap<Long, List<Runnable>> late = new TreeMap<>();
  private long nextBeatMillis;
  private final List<Runnable> shuffled = new ArrayList<>();
  private final Map<Attempt, Long> openedMillis = new HashMap<>();
  private final SortedMap<Long, Long> slowestClaims = new TreeMap<>();
  private final int capacity;
  private Set<String> stalled = Set.of();

  /** As the benchmark's driver: any refusal rests all of a seller's sales that were put off. */
  boolean restsTogether;

  /** How far away the deadlines of offered trades are. */
  long termMillis = 20_000;

  /** Of every hundred sales, so many have no buyer. They are left out of {@link #trades}. */
  int absentBuyers;

  /** Of every hundred sales to one buyer, so many stay on hold. */
  int absentSellers;

  /** Whether a date's buyers instruct in another order than their sellers. */
  boolean shufflesBuyers;

  /** Whether long commits are the disks' doing, so that leaders log a sync time. */
  boolean waitsForDisks;

  /** Of every hundred sales with a common id, so many have a buyer who gives none. */
  int buyersWithNoId;

  /** Of every hundred purchases by name, so many are for a cent more than their sales. */
  int buyersWhoRoundUp;

  /**
   * Of every hundred sides by name, so many first come at any time of their term, as retries do.
   */
  int lateSides;

  /** How many sales with no buyer their ledgers have taken. */
  int salesWithNoBuyer;

  /** How many notes the first institution has been handed. */
  long notesHeard;

  private int offered;
  private boolean byName;
  private boolean hasCommonIds;

  /** Institution n is "i" + n, below the custodian and the bank numbered n modulo 3. */
  LoadModel(int institutions, Bottleneck bottleneck, int capacity, long beatMillis) {
    this.institutions = institutions;
    this.bottleneck = bottleneck;
    this.capacity = capacity;
    this.beatMillis = beatMillis;
    this.nextBeatMillis = beatMillis;
    net =
        new TestNetwork(
            Limits.DEFAULT,
            Stream.concat(
                    Stream.of(0, 1, 2)
                        .flatMap(n -> Stream.of("cust" + n + " M -", "bank" + n + " - C")),
                    IntStream.range(0, institutions)
                        .mapToObj(n -> "i%d cust%d bank%d".formatted(n, n % 3, n % 3)))
                .toArray(String[]::new));
    for (int n = 0; n < institutions; n++) {
      net.fund("i" + n, SHARE, 10_000_000_000L);
      net.fund("i" + n, EURO, 10_000_000);
    }
    net.ledgers.keySet().forEach(name -> net.apply(name, new Command.Levelling.Promise()));
    net.run();
    net.ledgers.keySet().forEach(name -> requests.put(name, new ArrayDeque<>()));
    net.ledgers.keySet().forEach(name -> unsent.put(name, new ArrayList<>()));
    net.ledgers.keySet().forEach(name -> putOff.put(name, new ArrayDeque<>()));
    zeroMillis = net.nowMillis;
    net.bids = true;
    inputsABeat = beatMillis * capacity * inputsATrade() / 1_000;
  }

  private long inputsATrade() {
    net.hops.clear();
    TestNetwork.Handle sale = net.sell("i0", 1, 1);
    net.run();
    net.buy("i1", sale);
    net.run();
    return Stream.concat(Stream.of("i0", "i1"), net.hops.stream().map(TestNetwork.Hop::to))
        .filter(bottleneck::limits)
        .count();
  }

  /** From now on each side instructs by itself. Without common ids every trade needs notes. */
  LoadModel byName(boolean withCommonIds) {
    Cards.withInstitutionKeys(net);
    byName = true;
    hasCommonIds = withCommonIds;
    for (int one = 0; one < institutions; one++) {
      for (int other = 0; other < one; other++) {
        Cards.exchange(net, "i" + one, "i" + other);
      }
    }
    net.pass(3_000);
    zeroMillis = net.nowMillis;
    return this;
  }

  void halveCapacity() {
    inputsABeat /= 2;
  }

  /** Offers trades while the network has only one part in so many of its capacity. */
  void slowSpell(int parts, int rate, long millis) {
    long usual = inputsABeat;
    inputsABeat /= parts;
    offer(rate, millis);
    inputsABeat = usual;
  }

  /** Offers trades while each commit takes so many times as long, and carries as much more. */
  void slowCommits(int times, int rate, long millis) {
    beatMillis *= times;
    inputsABeat *= times;
    nextBeatMillis = beatMillis;
    offer(rate, millis);
    beatMillis /= times;
    inputsABeat /= times;
    nextBeatMillis = beatMillis;
  }

  long now() {
    return net.nowMillis - zeroMillis;
  }

  /** Offers so many trades a second among all institutions, the first of which is the busiest. */
  void offer(int rate, long millis) {
    if (bottleneck == Bottleneck.BUYERS_BANK || bottleneck == Bottleneck.BUYERS_CUSTODIAN) {
      offerTo("i1", rate, millis);
      return;
    }
    offer(
        rate,
        millis,
        () -> {
          int seller = anyInstitution();
          int buyer = anyInstitution();
          while (buyer == seller) {
            buyer = anyInstitution();
          }
          Trade trade = add("i" + seller, "i" + buyer, now(), termMillis);
          if (absentBuyers > 0 && random.nextInt(100) < absentBuyers) {
            trades.removeLast().buyer = "";
          }
          send(trade);
        });
  }

  /** The same, from the first institution to one that sells nothing. */
  void offerTo(String buyer, int rate, long millis) {
    offer(
        rate,
        millis,
        () -> {
          Trade trade = add("i0", buyer, now(), termMillis);
          if (absentSellers > 0 && random.nextInt(100) < absentSellers) {
            trade.sale = trade.sale.deferred(0, true);
          }
          send(trade);
        });
  }

  /** So many fills in two seconds. One of the first three institutions is in four of five. */
  void auction(int fills) {
    offer(
        fills / 2,
        2_000,
        () -> {
          int one = random.nextInt(5) < 4 ? random.nextInt(3) : anyInstitution();
          int other = anyInstitution();
          while (other == one) {
            other = anyInstitution();
          }
          boolean buys = random.nextBoolean();
          send(add("i" + (buys ? other : one), "i" + (buys ? one : other), now(), 240_000));
        });
  }

  private void offer(int rate, long millis, Runnable addOne) {
    for (long untilMillis = now() + millis; now() < untilMillis; ) {
      for (long due = rate * (now() + nextBeatMillis) / 1_000 - rate * now() / 1_000;
          due > 0;
          due--) {
        addOne.run();
      }
      beat();
    }
  }

  private int anyInstitution() {
    return (int) Math.pow(institutions + 1, random.nextDouble()) - 1;
  }

  /** A trade that is instructed now, and has a settlement date if it is due later. */
  private Trade add(String seller, String buyer, long dueMillis, long termMillis) {
    Trade trade = new Trade();
    trade.seller = seller;
    trade.buyer = buyer;
    trade.dueMillis = dueMillis;
    trade.sale =
        new Order.Settle(
                Side.DELIVER,
                split(SHARE, byName && (!hasCommonIds || buyersWithNoId > 0) ? ++offered : 1),
                split(EURO, 1),
                net.in(dueMillis - now() + termMillis),
                Scope.NETWORK,
                0,
                null)
            .deferred(dueMillis > now() ? zeroMillis + dueMillis : 0, false);
    trades.add(trade);
    return trade;
  }

  private Trade send(Trade trade) {
    if (!byName) {
      unsent.get(trade.seller).add(unsent(trade, trade.sale));
      return trade;
    }
    Order.Settle sale = trade.sale;
    boolean lacksId = buyersWithNoId > 0 && random.nextInt(100) < buyersWithNoId;
    ByName id = new ByName(hasCommonIds ? new CommonId("t" + byReference.size()) : null, 0, 0, 0);
    String buyer = trade.buyer.isEmpty() ? trade.seller.equals("i0") ? "i1" : "i0" : trade.buyer;
    sendSoon(
        trade.seller, unsent(trade, sale.named(new PartyNames(null, new PartyName(buyer), id))));
    if (!trade.buyer.isEmpty()) {
      Order.Settle purchase =
          new Order.Settle(
                  Side.RECEIVE,
                  sale.securities(),
                  buyersWhoRoundUp > 0 && random.nextInt(100) < buyersWhoRoundUp
                      ? split(EURO, 2)
                      : sale.cash(),
                  sale.deadline(),
                  Scope.NETWORK,
                  0,
                  null)
              .deferred(sale.date().encodedMillis(), false)
              .named(
                  new PartyNames(null, new PartyName(trade.seller), lacksId ? ByName.PLAIN : id));
      sendSoon(buyer, unsent(trade, purchase));
    }
    return trade;
  }

  private void sendSoon(String ledger, Unsent side) {
    if (lateSides > 0 && random.nextInt(100) < lateSides) {
      late.computeIfAbsent(
              now() + random.nextLong(termMillis - LAST_RETRY_MILLIS), _ -> new ArrayList<>())
          .add(() -> unsent.get(ledger).add(side));
    } else {
      unsent.get(ledger).add(side);
    }
  }

  /** Stops one ledger while trades are offered. Its neighbours notice as real ones would. */
  void stall(String ledger, int rate, long millis) {
    stalled = Set.of(ledger);
    offer(rate, Math.min(millis, STALL_MILLIS));
    tellNeighbours(ledger, millis > STALL_MILLIS);
    offer(rate, millis - STALL_MILLIS);
    tellNeighbours(ledger, false);
    stalled = Set.of();
  }

  /** Stops every ledger, as a machine's disk can, while trades are offered. */
  void stallAll(int rate, long millis) {
    stalled = net.ledgers.keySet();
    offer(rate, millis);
    stalled = Set.of();
  }

  private void tellNeighbours(String ledger, boolean isStalled) {
    for (LedgerName neighbour : net.ledgers.get(ledger).config().neighbours()) {
      apply(neighbour.value(), new Command.LinkState(new LedgerName(ledger), isStalled));
    }
  }

  long settledASecond(long fromMillis, long toMillis) {
    return trades.stream()
            .filter(
                one -> one.isSettled() && one.toldMillis >= fromMillis && one.toldMillis < toMillis)
            .count()
        * 1_000
        / (toMillis - fromMillis);
  }

  long p99(Predicate<Trade> which) {
    long[] waits = trades.stream().filter(which).mapToLong(Trade::waitMillis).sorted().toArray();
    return waits[waits.length * 99 / 100];
  }

  /** Trades with one date, between so many pairs of institutions, and light trade around them. */
  List<Trade> openDate(int crowd, int pairs, int otherRate, long millis) {
    List<Trade> dated = addDate(crowd, pairs, 3_000);
    offer(0, 1_500);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(Runnable::run);
    offer(0, 1_500);
    offer(otherRate, millis);
    offer(0, 6_000);
    return dated;
  }

  List<Trade> addDate(int crowd, int pairs, long afterMillis) {
    long dateMillis = now() + afterMillis;
    return IntStream.range(0, crowd)
        .mapToObj(n -> add("i" + 2 * (n % pairs), "i" + (2 * (n % pairs) + 1), dateMillis, 20_000))
        .map(this::send)
        .toList();
  }

  /** Instructs one date among all institutions, at a pace that they can take, and returns it. */
  long addDateAmongAll(int crowd) {
    long dateMillis = now() + 4_000L * crowd / capacity + 5_000;
    for (int left = crowd; left > 0; ) {
      int seller = anyInstitution();
      int buyer = anyInstitution();
      if (seller != buyer) {
        send(add("i" + seller, "i" + buyer, dateMillis, termMillis));
        left--;
      }
    }
    offer(0, (dateMillis - now()) / 2);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(Runnable::run);
    offer(0, dateMillis - now());
    return dateMillis;
  }

  /** When the last trade that waited over a second was due. */
  long lastSlowMillis() {
    return trades.stream()
        .filter(one -> one.waitMillis() > 1_000)
        .mapToLong(one -> one.dueMillis)
        .max()
        .orElse(0);
  }

  int openInstructions() {
    return net.ledgers.keySet().stream()
        .mapToInt(name -> net.health(name).openInstructions())
        .sum();
  }

  long putOffs() {
    return trades.stream().mapToLong(one -> one.putOffs).sum();
  }

  /** One batch, screened as a replica would. */
  private void screen(String name, List<Unsent> batch) {
    Queue<Request> waiting = requests.get(name);
    // A stall is no queue until an answer shows it.
    long queuedMillis =
        waiting.isEmpty()
            ? 0
            : Math.min(
                now() - waiting.element().sentMillis(), 2 * lastWaits.getOrDefault(name, 0L));
    BitSet screened =
        net.ledgers
            .get(name)
            .wouldPutOff(
                batch.stream().map(one -> one.request).toList(),
                net.nowMillis,
                new Pacer.Ahead(tradesAhead.getOrDefault(name, 0), queuedMillis));
    for (int place = 0; place < batch.size(); place++) {
      Unsent one = batch.get(place);
      if (screened.get(place)) {
        putOff(name, one);
      } else {
        tradesAhead.merge(name, one.order().date().encodedMillis() == 0 ? 1 : 0, Integer::sum);
        waiting.add(new Request(now(), () -> log(name, one)));
      }
    }
    batch.clear();
  }

  private void log(String name, Unsent one) {
    tradesAhead.merge(name, one.order().date().encodedMillis() == 0 ? -1 : 0, Integer::sum);
    Trade trade = one.trade;
    if (!(apply(name, one.request) instanceof Result.Accepted accepted)) {
      putOff(name, one);
      return;
    }
    salesWithNoBuyer += trade.buyer.isEmpty() ? 1 : 0;
    if (one.order().holdsSecret()) {
      trade.isSold = true;
      trade.soldMillis = now();
    } else {
      trade.isBought = true;
      trade.boughtMillis = now();
    }
    if (!byName && !trade.isBought && !trade.buyer.isEmpty()) {
      Unsent purchase =
          unsent(
              trade,
              TestNetwork.answer(accepted.instruction().ticket(), Scope.NETWORK, 0)
                  .deferred(trade.sale.date().encodedMillis(), false));
      Runnable buy = () -> screen(trade.buyer, new ArrayList<>(List.of(purchase)));
      if (shufflesBuyers && trade.dueMillis > now()) {
        shuffled.add(buy);
      } else {
        buy.run();
      }
    }
  }

  private void putOff(String name, Unsent one) {
    one.trade.putOffs++;
    one.retryMillis = now() + 1_000;
    if (hasTime(one)) {
      (one.order().ticket() == null ? putOff.get(name) : restingBuyers).add(one);
    }
  }

  private boolean hasTime(Unsent one) {
    return net.nowMillis < Ladder.DEFAULT.expiryMillis(one.order().deadline());
  }

  private void bringBack(String name, Deque<Unsent> resting) {
    long most = restsTogether ? capacity * beatMillis / 2_000 : Long.MAX_VALUE;
    while (most-- > 0
        && !resting.isEmpty()
        && (restsTogether ? resting.getLast() : resting.getFirst()).retryMillis <= now()) {
      Unsent one = restsTogether ? resting.removeLast() : resting.removeFirst();
      if (hasTime(one)) {
        unsent.get(name).add(one);
      }
    }
  }

  private Unsent unsent(Trade trade, Order order) {
    Reference reference = new Reference("t" + byReference.size());
    byReference.put(reference, trade);
    Unsent one = new Unsent();
    one.trade = trade;
    one.request =
        new Command.Instruct(CLIENT, reference, order, net.drawSecret(), 0, net.drawTag(order));
    return one;
  }

  private Result apply(String ledger, Command command) {
    return net.ledgers.get(ledger).apply(net.nowMillis, command);
  }

  private void beat() {
    net.nowMillis += nextBeatMillis;
    late.headMap(now()).values().forEach(sides -> sides.forEach(Runnable::run));
    late.headMap(now()).clear();
    putOff.forEach(this::bringBack);
    while (!restingBuyers.isEmpty() && restingBuyers.element().retryMillis <= now()) {
      unsent.get(restingBuyers.element().trade.buyer).add(restingBuyers.remove());
    }
    unsent.forEach(this::screen);
    List<String> running = new ArrayList<>(net.ledgers.keySet());
    running.removeAll(stalled);
    net.ledgers
        .values()
        .forEach(one -> one.links().all().forEach(link -> visible.put(link, link.sent())));
    Command first =
        waitsForDisks ? new Command.SyncTime(nextBeatMillis / SYNCS_A_COMMIT) : new Command.Tick();
    running.forEach(name -> apply(name, first));
    Map<String, Integer> turns = new HashMap<>();
    Collections.shuffle(running, random);
    Queue<String> busy = new ArrayDeque<>(running);
    long left = inputsABeat;
    while (!busy.isEmpty()) {
      String name = busy.remove();
      boolean limited = bottleneck.limits(name);
      int inputs =
          limited && left <= 0 && bottleneck != Bottleneck.LONG_TURNS ? 0 : serve(name, turns);
      left -= limited ? inputs : 0;
      if (inputs > 0) {
        busy.add(name);
      }
    }
    if (bottleneck == Bottleneck.LONG_TURNS) {
      nextBeatMillis = beatMillis + Math.max(0, -left) * beatMillis / inputsABeat;
    }
    running.forEach(this::hearOutcomes);
    for (Link link : net.ledgers.get("C").links().all()) {
      long from = visible.get(link);
      link.after(from, (int) (link.sent() - from)).forEach(this::timeClaim);
    }
  }

  /** Of a message to or from the cash root, which opens an attempt with READY or a bid's LOCKED. */
  private void timeClaim(Message message) {
    switch (message) {
      case Message.Ready ready -> openedMillis.put(ready.attempt(), now());
      case Message.Locked locked -> openedMillis.putIfAbsent(locked.attempt(), now());
      case Message.Claim claim ->
          slowestClaims.merge(now(), now() - openedMillis.remove(claim.attempt()), Math::max);
      default -> {}
    }
  }

  /** The longest that the cash root has waited for a claim, of those that came from this time. */
  long slowestClaimMillis(long fromMillis) {
    return Collections.max(slowestClaims.tailMap(fromMillis).values());
  }

  /** Takes a few inputs, from each link in turn, or else from clients. */
  private int serve(String name, Map<String, Integer> turns) {
    List<Link> links = List.copyOf(net.ledgers.get(name).links().all());
    for (int tried = 0; tried < links.size(); tried++) {
      int turn = turns.merge(name, 1, Integer::sum) + (int) (now() / beatMillis);
      Link near = links.get(turn % links.size());
      Link far = net.ledgers.get(near.neighbour().value()).links().get(new LedgerName(name));
      int count = (int) Math.min(CHUNK, visible.get(far) - near.received());
      if (count > 0 && !stalled.contains(near.neighbour().value())) {
        List<Message> messages = far.after(near.received(), count);
        if (name.equals("C")) {
          messages.forEach(this::timeClaim);
        } else if (name.equals("i0")) {
          notesHeard += messages.stream().filter(Message.Note.class::isInstance).count();
        }
        apply(
            name,
            new Command.Deliver(near.neighbour(), near.received() + 1, messages, far.received()));
        return count;
      }
    }
    int count = Math.min(CHUNK, requests.get(name).size());
    for (int left = count; left > 0; left--) {
      Request request = requests.get(name).remove();
      lastWaits.put(name, now() - request.sentMillis());
      request.work().run();
    }
    return count;
  }

  private void hearOutcomes(String name) {
    for (Instruction outcome :
        net.ledgers.get(name).events(CLIENT, cursors.getOrDefault(name, 0L), 100_000).outcomes()) {
      cursors.put(name, outcome.event());
      Trade trade = byReference.get(outcome.reference());
      if (trade != null) {
        trade.settledSides += outcome.status() == Status.SETTLED ? 1 : 0;
        trade.toldMillis = now();
      }
    }
  }
}
