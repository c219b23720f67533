package org.tidewater.simulator.world;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.tidewater.replica.Host;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Clock;
import org.tidewater.replica.port.HostId;
import org.tidewater.replica.port.Network;
import org.tidewater.replica.port.Observer;
import org.tidewater.replica.port.Ports;
import org.tidewater.replica.port.ThreadTime;
import org.tidewater.simulator.world.Violation.Promise;

/** One life of a real host on a machine, from its start to its crash, and its event loop. */
final class HostProcess implements Clock, Network, Background, Observer {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int TURN_MICROS = 20;
  private static final long LOAD_SPELL_MICROS = 700_000;
  private static final int THREAD_TIME_MILLIS = 500;

  private final SimulatedMachine machine;
  private final World world;
  private final Scheduler timeline;
  private final Dice dice;
  private final Dice backgroundDice;
  private final long monotonicOffsetMillis;
  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private final List<byte[]> sentInTurn = new ArrayList<>();
  private @Nullable Host host;
  private @Nullable Job syncUnderWay;
  private boolean alive = true;
  private boolean haltExpected;
  private boolean inTurn;
  private long busyUntilMicros;
  private long clockStepMillis;

  /** A turn takes no time on the timeline, but its host must see how long its syncs took. */
  private long syncedMicros;

  /** A sync beside the loop is run when it ends, so the clock is put back for its start. */
  private long besideMicros;

  private long wakeMicros = NEVER;
  private long ranMicros;
  private long deniedMicros;
  private ThreadTime threadTime = ThreadTime.NONE;

  HostProcess(SimulatedMachine machine, World world, Dice dice) {
    this.machine = machine;
    this.world = world;
    this.timeline = world.timeline();
    this.dice = dice;
    this.backgroundDice = dice.fork("background");
    this.monotonicOffsetMillis = dice.nextInt(1_000_000);
  }

  /** Half of all lives prepare every entry, so the digests compare those that do with the rest. */
  @Override
  public int leastBytesAhead() {
    return monotonicOffsetMillis % 2 == 0 ? 1 : NO_SPARE_CORE;
  }

  void open() {
    MountedDisk disk = new MountedDisk(machine.drive(), this, world.trace());
    try {
      host = Host.open(machine.config(), new Ports(this, this, disk, dice::fork, this, this));
    } catch (IOException | RuntimeException e) {
      halted(e);
    }
    wake();
  }

  @Nullable Host host() {
    return host;
  }

  boolean isAlive() {
    return alive;
  }

  void die() {
    alive = false;
  }

  void input(Runnable input) {
    inputs.add(input);
    wake();
  }

  /** Turns as soon as the loop is free. What arrives while it is busy shares one turn. */
  void wake() {
    wakeAt(timeline.micros());
  }

  boolean survives(CrashPoint operation) {
    if (alive) {
      machine.count(operation);
    }
    return alive;
  }

  void expectHalt() {
    haltExpected = true;
  }

  void waitForSync() {
    besideMicros = 0;
    if (inTurn) {
      busyUntilMicros += machine.syncMicros();
      syncedMicros = Math.max(syncedMicros, timeline.micros()) + machine.syncMicros();
    }
  }

  private void wakeAt(long micros) {
    long when = Math.max(micros, busyUntilMicros);
    if (when < wakeMicros) {
      wakeMicros = when;
      timeline.at(when, this::turnIfDue);
    }
  }

  private void turnIfDue() {
    if (timeline.micros() < wakeMicros) {
      return;
    }
    wakeMicros = NEVER;
    if (!alive || host == null || machine.isPaused()) {
      return;
    }
    busyUntilMicros =
        timeline.micros() + Math.min(TURN_MICROS, machine.syncMicros()) + machine.extraTurnMicros();
    noteThreadTime();
    try {
      for (int left = inputs.size(); left > 0 && alive; left--) {
        inputs.remove().run();
      }
      inTurn = true;
      long nextMillis = alive ? host.turn() : NEVER;
      if (nextMillis != NEVER) {
        wakeAt((nextMillis - monotonicOffsetMillis) * 1_000);
      }
    } catch (RuntimeException e) {
      halted(e);
    }
    inTurn = false;
    machine.turned(host, sentInTurn);
    sentInTurn.clear();
  }

  private void noteThreadTime() {
    if (monotonicMillis() >= threadTime.atMillis() + THREAD_TIME_MILLIS) {
      threadTime = new ThreadTime(monotonicMillis(), ranMicros, deniedMicros);
    }
    ranMicros += TURN_MICROS;
    deniedMicros += machine.extraTurnMicros();
  }

  @Override
  public ThreadTime threadTime() {
    return threadTime;
  }

  @Override
  public long monotonicMillis() {
    return monotonicOffsetMillis
        + (Math.max(timeline.micros(), syncedMicros) - besideMicros) / 1_000;
  }

  @Override
  public long wallMillis() {
    return timeline.wallMillis() + machine.clockErrorMillis() + clockStepMillis;
  }

  @Override
  public int busyPercent() {
    return machine.busyPercent();
  }

  /** It changes at random, but never with the work, which privacy's twin runs must not show. */
  @Override
  public int fullPercent() {
    long spell = timeline.micros() / LOAD_SPELL_MICROS;
    return new SplittableRandom(monotonicOffsetMillis + spell).nextInt(40, 101);
  }

  void stepClock(long millis) {
    clockStepMillis += millis;
  }

  @Override
  public long uptimeMillis() {
    return monotonicMillis() + machine.driftMillis();
  }

  @Override
  public void send(HostId to, byte[] packet) {
    if (survives(CrashPoint.ANY)) {
      world.trace().absorb(packet);
      sentInTurn.add(packet);
      world.wires().between(machine.id(), to).send(packet, busyUntilMicros);
    }
  }

  @Override
  public void execute(Runnable work, Runnable completion) {
    long workMicros = timeline.micros() + backgroundDice.anyScale(100, 100_000);
    long completionMicros = workMicros + backgroundDice.anyScale(100, 100_000);
    // Both go through the loop's queue, so that a pause stops them too.
    timeline.at(workMicros, () -> input(work));
    timeline.at(completionMicros, () -> input(completion));
  }

  /** The disk gets the batch only at the end, so a crash meanwhile loses all of it. */
  @Override
  public Job beginAtOnce(Runnable work) {
    FutureTask<?> task = new FutureTask<>(work, null);
    long syncMicros = machine.syncMicros();
    long wakingMicros =
        Math.min(syncMicros, SimulatedMachine.SLOWEST_SOUND_SYNC_MICROS)
            * (backgroundDice.anyScale(1, 10) - 1);
    Runnable timed =
        () -> {
          besideMicros = syncMicros;
          task.run();
          besideMicros = 0;
        };
    timeline.at(timeline.micros() + syncMicros + wakingMicros, () -> input(timed));
    syncUnderWay =
        new Job() {
          @Override
          public boolean isDone() {
            return task.isDone();
          }

          @Override
          public void await() {
            task.run();
            syncUnderWay = null;
          }
        };
    return syncUnderWay;
  }

  @Nullable Job syncUnderWay() {
    return syncUnderWay;
  }

  @Override
  public void notice(String text) {
    if (alive) {
      machine.log(text);
    }
  }

  @Override
  public void warn(String text) {
    notice("warning: " + text);
  }

  @Override
  public void halted(Exception cause) {
    if (!alive) {
      return;
    }
    machine.log("halted: " + cause);
    machine.kill();
    if (!haltExpected) {
      timeline.soon(() -> {
        throw Promise.NO_HALT.broken(machine.id() + " halted: " + cause).causedBy(cause);
      });
    }
  }
}
