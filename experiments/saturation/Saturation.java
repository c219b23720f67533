package org.tidewater.replica;

import java.util.*;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.tidewater.ledger.config.*;
import org.tidewater.ledger.link.Link;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.message.*;
import org.tidewater.protocol.value.*;
import org.tidewater.replica.config.*;
import org.tidewater.replica.port.*;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.wire.*;
import org.tidewater.replica.wire.Envelope;

/**
 * Three real hosts of a root, in virtual time, whose children always have more to send. Six
 * messages that change nothing stand for a trade, since they have its 250 bytes. Arguments: for
 * each case, the microseconds that a loop takes for a trade, a colon, and a round trip in ms.
 */
public final class Saturation {
  static final double MESSAGES_A_TRADE = 6;
  static final double SOCKET_MICROS_A_BYTE = micros("sockets", 0.002); // At each end.
  static final double LOOP_MICROS_A_BYTE = 0.002; // So a leader takes 1 us more than a follower.
  static final double SYNC_MICROS = 1_000;
  static final double DISK_MICROS_A_BYTE = micros("disk", 0.002);
  static final LedgerName ROOT = new LedgerName("root");

  record Event(double micros, long order, Runnable action) {}

  final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::micros).thenComparing(Event::order));
  final Map<HostId, Node> nodes = new LinkedHashMap<>();
  final Map<LedgerName, long[]> children = new LinkedHashMap<>(); // Sent, and acknowledged.
  final MessageRun batch =
      MessageRun.of(
          Collections.nCopies(
              128, new Message.Decline(Tree.CASH, new Attempt(new HashLock(1, 2, 3, 4), new Cutoff(5)))));
  final double loopMicros;
  double tripMicros;
  Node leader;
  double now;
  long order;

  public static void main(String[] cases) throws Exception {
    for (String one : cases) {
      String[] parts = one.split(":");
      new Saturation(Double.parseDouble(parts[0]), 1_000 * Double.parseDouble(parts[1])).run();
    }
  }

  static double micros(String property, double usual) {
    return Double.parseDouble(System.getProperty(property, "" + usual));
  }

  Saturation(double loopMicros, double tripMicros) throws Exception {
    this.loopMicros = loopMicros;
    this.tripMicros = tripMicros;
    IntStream.range(0, 10).forEach(i -> children.put(new LedgerName("bank-" + i), new long[2]));
    Branch branch = new Branch(null, 1, List.copyOf(children.keySet()));
    LedgerName other = new LedgerName("other");
    ReplicaConfig config =
        Rig.replica(
            new LedgerConfig(ROOT, Role.CENTRAL_BANK, null, branch, other, Ladder.DEFAULT, Limits.DEFAULT),
            Rig.hosts(ROOT, 3));
    for (HostId id : config.members()) {
      nodes.put(id, new Node(new HostConfig(id, List.of(config), Tuning.DEFAULT)));
    }
  }

  void at(double micros, Runnable action) {
    events.add(new Event(micros, order++, action));
  }

  void runUntil(double micros) {
    while (events.peek().micros() < micros) {
      Event next = events.remove();
      now = next.micros();
      next.action().run();
    }
  }

  void run() {
    runUntil(8e6);
    children.keySet().forEach(child -> sendMore(child, leader));
    runUntil(10e6);
    long before = leader.applied;
    runUntil(13e6);
    double trades = (leader.applied - before) / MESSAGES_A_TRADE;
    System.out.printf(
        "%.1f us a trade, %.1f ms apart: %,.0f a second, and the leader is %.0f%% busy%n",
        loopMicros, tripMicros / 1e3, trades / 3, trades * loopMicros / 3e4);
    if (Boolean.getBoolean("loss")) {
      loseLeader();
    }
  }

  /** What is left is 30 ms apart. */
  void loseLeader() {
    Node lost = nodes.remove(leader.id);
    lost.isLost = true;
    tripMicros = 30_000;
    nodes.values().forEach(one -> one.input(() -> one.host.lost(lost.id)));
    System.out.print("  thousands a second, in each quarter of a second after a loss:");
    for (int quarter = 1; quarter <= 16; quarter++) {
      Node any = nodes.values().iterator().next();
      long before = any.applied;
      runUntil(13e6 + quarter * 250e3);
      System.out.printf(" %.0f", (any.applied - before) / MESSAGES_A_TRADE / 250);
    }
    System.out.println();
  }

  void sendMore(LedgerName child, Node leader) {
    for (long[] link = children.get(child); link[0] - link[1] < 30_000; link[0] += batch.size()) {
      answer(child, leader, new LinkFrame.Messages(0, link[0] + 1, batch));
    }
  }

  void answer(LedgerName from, Node to, Frame frame) {
    byte[] packet = PacketCodec.encode(List.of(new Envelope(ROOT, from, 0, frame)));
    at(now + 500, () -> to.input(() -> to.host.receive(new HostId(from + "-0"), packet)));
  }

  void hear(Node from, Envelope envelope) {
    long[] link = children.get(envelope.to());
    switch (envelope.frame()) {
      case LinkFrame.Enquiry asked -> answer(envelope.to(), from, new LinkFrame.Positions(asked.nonce(), 0, 0, true));
      case LinkFrame.TimeQuery asked when now < 5e6 ->
          answer(envelope.to(), from, new LinkFrame.Time(asked.nonce(), from.wallMillis(), new LinkFrame.Descent(0, 0, 0)));
      case LinkFrame.Resume resume when link != null && resume.mark() == LinkFrame.Resume.UNASKED -> {
        leader = from;
        link[0] = resume.held();
        if (now > 8e6) {
          link[1] = link[0];
          sendMore(envelope.to(), from);
        }
      }
      case LinkFrame.Messages frame when link != null && from == leader -> {
        link[1] = Math.max(link[1], frame.acknowledged());
        sendMore(envelope.to(), from);
      }
      default -> {}
    }
  }

  /** A loop, a thread for its sockets and one for its log. */
  final class Node implements Clock, Network, Background, Observer {
    final Queue<Runnable> inputs = new ArrayDeque<>();
    final HostId id;
    Host host;
    double loopFree;
    double socketsFree;
    double wake = Double.MAX_VALUE;
    long applied;
    long logged;
    boolean isLost;

    Node(HostConfig config) throws Exception {
      id = config.id();
      Randomness random = purpose -> new SplittableRandom((id + purpose).hashCode());
      host = Host.open(config, new Ports(this, this, new MemoryDisk(), random, this, this));
      wakeAt(0);
    }

    Replica root() {
      return host.replica(ROOT);
    }

    /** The loop's own time, which applying moves on. */
    double micros() {
      long all = host == null ? 0 : root().inspect().links().all().stream().mapToLong(Link::received).sum();
      loopFree = Math.max(loopFree, now) + (all - applied) * (loopMicros - 1) / MESSAGES_A_TRADE;
      applied = all;
      return loopFree;
    }

    void input(Runnable input) {
      inputs.add(input);
      wakeAt(now);
    }

    void wakeAt(double micros) {
      double when = Math.max(micros, loopFree + 20);
      if (when < wake) {
        wake = when;
        at(when, this::turn);
      }
    }

    void turn() {
      if (now >= wake && !isLost) {
        wake = Double.MAX_VALUE;
        for (int left = inputs.size(); left > 0; left--) {
          inputs.remove().run();
        }
        long dueMillis = host.turn();
        micros();
        wakeAt(dueMillis * 1e3);
      }
    }

    double onSockets(double from, byte[] packet) {
      return socketsFree = Math.max(socketsFree, from) + packet.length * SOCKET_MICROS_A_BYTE;
    }

    @Override
    public void send(HostId to, byte[] packet) {
      Node peer = nodes.get(to);
      if (peer != null) {
        loopFree = micros() + packet.length * LOOP_MICROS_A_BYTE;
        at(onSockets(micros(), packet) + tripMicros / 2,
            () -> at(peer.onSockets(now, packet), () -> peer.input(() -> peer.host.receive(id, packet))));
      } else if (to.value().endsWith("-0") && !to.value().startsWith("root")) {
        at(micros(), () -> PacketCodec.decode(packet).forEach(one -> hear(this, one)));
      }
    }

    @Override
    public Job beginAtOnce(Runnable work) {
      FutureTask<?> task = new FutureTask<>(work, null);
      long bytes = host == null ? 0 : host.stats().loggedBytes();
      at(micros() + SYNC_MICROS + (bytes - logged) * DISK_MICROS_A_BYTE, () -> input(task));
      logged = bytes;
      return new Job() {
        public boolean isDone() {
          return task.isDone();
        }

        public void await() {
          task.run();
        }
      };
    }

    @Override
    public void execute(Runnable work, Runnable completion) {
      at(now + 1_000, () -> {
        work.run();
        input(completion);
      });
    }

    public long monotonicMillis() {
      return (long) (micros() / 1e3);
    }

    public long wallMillis() {
      return 1_800_000_000_000L + monotonicMillis();
    }

    public long uptimeMillis() {
      return monotonicMillis();
    }

    public void notice(String text) {}

    public void warn(String text) {}

    public void halted(Exception cause) {
      throw new AssertionError(cause);
    }
  }
}
