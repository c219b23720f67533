package org.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Rules;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Host;
import org.tidewater.replica.Replica;
import org.tidewater.replica.config.Arrival;
import org.tidewater.replica.config.HostConfig;
import org.tidewater.replica.port.Background;
import org.tidewater.replica.port.Disk;
import org.tidewater.replica.port.HostId;

/** One simulated machine: a drive, a wall clock and at most one running host. */
public final class SimulatedMachine {
  static final int SLOWEST_SOUND_SYNC_MICROS = 2_000;

  /** Hears what happens on a machine. It is never called inside a turn. */
  public interface Watcher {
    /** The host may have died during this turn. */
    default void turned(SimulatedMachine machine, Host host) {}

    /** What left it in a turn, even one that ended in a crash. It comes before {@link #turned}. */
    default void sent(SimulatedMachine machine, List<byte[]> packets) {}

    default void received(SimulatedMachine machine, HostId from, byte[] packet) {}

    default void logged(SimulatedMachine machine, String line) {}
  }

  private final World world;

  private final Dice dice;
  private final Drive drive;
  private final List<Watcher> watchers = new ArrayList<>();
  private HostConfig config;
  private Predicate<HostId> understands = _ -> true;
  private @Nullable HostProcess process;
  private int starts;
  private int pauses;
  private int syncMicros;
  private int extraTurnMicros;
  private int busyPercent;
  private long clockErrorMillis;
  private long driftMillis;
  private int operationsLeft;
  private CrashPoint fatal = CrashPoint.ANY;
  private Runnable doom = () -> {};
  private int highestLevel = Dialect.OF_THIS_RELEASE.highest();
  private boolean diskSuspect;

  public SimulatedMachine(World world, HostConfig config) {
    this.world = world;
    this.config = config;
    this.dice = world.dice().fork("machine " + config.id());
    this.drive = new Drive(dice.fork("drive"));
    this.syncMicros = dice.between(100, SLOWEST_SOUND_SYNC_MICROS);
    world
        .wires()
        .attach(config.id(), new Endpoint(this::receive, this::isUp, this::lost, this::refused));
  }

  public HostId id() {
    return config.id();
  }

  public HostConfig config() {
    return config;
  }

  public Drive drive() {
    return drive;
  }

  public void watch(Watcher watcher) {
    watchers.add(watcher);
  }

  /** Starts a host on whatever the drive holds, unless one is running. */
  public void start() {
    if (!isUp()) {
      process = new HostProcess(this, world, dice.fork("start " + ++starts));
      process.open();
    }
  }

  /** Its drive is now under those rules, and its next start will be. */
  public void putUnder(Rules rules, Arrival arrival) {
    highestLevel = Math.max(highestLevel, rules.dialect().highest());
    config = config.under(rules).after(arrival);
  }

  /** Ends the host, and opens its drive under the next rules, as one process does in a switch. */
  public void switchTo(Rules rules, Arrival arrival) {
    kill();
    putUnder(rules, arrival);
    start();
    putUnder(rules, Arrival.stored(arrival.stops()));
  }

  /** Its next start lists these replicas as the ones that should lead its ledgers. */
  public void listLeaders(List<Integer> leaders) {
    config =
        new HostConfig(
            id(),
            config.replicas().stream().map(replica -> replica.ledBy(leaders)).toList(),
            config.tuning());
  }

  /** Drops any other host's packets, as a greeting that is refused would. */
  public void understandOnly(Predicate<HostId> hosts) {
    understands = hosts;
  }

  /** Runs on the host's loop, if it is running. */
  public void onLoop(Consumer<Host> task) {
    host().ifPresent(host -> input(() -> task.accept(host)));
  }

  /** The drive as an operator's tool sees it while no host runs. */
  public Disk mount() {
    return new MountedDisk(drive, new HostProcess(this, world, dice.fork("tool")), world.trace());
  }

  /** Ends the process. Its unsynced writes stay in the page cache, and stay unsynced. */
  public void kill() {
    end();
    world.wires().hangUp(id());
  }

  private void end() {
    operationsLeft = 0;
    if (process != null) {
      process.die();
    }
  }

  /** Ends the process, and loses or tears its unsynced writes. */
  public void cutPower() {
    end();
    drive.losePower();
  }

  /** Runs {@code doom} just before the n-th such operation from now; 0 disarms it. */
  public void at(int n, CrashPoint operation, Runnable doom) {
    this.fatal = operation;
    this.operationsLeft = n;
    this.doom = doom;
  }

  public void pause() {
    pauses++;
  }

  public void resume() {
    if (--pauses == 0 && process != null) {
      process.wake();
    }
  }

  public boolean isPaused() {
    return pauses > 0;
  }

  public boolean isUp() {
    return process != null && process.isAlive();
  }

  public boolean isCaughtUp() {
    return isServing()
        && host().orElseThrow().replicas().stream().noneMatch(replica -> replica.lacksHistory());
  }

  /** It may still be fetching old postings, which excuses nothing. */
  public boolean isServing() {
    return host()
        .filter(host -> host.replicas().stream().allMatch(replica -> replica.status().isCaughtUp()))
        .isPresent();
  }

  /** Notes that the drive has lost synced data. That lasts until the host has caught up. */
  public void suspectDisk() {
    diskSuspect = true;
  }

  /** Of any release that it has run. */
  public int highestLevel() {
    return highestLevel;
  }

  public boolean isDiskSuspect() {
    return diskSuspect;
  }

  public long clockErrorMillis() {
    return clockErrorMillis;
  }

  /** The part of the clock's error that its process cannot tell from time passing. */
  long driftMillis() {
    return driftMillis;
  }

  /**
   * Moves the wall clock alone, as a time service does, and returns how to move it back. The next
   * process starts without the error, which it could not tell from an outage.
   */
  public Runnable stepClock(long millis) {
    HostProcess running = process;
    if (running == null) {
      return () -> {};
    }
    running.stepClock(millis);
    return () -> running.stepClock(-millis);
  }

  /** Moves the uptime with it, so that a running process believes the error at once. */
  public void shiftClock(long millis) {
    clockErrorMillis += millis;
    driftMillis += millis;
  }

  public int syncMicros() {
    return syncMicros;
  }

  /** At zero, the machine takes no time for anything. */
  public void setSyncMicros(int syncMicros) {
    this.syncMicros = syncMicros;
  }

  /** As when other work takes its processors. A negative time undoes that. */
  public void slowTurnsBy(int micros) {
    extraTurnMicros += micros;
  }

  /** What its hosts read of the machine's load. It slows nothing. */
  public void setBusyPercent(int percent) {
    busyPercent = percent;
  }

  int busyPercent() {
    return busyPercent;
  }

  int extraTurnMicros() {
    return extraTurnMicros;
  }

  public Optional<Host> host() {
    return Optional.ofNullable(process).filter(HostProcess::isAlive).map(HostProcess::host);
  }

  public Optional<Replica> replica(LedgerName ledger) {
    return host().map(host -> host.replica(ledger));
  }

  /** Makes a client's call on the host's loop, if it is running. */
  public void call(LedgerName ledger, Consumer<Replica> call) {
    replica(ledger).ifPresent(replica -> input(() -> call.accept(replica)));
  }

  /** As when a card moves that host. A machine that is down hears nothing. */
  public void hearOfReplacement(HostId replaced) {
    host().ifPresent(host -> input(() -> host.replaced(replaced)));
  }

  /** Passes an answer from inside a turn to its client, unless the process has just died. */
  public void reply(Runnable answer) {
    if (isUp()) {
      world.timeline().soon(answer);
    }
  }

  void receive(HostId from, byte[] packet) {
    if (!understands.test(from)) {
      return;
    }
    watchers.forEach(watcher -> watcher.received(this, from, packet));
    host().ifPresent(host -> input(() -> host.receive(from, packet)));
  }

  void lost(HostId peer) {
    host().ifPresent(host -> input(() -> host.lost(peer)));
  }

  private void refused(HostId peer) {
    host().ifPresent(host -> input(() -> host.refused(peer)));
  }

  void count(CrashPoint operation) {
    boolean counts = fatal == CrashPoint.ANY || fatal == operation;
    if (counts && operationsLeft > 0 && --operationsLeft == 0) {
      doom.run();
    }
  }

  /** The sync that the host has begun beside its loop, and has not yet seen end. */
  public Optional<Background.Job> syncUnderWay() {
    return Optional.ofNullable(process).map(HostProcess::syncUnderWay);
  }

  void turned(Host host, List<byte[]> packets) {
    watchers.forEach(watcher -> watcher.sent(this, packets));
    diskSuspect = diskSuspect && !isServing();
    watchers.forEach(watcher -> watcher.turned(this, host));
  }

  void log(String line) {
    world.trace().note(() -> id() + ": " + line);
    world.timeline().soon(() -> watchers.forEach(watcher -> watcher.logged(this, line)));
  }

  private void input(Runnable input) {
    if (process != null) {
      process.input(input);
    }
  }

  @Override
  public String toString() {
    return id().toString();
  }
}
