package org.tidewater.rigs.meter;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.message.MessageRun;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.member.Fixtures;

/** One replica of a ledger, with no log or sockets, which counts what its entries cost. */
final class MeteredLedger {
  static final ClientId CLIENT = new ClientId("meter");
  static final AccountPath ISSUER = new AccountPath("issuer");

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Request(Command command, Consumer<Result> then) {}

  private final Ledger ledger;
  private final Fixtures fixtures = new Fixtures();
  private final List<Command.Deliver> deliveries = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final Map<LedgerName, Long> sentThrough = new HashMap<>();
  private final CRC32C sentChecksum = new CRC32C();
  private final SplittableRandom random;
  private long references;
  private Cost cost = Cost.NONE;

  MeteredLedger(LedgerConfig config, long seed) {
    ledger = new Ledger(config);
    random = new SplittableRandom(seed);
    ledger.apply(0, new Command.SealKey(secret(random)));
    request(new Command.Open(ISSUER));
  }

  static Secret secret(RandomGenerator random) {
    return new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  Ledger ledger() {
    return ledger;
  }

  LedgerName name() {
    return ledger.config().name();
  }

  Tier tier() {
    return Tier.of(ledger.config().role());
  }

  /** Of every message that it has sent. */
  long sentChecksum() {
    return sentChecksum.getValue();
  }

  /** What it has spent since the last call. */
  Cost takeCost() {
    Cost spent = cost;
    cost = Cost.NONE;
    return spent;
  }

  void deliver(Command.Deliver delivery) {
    deliveries.add(delivery);
  }

  void request(Command request) {
    requests.add(new Request(request, _ -> {}));
  }

  /** {@code then} hears of it only if it is accepted. */
  void instruct(Order order, Consumer<Instruction> then) {
    Command instruct =
        new Command.Instruct(
            CLIENT,
            new Reference("T" + references++),
            order,
            order instanceof Order.Settle settle && settle.needsSecret() ? secret(random) : null,
            random.nextLong(),
            order instanceof Order.Settle settle && settle.mayBid()
                ? new Tag(random.nextLong())
                : Tag.NONE);
    requests.add(
        new Request(
            instruct,
            result -> {
              if (result instanceof Result.Accepted accepted) {
                then.accept(accepted.instruction());
              }
            }));
  }

  /** Applies all that is waiting as one entry, unless there is nothing to do. */
  void commit(long nowMillis) {
    if (deliveries.isEmpty() && requests.isEmpty() && ledger.nextTimerMillis() > nowMillis) {
      return;
    }
    List<Request> asked = List.copyOf(requests);
    ByteWriter entry = new ByteWriter();
    long inputs = asked.size();
    for (Command.Deliver delivery : deliveries) {
      CommandCodec.write(delivery, entry);
      inputs += delivery.messages().size();
    }
    asked.forEach(request -> CommandCodec.write(request.command(), entry));
    if (entry.size() == 0) {
      CommandCodec.write(new Command.Tick(), entry);
    }
    int firstAsked = deliveries.size();
    deliveries.clear();
    requests.clear();
    List<Result> results = apply(nowMillis, entry.toArray(), inputs);
    for (int i = 0; i < asked.size(); i++) {
      asked.get(i).then().accept(results.get(firstAsked + i));
    }
  }

  /** The part that every replica does, and so the part that is measured. */
  private List<Result> apply(long nowMillis, byte[] entry, long inputs) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    // What this allocates depends on the collector, so only its time counts.
    fixtures.load(ledger);
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    List<Command> commands = new ArrayList<>();
    for (ByteReader in = new ByteReader(entry); in.remaining() > 0; ) {
      commands.add(CommandCodec.read(in));
    }
    List<Result> results = ledger.applyAll(nowMillis, commands);
    long allocated = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long nanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    cost = cost.plus(new Cost(nanos, inputs, 1, allocated, entry.length, 0));
    return results;
  }

  /** Gives each neighbour's new messages to the network. */
  void send(BiConsumer<LedgerName, Command.Deliver> network) {
    for (Link link : ledger.links().all()) {
      long from = sentThrough.getOrDefault(link.neighbour(), 0L);
      if (from < link.sent()) {
        MessageRun messages = link.after(from, Integer.MAX_VALUE);
        sentThrough.put(link.neighbour(), link.sent());
        ByteWriter bytes = new ByteWriter();
        messages.write(bytes);
        sentChecksum.update(bytes.toArray());
        cost = cost.plus(new Cost(0, 0, 0, 0, 0, bytes.size()));
        network.accept(
            link.neighbour(), new Command.Deliver(name(), from + 1, messages, link.received()));
      }
    }
  }
}
