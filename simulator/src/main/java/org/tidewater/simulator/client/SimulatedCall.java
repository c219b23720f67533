package org.tidewater.simulator.client;

import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.simulator.fault.Faults;
import org.tidewater.simulator.layout.Cluster;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.SimulatedMachine;

/** One batch of requests, sent to one replica after another until one of them answers it. */
final class SimulatedCall {
  /** Hears how each try goes. */
  interface Caller {
    /** Builds the requests for one more try. */
    List<? extends Command.Request> requests();

    default void changedNothing() {}

    /** Whether it takes this answer as a reason to try again. */
    default boolean isPutOff(List<Result> results) {
      return false;
    }

    /** Once: when it reached an unharmed replica or an answer, had it started when it was due. */
    default void gotThrough(long wallMillis) {}

    /** May be called more than once, because an impatient client has several tries alive. */
    void answered(List<Result> results);
  }

  private static final long RETRY_MILLIS = 150;

  private final Cluster cluster;
  private final ClientHistory history;
  private final Faults faults;
  private final LedgerName ledger;
  private final Caller caller;
  private final boolean staysWhenPutOff;
  private long patienceMillis;
  private int nextReplica;
  private int tries;
  private long epoch;
  private boolean answered;
  private long overdueMillis;
  private boolean stranded = true;

  SimulatedCall(
      Cluster cluster,
      ClientHistory history,
      Faults faults,
      LedgerName ledger,
      Dice dice,
      long patienceMillis,
      Caller caller) {
    this.cluster = cluster;
    this.history = history;
    this.faults = faults;
    this.ledger = ledger;
    this.nextReplica = 1 + dice.nextInt(cluster.group(ledger).size());
    this.staysWhenPutOff = nextReplica % 2 == 0;
    this.patienceMillis = patienceMillis;
    this.caller = caller;
  }

  SimulatedCall inEpoch(long ofProfile) {
    epoch = ofProfile;
    return this;
  }

  SimulatedCall firstToLeader(boolean wanted) {
    if (wanted) {
      nextReplica = cluster.leader(ledger).map(cluster.group(ledger)::indexOf).orElse(nextReplica);
    }
    return this;
  }

  /** It starts after it was due if the product was slow to answer the call that it follows. */
  void start(long dueMillis) {
    history.callBegan();
    overdueMillis = Math.max(0, cluster.world().timeline().wallMillis() - dueMillis);
    send();
  }

  private void send() {
    int thisTry = ++tries;
    List<SimulatedMachine> group = cluster.group(ledger);
    int asked = nextReplica++ % group.size();
    SimulatedMachine machine = group.get(asked);
    if (!machine.isUp()) {
      retry(thisTry, RETRY_MILLIS);
      return;
    }
    if (!faults.isHarmed(machine)) {
      gotThrough();
    }
    List<? extends Command.Request> requests =
        caller.requests().stream().map(request -> Command.InEpoch.of(epoch, request)).toList();
    machine.call(
        ledger,
        replica ->
            replica.submit(requests, answer -> machine.reply(() -> hear(thisTry, asked, answer))));
    retry(thisTry, patienceMillis);
    patienceMillis = Math.min(4 * patienceMillis + 1, Replica.TIMEOUT_MILLIS);
  }

  private void hear(int thisTry, int asked, Answer<List<Result>> answer) {
    switch (answer) {
      case Answer.Ok<List<Result>>(List<Result> results) when caller.isPutOff(results) -> {
        cluster.world().trace().note(() -> ledger + " puts a call off: " + results);
        nextReplica = staysWhenPutOff ? asked : nextReplica;
        patienceMillis = Math.min(patienceMillis, SimulatedClients.PATIENCE_MILLIS);
        caller.changedNothing();
        retry(thisTry, RETRY_MILLIS);
      }
      case Answer.Ok<List<Result>>(List<Result> results) -> {
        gotThrough();
        if (!answered) {
          answered = true;
          history.callEnded();
        }
        caller.answered(results);
      }
      case Answer.Failed<List<Result>>(Failure failure) -> {
        cluster.world().trace().note(() -> "a call fails at " + ledger + ": " + failure);
        if (failure != Failure.UNKNOWN_OUTCOME) {
          caller.changedNothing();
        }
        retry(thisTry, RETRY_MILLIS);
      }
    }
  }

  private void gotThrough() {
    if (stranded) {
      stranded = false;
      caller.gotThrough(cluster.world().timeline().wallMillis() - overdueMillis);
    }
  }

  private void retry(int afterTry, long delayMillis) {
    cluster
        .world()
        .timeline()
        .afterMillis(
            delayMillis,
            () -> {
              if (!answered && tries == afterTry) {
                send();
              }
            });
  }
}
