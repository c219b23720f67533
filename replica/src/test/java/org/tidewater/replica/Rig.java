package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.config.Role;
import org.tidewater.protocol.ladder.Ladder;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.backup.BackupReader;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.config.Tuning;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.wire.Envelope;
import org.tidewater.replica.wire.Frame;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.replica.wire.PacketCodec;
import org.tidewater.replica.wire.PeerMessage;

/** Hosts on an in-memory network, stepped a millisecond at a time. Each hosts one replica. */
public final class Rig {
  public static final LedgerName CSD = new LedgerName("csd");
  public static final LedgerName RESERVE = new LedgerName("reserve");
  static final LedgerName SELLER = new LedgerName("seller");
  static final LedgerName BUYER = new LedgerName("buyer");
  static final Tuning SMALL = new Tuning(65_536, 262_144, 64, 200);

  /** One frame on its way. */
  record Sent(long atMillis, Machine from, Machine to, Envelope envelope) {
    PeerMessage peerMessage() {
      return envelope.frame() instanceof Frame.Peer peer ? peer.message() : null;
    }

    /** The frame, whether or not it is detoured. */
    Frame content() {
      return envelope.frame() instanceof Frame.Detoured detoured
          ? detoured.frame()
          : envelope.frame();
    }

    boolean is(Class<?> type) {
      return type.isInstance(content()) || type.isInstance(peerMessage());
    }

    boolean touches(Machine machine) {
      return from.equals(machine) || to.equals(machine);
    }

    String toBytes() {
      return atMillis + " " + HexFormat.of().formatHex(PacketCodec.encode(List.of(envelope)));
    }

    void deliver() {
      if (to.host != null) {
        to.receive(from.config.id(), PacketCodec.encode(List.of(envelope)));
      }
    }
  }

  final Random random;
  final List<Sent> sent = new ArrayList<>();
  long nowMillis = 1;
  int latencyMillis = 1;
  Predicate<Sent> drop = _ -> false;

  /** The chance that a frame is lost, and the chance that a late copy of it arrives too. */
  double unreliability;

  final RigKeeper keeper = new RigKeeper(this);

  /** Machines that were replaced and still run. They reach each other and the keeper. */
  private final Map<HostId, Machine> replaced = new LinkedHashMap<>();

  private final Map<HostId, Machine> machines = new LinkedHashMap<>();
  private final NavigableMap<Long, List<Sent>> inFlight = new TreeMap<>();

  /** The two roots and two institutions, or with {@code running} only some of them. */
  Rig(long seed, int replicas, Tuning tuning, LedgerName... running) {
    this(seed, replicas, tuning, Limits.DEFAULT, running);
  }

  Rig(long seed, int replicas, Tuning tuning, Limits limits, LedgerName... running) {
    random = new Random(seed);
    for (LedgerName name : running) {
      ReplicaConfig replica = replica(ledger(name, limits), hosts(name, replicas));
      for (HostId id : replica.members()) {
        machines.put(id, new Machine(this, new HostConfig(id, List.of(replica), tuning)));
      }
    }
    machines.values().forEach(Machine::start);
  }

  /** One ledger with no neighbour running, once it has a leader. */
  static Rig alone(int replicas) {
    return new Rig(1, replicas, SMALL, CSD).settled();
  }

  static Rig network(long seed) {
    return new Rig(seed, 3, SMALL, CSD, RESERVE, SELLER, BUYER).settled();
  }

  /** The same, with a keeper. */
  static Rig keptNetwork(long seed) {
    return keptNetwork(seed, Limits.DEFAULT);
  }

  static Rig keptNetwork(long seed, Limits limits) {
    return new Rig(seed, 3, SMALL, limits, CSD, RESERVE, SELLER, BUYER).startAnewWithKeeper(false);
  }

  Rig startAnewWithKeeper(boolean firstStart) {
    for (Machine machine : machines.values()) {
      machine.useKey(machine.ledger().value());
      machine.config = machine.config.withFirstStart(firstStart);
      machine.restartWith(new MemoryDisk());
      machine.config = machine.config.withFirstStart(false);
    }
    return settled();
  }

  /** Starts a ledger on new, empty machines. Returns the old ones, which go on running. */
  List<Machine> replaceBeside(LedgerName ledger) {
    List<Machine> old = group(ledger);
    for (Machine machine : old) {
      Machine successor = new Machine(this, machine.config);
      replaced.put(machine.config.id(), machine);
      machines.put(machine.config.id(), successor);
      successor.useKey(ledger.value());
      successor.start();
    }
    return old;
  }

  public static LedgerConfig ledger(LedgerName name) {
    return ledger(name, Limits.DEFAULT);
  }

  private static LedgerConfig ledger(LedgerName name, Limits limits) {
    Branch root = new Branch(null, 1, List.of(SELLER, BUYER));
    if (name.equals(CSD)) {
      return new LedgerConfig(name, Role.DEPOSITORY, root, null, RESERVE, Ladder.DEFAULT, limits);
    }
    if (name.equals(RESERVE)) {
      return new LedgerConfig(name, Role.CENTRAL_BANK, null, root, CSD, Ladder.DEFAULT, limits);
    }
    Branch securities = new Branch(CSD, 2, List.of());
    Branch cash = new Branch(RESERVE, 2, List.of());
    return new LedgerConfig(name, Role.INSTITUTION, securities, cash, null, Ladder.DEFAULT, limits);
  }

  static ReplicaConfig replica(LedgerConfig ledger, List<HostId> members) {
    Map<LedgerName, List<HostId>> neighbours = new TreeMap<>();
    ledger.neighbours().forEach(other -> neighbours.put(other, hosts(other, members.size())));
    return new ReplicaConfig(ledger, members, neighbours);
  }

  static List<HostId> hosts(LedgerName ledger, int replicas) {
    return IntStream.range(0, replicas).mapToObj(i -> new HostId(ledger + "-" + i)).toList();
  }

  long wallMillis() {
    return 1_800_000_000_000L + nowMillis;
  }

  void carry(Machine from, HostId to, byte[] packet) {
    if (to.equals(RigKeeper.ID)) {
      keeper.carry(from, packet);
      return;
    }
    Machine target =
        replaced.containsValue(from)
            ? replaced.getOrDefault(to, machines.get(to))
            : machines.get(to);
    for (Envelope envelope : PacketCodec.decode(packet)) {
      Sent frame = new Sent(nowMillis, from, target, envelope);
      if (frame.to() != null) {
        sent.add(frame);
        if (!drop.test(frame) && random.nextDouble() >= unreliability) {
          schedule(latencyMillis, frame);
          if (random.nextDouble() < unreliability) {
            schedule(2 + random.nextInt(300), frame);
          }
        }
      } else if (envelope.frame() instanceof LinkFrame.Enquiry enquiry) {
        answerForAbsent(
            from, to, envelope.to(), new LinkFrame.Positions(enquiry.nonce(), 0, 0, true));
      } else if (envelope.frame() instanceof LinkFrame.TimeQuery(long nonce)
          && nowMillis < 1_000
          && from.host.replica(from.ledger()).inspect().nowMillis() == 0) {
        // Only a new ledger is told the time, which spares each test its wait for that.
        answerForAbsent(
            from,
            to,
            envelope.to(),
            new LinkFrame.Time(nonce, wallMillis(), new LinkFrame.Descent(0, 0, 0)));
      }
    }
  }

  /** A ledger serves only once its parents have answered, even those that this rig leaves out. */
  private void answerForAbsent(Machine asker, HostId host, LedgerName neighbour, Frame answer) {
    ReplicaConfig own = asker.config.replicas().getFirst();
    List<HostId> hosts = own.neighbours().get(neighbour);
    if (hosts != null && host.equals(hosts.getFirst()) && own.ledger().trusts(neighbour)) {
      ReplicaConfig absent = replica(ledger(neighbour), hosts);
      Machine standIn = new Machine(this, new HostConfig(host, List.of(absent), SMALL));
      schedule(
          1, new Sent(nowMillis, standIn, asker, new Envelope(own.name(), neighbour, 0, answer)));
    }
  }

  /** Delivers a message as if one replica had sent it to another in their present session. */
  void forge(Machine from, Machine to, PeerMessage message) {
    for (Sent frame : sent.reversed()) {
      if (frame.from().equals(to)
          && frame.to().equals(from)
          && frame.envelope().frame() instanceof Frame.Hello hello) {
        Frame forged = new Frame.Peer(hello.token(), message);
        LedgerName ledger = to.ledger();
        new Sent(nowMillis, from, to, new Envelope(ledger, ledger, from.status().replica(), forged))
            .deliver();
        return;
      }
    }
    throw new AssertionError("no session");
  }

  private void schedule(long delayMillis, Sent frame) {
    inFlight.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>()).add(frame);
  }

  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis++;
      for (Sent frame : Objects.requireNonNullElse(inFlight.remove(nowMillis), List.<Sent>of())) {
        if (frame.to().isRunning()) {
          frame.deliver();
        }
      }
      keeper.tick();
      if (nowMillis % 100 == 0) {
        countFunds();
      }
      machines.values().stream().filter(Machine::isRunning).forEach(Machine::tick);
      replaced.values().forEach(Machine::tick);
    }
  }

  /** An operator tells each institution that has lost work that it had no funds. */
  private void countFunds() {
    for (Machine machine : machines.values()) {
      LedgerReader books =
          machine.isRunning() ? machine.host.replica(machine.ledger()).inspect() : null;
      if (books != null
          && books.config().role() == Role.INSTITUTION
          && !books.recovery().isServing()
          && books.recovery().mayBeRebuilt()
          && books.recovery().countedFunds() == null) {
        machine.replica().countFunds(0);
      }
    }
  }

  /** Returns how long it took, and fails after a simulated minute. */
  long runUntil(BooleanSupplier condition) {
    long start = nowMillis;
    while (!condition.getAsBoolean()) {
      assertThat(nowMillis - start)
          .as(() -> "waiting, with " + machines.values())
          .isLessThan(60_000);
      run(1);
    }
    return nowMillis - start;
  }

  /** Runs until every running replica has caught up, and each group has applied the same. */
  Rig settled() {
    runUntil(() -> machines.values().stream().filter(Machine::isRunning).allMatch(this::isLevel));
    return this;
  }

  private boolean isLevel(Machine machine) {
    machine.replica().keepUp();
    Machine leader = findLeader(machine.ledger());
    return leader != null
        && machine.status().isCaughtUp()
        && machine.status().appliedIndex() == leader.status().lastIndex();
  }

  List<Machine> group(LedgerName ledger) {
    return machines.values().stream().filter(machine -> machine.ledger().equals(ledger)).toList();
  }

  Machine findLeader(LedgerName ledger) {
    return group(ledger).stream()
        .filter(machine -> machine.isRunning() && machine.status().isLeader())
        .max(Comparator.comparingInt(machine -> machine.status().term()))
        .orElse(null);
  }

  Machine leader(LedgerName ledger) {
    runUntil(() -> findLeader(ledger) != null);
    return findLeader(ledger);
  }

  List<Machine> followers(LedgerName ledger) {
    Machine leader = leader(ledger);
    return group(ledger).stream().filter(m -> m.isRunning() && !m.equals(leader)).toList();
  }

  <T> Answer<T> await(Consumer<Consumer<Answer<T>>> call) {
    List<Answer<T>> answers = new ArrayList<>();
    call.accept(answers::add);
    runUntil(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  /** As a client whose profile is of the ledger's present epoch. */
  Answer<List<Result>> submit(Machine at, Command.Request... requests) {
    long epoch = at.replica().inspect().loss().epoch();
    List<Command.Request> sent =
        Stream.of(requests).map(one -> Command.InEpoch.of(epoch, one)).toList();
    return await(done -> at.replica().submit(sent, done));
  }

  /** Submits, and insists that the request is committed and not refused. */
  Result commit(Machine at, Command.Request request) {
    Result result = valueOf(submit(at, request)).getFirst();
    assertThat(result).isNotInstanceOf(Result.Refused.class);
    return result;
  }

  <T> Answer<T> read(Machine at, Function<LedgerReader, T> query) {
    return await(done -> at.replica().readFresh(EnumSet.allOf(Tree.class), query, done));
  }

  static <T> T valueOf(Answer<T> answer) {
    assertThat(answer).isInstanceOf(Answer.Ok.class);
    return ((Answer.Ok<T>) answer).value();
  }

  static <T> Answer<T> failed(Failure failure) {
    return new Answer.Failed<>(failure);
  }

  /** A disk that a backup of the ledger, as it is now, has been restored to. */
  MemoryDisk backUp(LedgerName ledger) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Rig.<Backup>valueOf(await(group(ledger).getFirst().replica()::backUp)).writeTo(file);
    MemoryDisk restored = new MemoryDisk();
    new BackupReader(new ByteArrayInputStream(file.toByteArray()))
        .restore(ledger(ledger), restored);
    return restored;
  }

  void assertAgreed(LedgerName ledger) {
    settled();
    assertAgreedWhileOthersWork(ledger);
  }

  /** For when another ledger logs without a pause, so that the network is never settled. */
  void assertAgreedWhileOthersWork(LedgerName ledger) {
    runUntil(() -> group(ledger).stream().filter(Machine::isRunning).allMatch(this::isLevel));
    assertThat(
            group(ledger).stream()
                .filter(Machine::isRunning)
                .map(m -> m.replica().inspect().freeze().hash()))
        .containsOnly(leader(ledger).replica().inspect().freeze().hash());
  }

  List<Sent> sentSince(long millis) {
    return sent.stream().filter(frame -> frame.atMillis() > millis).toList();
  }
}
