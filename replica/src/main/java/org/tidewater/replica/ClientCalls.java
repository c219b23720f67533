package org.tidewater.replica;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.ClockAlarm;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.consensus.LogClock;
import org.tidewater.replica.log.Requests;
import org.tidewater.replica.log.Vote;
import org.tidewater.replica.member.GroupMember;
import org.tidewater.replica.read.FreshReads;
import org.tidewater.replica.write.OverloadFilter;
import org.tidewater.replica.write.Submissions;

/** The writes, reads and listeners of one replica's own clients. {@link Replica} describes each. */
final class ClientCalls {
  /** A host measures its stalls by its timers, so one is kept this near while clients write. */
  private static final int LOOK_IN_MILLIS = 50;

  private final HostContext loop;
  private final GroupMember member;
  private final Submissions submissions;
  private final FreshReads reads;
  private final Runnable wake;
  private final Runnable wakeForWrite;
  private final OverloadFilter overloadFilter = new OverloadFilter(new OwnGroup());
  private final List<Runnable> eventListeners = new ArrayList<>();
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private int notifiedLeader = Vote.NOBODY;
  private long notifiedOutcomes;
  private long lookInMillis;

  ClientCalls(
      HostContext loop,
      GroupMember member,
      Submissions submissions,
      FreshReads reads,
      Runnable wake,
      Runnable wakeForWrite) {
    this.wakeForWrite = wakeForWrite;
    this.loop = loop;
    this.member = member;
    this.submissions = submissions;
    this.reads = reads;
    this.wake = wake;
  }

  void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    if (requests.isEmpty()) {
      throw new IllegalArgumentException("a batch has at least one request");
    }
    forward(requests, awaited, done);
  }

  void tick(Consumer<Answer<List<Result>>> done) {
    forward(List.of(), () -> true, done);
  }

  private void forward(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    wakeForWrite.run();
    member.noteClient();
    lookInMillis = loop.nowMillis() + LOOK_IN_MILLIS;
    Consumer<Answer<List<Result>>> gate = onceConfirmed(Failure.UNKNOWN_OUTCOME, done);
    Consumer<Answer<List<Result>>> held = answer -> loop.later().accept(() -> gate.accept(answer));
    Failure failure = whyNotServing();
    if (failure != null) {
      held.accept(new Answer.Failed<>(failure));
    } else if (loop.store().isOverrun()) {
      held.accept(new Answer.Failed<>(Failure.OVERLOADED));
    } else {
      overloadFilter.submit(
          agreedMillis(), submissions.queuedMillis(loop.nowMillis()), requests, awaited, held);
    }
  }

  private final class OwnGroup implements OverloadFilter.Group {
    @Override
    public long nowMillis() {
      return loop.nowMillis();
    }

    @Override
    public LedgerReader books() {
      return member.ledger();
    }

    @Override
    public void log(
        List<? extends Command.Request> requests,
        BooleanSupplier awaited,
        Consumer<Answer<List<Result>>> done) {
      submissions.add(
          Requests.of(requests), loop.nowMillis(), Replica.TIMEOUT_MILLIS, awaited, done);
    }

    @Override
    public boolean isFullOnlyInAFlood() {
      return submissions.isFullOnlyInAFlood();
    }

    @Override
    public void catchUp(Consumer<Answer<List<Result>>> done) {
      readFresh(
          Set.of(),
          Scope.NETWORK,
          _ -> List.<Result>of(),
          answer ->
              done.accept(
                  answer.equals(new Answer.Failed<>(Failure.NOT_FRESH))
                      ? new Answer.Failed<>(Failure.UNAVAILABLE)
                      : answer));
    }
  }

  <T> void readFresh(
      Set<Tree> trees, Scope scope, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    readUnconfirmed(trees, scope, false, query, onceConfirmed(Failure.NOT_FRESH, done));
  }

  <T> void readUnconfirmed(
      Set<Tree> trees,
      Scope scope,
      boolean toTheRoot,
      Function<LedgerReader, T> query,
      Consumer<Answer<T>> done) {
    wake.run();
    member.noteClient();
    Consumer<Answer<Long>> held =
        barrier -> loop.later().accept(() -> runAfter(barrier, query, done));
    Failure failure = whyNotServing();
    if (failure == null) {
      reads.add(trees, scope, toTheRoot, loop.nowMillis() + Replica.TIMEOUT_MILLIS, held);
    } else {
      held.accept(new Answer.Failed<>(failure));
    }
  }

  /** A query that throws, as on a damaged page of history, still leaves its caller an answer. */
  private <T> void runAfter(
      Answer<Long> barrier, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    Answer<T> answer = new Answer.Failed<>(Failure.UNAVAILABLE);
    try {
      answer =
          barrier instanceof Answer.Failed<Long>(Failure failure)
              ? new Answer.Failed<>(failure)
              : readAsItStands(query);
    } finally {
      done.accept(answer);
    }
  }

  <T> Answer<T> readAsItStands(Function<LedgerReader, T> query) {
    keepUp();
    Failure failure = whyNotServing();
    return failure == null
        ? new Answer.Ok<>(query.apply(member.ledger()))
        : new Answer.Failed<>(failure);
  }

  /** Holds back a call's success, within the time that the call has from now. */
  private <T> Consumer<Answer<T>> onceConfirmed(Failure otherwise, Consumer<Answer<T>> done) {
    long deadlineMillis = loop.nowMillis() + Replica.TIMEOUT_MILLIS;
    return answer -> {
      if (answer instanceof Answer.Failed<T>) {
        done.accept(answer);
      } else {
        atTheGate(
            deadlineMillis,
            confirmed -> done.accept(confirmed ? answer : new Answer.Failed<>(otherwise)));
      }
    };
  }

  void whenConfirmed(long deadlineMillis, Consumer<Boolean> done) {
    if (member.isDiverged() || member.ledger().recovery().isServing()) {
      atTheGate(deadlineMillis, done);
    } else {
      // Such books show only why they do not serve, and the operator must be able to see that.
      member.confirmation().await(deadlineMillis, later(done));
    }
  }

  private Consumer<Boolean> later(Consumer<Boolean> done) {
    return confirmed -> loop.later().accept(() -> done.accept(confirmed));
  }

  private void atTheGate(long deadlineMillis, Consumer<Boolean> done) {
    if (member.isDiverged()) {
      done.accept(false);
    } else if (member.gate().isOpenToClients()) {
      done.accept(true);
    } else {
      member.gate().awaitForClient(deadlineMillis, later(done));
    }
  }

  private @Nullable Failure whyNotServing() {
    return member.departure().isUnderWay() ? Failure.UNAVAILABLE : member.fitness().refusal();
  }

  long agreedMillis() {
    long provedMillis = Math.max(reads.agreedMillis(), member.ledger().nowMillis());
    return Math.max(provedMillis, member.raft().clock().estimateMillis());
  }

  Set<ClockAlarm> clockAlarms() {
    Set<ClockAlarm> alarms = EnumSet.noneOf(ClockAlarm.class);
    LogClock clock = member.raft().clock();
    if (clock.isOwnClockWrong() || clock.isSplit()) {
      alarms.add(ClockAlarm.CLOCK_WRONG);
    }
    if (member.ledger().nowMillis() - clock.estimateMillis() > LogClock.ALARMING_MILLIS) {
      alarms.add(ClockAlarm.LOG_AHEAD);
    }
    return alarms;
  }

  long dueMillis(long nowMillis) {
    return lookInMillis > nowMillis ? lookInMillis : Long.MAX_VALUE;
  }

  int backlog() {
    return submissions.backlog();
  }

  void keepUp() {
    member.noteClient();
    if (member.hasUnapplied()) {
      wake.run();
    }
  }

  void onEvents(Runnable listener) {
    eventListeners.add(listener);
  }

  void onLeader(Runnable listener) {
    leaderListeners.add(listener);
  }

  /** Passes on what applying entries has brought. */
  void tell() {
    reads.finishThrough(member.appliedIndex());
    member.gate().releaseLodged();
    if (member.ledger().newsCount() != notifiedOutcomes && member.fitness().isCaughtUp()) {
      notifiedOutcomes = member.ledger().newsCount();
      eventListeners.forEach(loop.later());
    }
    if (member.raft().leader() != notifiedLeader) {
      notifiedLeader = member.raft().leader();
      leaderListeners.forEach(loop.later());
    }
  }
}
