package org.tidewater.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.config.ReplicaConfig;
import org.tidewater.replica.log.Position;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.port.Sealer;
import org.tidewater.replica.port.ThreadTime;
import org.tidewater.replica.seal.LedgerKey;

/** One host of a {@link Rig}, with its disk and clock. */
final class Machine implements Background, Clock, Observer {
  HostConfig config;
  final List<String> warnings = new ArrayList<>();
  final List<String> notices = new ArrayList<>();
  MemoryDisk disk = new MemoryDisk();

  /** Whether its process keeps its mark apart from the disk. If not, both go back together. */
  boolean keepsMark;

  Host host;
  Exception haltedBy;
  long clockErrorMillis;

  /** Time that its monotonic clock has not counted. Its process believes a step of this much. */
  long suspendedMillis;

  int stolenPercent;
  int busyPercent;

  /** The share of the time in which its loop wants a processor, and the share of that it gets. */
  int wantedPercent = 10;

  int grantedPercent = 100;

  /** If set, it reads its input and turns only so often. */
  int turnMillis;

  boolean paused;
  boolean backgroundHeld;

  /** A sync beside the loop then ends only when the loop waits for it. */
  boolean syncsHeld;

  int syncsAwaited;

  private final Rig rig;
  private final ArrayDeque<Runnable> background = new ArrayDeque<>();
  private Map<LedgerName, Position> marks = Map.of();
  private final ArrayDeque<Runnable> unread = new ArrayDeque<>();
  private long dueMillis;
  private long ranMicros;
  private long deniedMicros;
  private ThreadTime threadTime = ThreadTime.NONE;

  Machine(Rig rig, HostConfig config) {
    this.rig = rig;
    this.config = config;
  }

  @Override
  public int leastBytesAhead() {
    return 1;
  }

  void start() {
    long seed = rig.random.nextLong();
    Ports ports =
        new Ports(
            this,
            (to, packet) -> rig.carry(this, to, packet),
            disk,
            purpose -> new SplittableRandom(seed + purpose.hashCode()),
            this,
            this);
    try {
      host = Host.open(config.withMarks(marks), ports);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    haltedBy = null;
    dueMillis = 0;
  }

  /** From its next start, it has the rig's keeper and the key that this name stands for. */
  void useKey(String name) {
    ReplicaConfig kept = config.replicas().getFirst().keptBy(rig.keeper.config(name));
    config = new HostConfig(config.id(), List.of(kept), config.tuning());
    placeBookmarks(name);
  }

  /** From its next start, with the key that this name stands for. */
  void placeBookmarks(String name) {
    Sealer sealer =
        LedgerKey.draw(new Random(name.hashCode()))
            .sealer(
                LedgerKey.Use.BOOKMARK, new Random(config.id().value().hashCode() + rig.nowMillis));
    ReplicaConfig kept = config.replicas().getFirst().bookmarkedWith(sealer);
    config = new HostConfig(config.id(), List.of(kept), config.tuning());
  }

  /** Ends the process. What it wrote and did not sync stays readable. */
  void kill() {
    if (keepsMark && host != null) {
      marks = Map.of(ledger(), replica().mark());
    }
    host = null;
    background.clear();
    unread.clear();
  }

  void cutPower() {
    kill();
    disk.cutPower();
  }

  void restartWith(MemoryDisk other) {
    cutPower();
    disk = other;
    start();
  }

  boolean isRunning() {
    return host != null && !paused && haltedBy == null;
  }

  LedgerName ledger() {
    return config.replicas().getFirst().name();
  }

  Replica replica() {
    dueMillis = 0;
    return host.replica(ledger());
  }

  ReplicaStatus status() {
    return host.replica(ledger()).status();
  }

  void receive(HostId from, byte[] packet) {
    if (turnMillis == 0) {
      host.receive(from, packet);
    } else {
      unread.add(() -> host.receive(from, packet));
    }
    dueMillis = 0;
  }

  void lost(Machine peer) {
    host.lost(peer.config.id());
    dueMillis = 0;
  }

  void refused(Machine peer) {
    host.refused(peer.config.id());
    dueMillis = 0;
  }

  void tick() {
    ranMicros += wantedPercent * grantedPercent / 10;
    deniedMicros += wantedPercent * (100 - grantedPercent) / 10;
    if (turnMillis > 0 && rig.nowMillis % turnMillis != 0) {
      return;
    }
    while (!unread.isEmpty()) {
      unread.remove().run();
    }
    if (!backgroundHeld && !background.isEmpty()) {
      background.remove().run();
      dueMillis = 0;
    }
    if (dueMillis <= monotonicMillis()) {
      dueMillis = host.turn();
    }
  }

  @Override
  public void execute(Runnable work, Runnable completion) {
    background.addAll(List.of(work, completion));
  }

  @Override
  public Job beginAtOnce(Runnable work) {
    if (!syncsHeld) {
      return Background.super.beginAtOnce(work);
    }
    return new Job() {
      @Override
      public boolean isDone() {
        return false;
      }

      @Override
      public void await() {
        syncsAwaited++;
        work.run();
      }
    };
  }

  @Override
  public long monotonicMillis() {
    return rig.nowMillis;
  }

  @Override
  public long wallMillis() {
    return rig.wallMillis() + clockErrorMillis;
  }

  @Override
  public long uptimeMillis() {
    return monotonicMillis() + suspendedMillis;
  }

  /** Puts the clock wrong in a way that its process cannot tell from time passing. */
  void driftTo(long errorMillis) {
    clockErrorMillis = errorMillis;
    suspendedMillis = errorMillis;
  }

  @Override
  public int stolenPercent() {
    return stolenPercent;
  }

  @Override
  public int busyPercent() {
    return busyPercent;
  }

  @Override
  public ThreadTime threadTime() {
    if (rig.nowMillis >= threadTime.atMillis() + 500) {
      threadTime = new ThreadTime(rig.nowMillis, ranMicros, deniedMicros);
    }
    return threadTime;
  }

  @Override
  public void notice(String text) {
    notices.add(text);
  }

  @Override
  public void warn(String text) {
    warnings.add(text);
  }

  @Override
  public void halted(Exception cause) {
    if (!disk.failing) {
      throw new AssertionError("halted", cause);
    }
    haltedBy = cause;
  }

  @Override
  public String toString() {
    return config.id()
        + (host == null
            ? " down"
            : " "
                + status()
                + " "
                + host.replica(ledger()).keeper()
                + " "
                + warnings.stream().distinct().toList());
  }
}
