package org.tidewater.server.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.Fitness;
import org.tidewater.replica.answer.KeeperStatus;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.answer.StoreStatus;
import org.tidewater.replica.backup.Backup;
import org.tidewater.replica.log.Position;
import org.tidewater.server.http.read.EventSource;

/**
 * A real ledger with no consensus, which fails as a test tells it to. Replicas of one ledger share
 * it.
 */
final class ScriptedReplica implements Replica {
  /** The next calls fail in these ways. An unknown outcome is a write that did take effect. */
  final Queue<Failure> failures = new ConcurrentLinkedQueue<>();

  /** Committed elsewhere, and applied here only when the next call is answered. */
  final Queue<Command> missed = new ConcurrentLinkedQueue<>();

  /** Logged just before the next write, so no read before that shows it. */
  final Queue<Command> beforeNextWrite = new ConcurrentLinkedQueue<>();

  /** Logged just after the next write. */
  final Queue<Command> afterNextWrite = new ConcurrentLinkedQueue<>();

  final AtomicInteger submissions = new AtomicInteger();

  /** While false, it answers nothing and shows no events, like a replica that is cut off. */
  volatile boolean connected = true;

  volatile boolean disksOld;

  /** While false, its leader waits for a parent's word. */
  volatile boolean open = true;

  /** While true, it has a leader but holds its answers back. */
  volatile boolean slow;

  /** While true, it sits on writes and says that their outcome is unknown. Later they arrive. */
  volatile boolean delaying;

  /** The same, for the next write only. */
  volatile boolean delayingOnce;

  /** While true, it carries writes out and keeps their answers, to give them all together. */
  volatile boolean answeringLate;

  /** While true, a stream's read of its events meets a damaged page. */
  volatile boolean damaged;

  /** While true, it carries writes out and gives no results, which is a bug to the server. */
  volatile boolean losingResults;

  /** How far this machine's clock is ahead of the ledger's time. */
  volatile long clockErrorMillis;

  /** Unless it is 0, the time that the replicas agree on. */
  volatile long stoppedAtMillis;

  /** While true, no other ledger answers a SYNC. */
  volatile boolean cutOffAbove;

  /** While true, a read that asks another ledger is never answered. */
  volatile boolean waitingAbove;

  /** While true, a tick is never answered. */
  volatile boolean losingTicks;

  volatile boolean diverged;

  /** Runs in each read of the books as they stand, to make it take time. */
  volatile Runnable duringRead = () -> {};

  /** While true, it has caught up but knows no leader, as in any election. */
  volatile boolean electing;

  /** It is copying a peer when it is next asked, and then no more. */
  final AtomicBoolean copying = new AtomicBoolean();

  /** While true, no peer has confirmed its books. Those that wait are then told {@link #sound}. */
  volatile boolean unconfirmed;

  volatile boolean sound = true;
  final Queue<Consumer<Boolean>> awaitingConfirmation = new ConcurrentLinkedQueue<>();

  volatile Set<ClockAlarm> clockAlarms = Set.of();
  volatile int leader;
  volatile int term = 1;

  private final Ledger ledger;
  private final int place;
  private final Queue<Runnable> calls = new ArrayDeque<>();
  private final Queue<Runnable> lateAnswers = new ArrayDeque<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final List<Command.Request> delayed = new CopyOnWriteArrayList<>();
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private long seenOutcomes;
  private int seenTerm = 1;

  ScriptedReplica(Ledger ledger, int place) {
    this.ledger = ledger;
    this.place = place;
  }

  /** What the ledger says to the writes that were delayed. */
  List<Result> deliverDelayed() {
    return locked(books ->
        delayed.stream().map(late -> books.apply(System.currentTimeMillis(), late)).toList());
  }

  /** A call that is made during a turn is answered in the next. */
  void turn() {
    while (!unconfirmed && !awaitingConfirmation.isEmpty()) {
      awaitingConfirmation.remove().accept(sound);
    }
    while (!answeringLate && !lateAnswers.isEmpty()) {
      lateAnswers.remove().run();
    }
    for (int due = calls.size(); due > 0 && connected && !slow; due--) {
      calls.remove().run();
    }
    if (seenTerm != term) {
      seenTerm = term;
      leaderListeners.forEach(Runnable::run);
    }
    long outcomes = locked(Ledger::newsCount);
    if (connected && outcomes != seenOutcomes) {
      seenOutcomes = outcomes;
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    submissions.incrementAndGet();
    while (!beforeNextWrite.isEmpty()) {
      missed.add(beforeNextWrite.remove());
    }
    if (delaying || delayingOnce) {
      delayingOnce = false;
      delayed.addAll(requests);
      calls.add(() -> done.accept(new Answer.Failed<>(Failure.UNKNOWN_OUTCOME)));
      return;
    }
    call(
        books ->
            awaited.getAsBoolean()
                ? books.applyAll(System.currentTimeMillis(), List.copyOf(requests))
                : List.<Result>of(),
        answer -> {
          while (!afterNextWrite.isEmpty()) {
            missed.add(afterNextWrite.remove());
          }
          if (!awaited.getAsBoolean()) {
            done.accept(new Answer.Failed<>(Failure.UNKNOWN_OUTCOME));
          } else if (answeringLate) {
            lateAnswers.add(() -> done.accept(answer));
          } else {
            done.accept(losingResults ? new Answer.Ok<>(List.of()) : answer);
          }
        });
  }

  @Override
  public <T> void readFresh(
      Set<Tree> trees, Scope scope, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    if (cutOffAbove && !trees.isEmpty()) {
      calls.add(() -> done.accept(new Answer.Failed<>(Failure.NOT_FRESH)));
    } else if (!waitingAbove || trees.isEmpty()) {
      call(query, done, false);
    }
  }

  @Override
  public <T> Answer<T> readAsItStands(Function<LedgerReader, T> query) {
    duringRead.run();
    T found = locked(query);
    if (damaged && found instanceof EventSource.Run) {
      throw new PageLostException(Series.OUTCOMES, 0);
    }
    return new Answer.Ok<>(found);
  }

  @Override
  public void awaitFresh(Set<Tree> trees, Consumer<Answer<Boolean>> done) {
    readFresh(trees, _ -> true, done);
  }

  @Override
  public void awaitNotices(Consumer<Answer<Boolean>> done) {
    awaitFresh(Set.of(Tree.SECURITIES), done);
  }

  @Override
  public void whenConfirmed(Consumer<Boolean> done) {
    if (unconfirmed) {
      awaitingConfirmation.add(done);
    } else {
      done.accept(sound);
    }
  }

  @Override
  public Position mark() {
    return Position.START;
  }

  @Override
  public long agreedMillis() {
    return stoppedAtMillis != 0 ? stoppedAtMillis : System.currentTimeMillis() - clockErrorMillis;
  }

  @Override
  public Set<ClockAlarm> clockAlarms() {
    return clockAlarms;
  }

  @Override
  public void tick(Consumer<Answer<List<Result>>> done) {
    if (!losingTicks) {
      call(books -> List.of(books.apply(agreedMillis(), new Command.Tick())), done);
    }
  }

  @Override
  public LedgerName name() {
    return ledger.config().name();
  }

  @Override
  public void keepUp() {}

  @Override
  public void onEvents(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void onLeader(Runnable listener) {
    leaderListeners.add(listener);
  }

  @Override
  public StoreStatus objectStore() {
    return new StoreStatus(0, 0, 0, 0, Set.of());
  }

  @Override
  public boolean lacksHistory() {
    return false;
  }

  @Override
  public boolean isCopying() {
    return copying.getAndSet(false);
  }

  @Override
  public Fitness fitness() {
    return disksOld ? Fitness.DISKS_OLD : Fitness.of(inspect().recovery());
  }

  @Override
  public ReplicaStatus status() {
    ReplicaStatus.Phase phase =
        leader == place ? ReplicaStatus.Phase.LEADER : ReplicaStatus.Phase.FOLLOWER;
    return new ReplicaStatus(
        name(),
        place,
        diverged
            ? ReplicaStatus.Phase.DIVERGED
            : connected ? phase : ReplicaStatus.Phase.CATCHING_UP,
        connected && !electing ? OptionalInt.of(leader) : OptionalInt.empty(),
        term,
        0,
        0,
        calls.size());
  }

  @Override
  public Ledger inspect() {
    return ledger;
  }

  @Override
  public boolean vouchForDisk() {
    connected = true;
    return true;
  }

  @Override
  public boolean vouchForClocks() {
    open = true;
    return true;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean excuse(LedgerName child) {
    var _ = locked(books -> books.apply(0, new Command.Excused(child)));
    return true;
  }

  @Override
  public boolean handOver(int successor) {
    leader = successor;
    return true;
  }

  @Override
  public void backUp(Consumer<Answer<Backup>> done) {
    call(books -> Backup.of(books, Position.START), done);
  }

  private <T> void call(Function<? super Ledger, T> work, Consumer<Answer<T>> done) {
    call(work, done, true);
  }

  private <T> void call(
      Function<? super Ledger, T> work, Consumer<Answer<T>> done, boolean writes) {
    calls.add(() -> {
      while (!missed.isEmpty()) {
        var _ = locked(books -> books.apply(System.currentTimeMillis(), missed.remove()));
      }
      Failure failure =
          writes || failures.peek() != Failure.UNKNOWN_OUTCOME ? failures.poll() : null;
      T value = failure == null || failure == Failure.UNKNOWN_OUTCOME ? locked(work) : null;
      done.accept(failure == null ? new Answer.Ok<>(value) : new Answer.Failed<>(failure));
    });
  }

  private <T> T locked(Function<? super Ledger, T> work) {
    synchronized (ledger) {
      return work.apply(ledger);
    }
  }

  @Override
  public boolean rebuild() {
    return false;
  }

  @Override
  public List<LedgerName> tooLateFor() {
    return List.of();
  }

  @Override
  public boolean countFunds(int funds) {
    return true;
  }

  @Override
  public boolean acceptLoss() {
    return false;
  }

  @Override
  public boolean isSilent(LedgerName neighbour) {
    return false;
  }

  @Override
  public KeeperStatus keeper() {
    return KeeperStatus.NONE;
  }
}
