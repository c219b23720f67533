package org.tidewater.replica;

import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import java.util.function.Consumer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;

/** The second step of a fresh look-up, which only an instruction that is still open needs. */
public final class LookUp {
  /** Runs an action on the replica's loop, later. */
  public interface Timer {
    void after(long millis, Runnable action);
  }

  private final Replica replica;
  private final ClientId client;
  private final Instruction own;
  private final Timer timer;
  private final Consumer<Answer<Instruction>> done;
  private boolean answered;

  private LookUp(
      Replica replica,
      ClientId client,
      Instruction own,
      Timer timer,
      Consumer<Answer<Instruction>> done) {
    this.replica = replica;
    this.client = client;
    this.own = own;
    this.timer = timer;
    this.done = done;
  }

  /**
   * Gives the instruction as it is once every settlement that anybody has been told of is booked. A
   * block's order is brief, since many look-ups may wait.
   *
   * @param own from a fresh read of this ledger alone
   * @param done runs once, and may run inside this call
   */
  public static void freshen(
      Replica replica,
      ClientId client,
      Instruction own,
      Timer timer,
      Consumer<Answer<Instruction>> done) {
    Set<Tree> trees = own.treesToAsk(replica.agreedMillis());
    if (trees.isEmpty()) {
      done.accept(new Answer.Ok<>(own));
      return;
    }
    new LookUp(replica, client, own, timer, done).ask(trees);
  }

  private void ask(Set<Tree> trees) {
    // No settlement can have changed one that is pending. It asks all the same, or its parents
    // could tell from their SYNCs when an instruction that is being watched stops being short.
    replica.readFresh(
        trees,
        own.order() instanceof Order.Settle settle ? settle.scope() : Scope.NETWORK,
        this::find,
        found ->
            answer(found.equals(new Answer.Failed<>(Failure.NOT_FRESH)) ? outOfTime(own) : found));
    if (own.isDecided()) {
      awaitOtherLeg(own);
    }
  }

  /** The outcome is known here, so a silent parent holds it up only until the leg is overdue. */
  private void awaitOtherLeg(Instruction latest) {
    long nowMillis = replica.agreedMillis();
    if (latest.status().isFinal() || latest.isOverdue(nowMillis)) {
      answer(new Answer.Ok<>(latest));
      return;
    }
    if (!latest.isDecided() || latest.status() != Status.LOCKED) {
      return; // Its other leg was refunded, and only the parents can say how it ends.
    }
    timer.after(
        Math.clamp(latest.dueMillis() - nowMillis + 1, 1, Instruction.OTHER_LEG_MILLIS),
        () -> {
          if (!answered
              && replica.readAsItStands(this::find) instanceof Answer.Ok(Instruction now)) {
            awaitOtherLeg(now);
          }
        });
  }

  private Instruction find(LedgerReader books) {
    return requireNonNullElse(books.lookUpBriefly(client, own.reference()), own);
  }

  private void answer(Answer<Instruction> answer) {
    if (!answered) {
      answered = true;
      done.accept(answer);
    }
  }

  /** The answer when no news has come in time. */
  public static Answer<Instruction> outOfTime(Instruction own) {
    return own.status() == Status.PENDING
        ? new Answer.Ok<>(own)
        : new Answer.Failed<>(Failure.NOT_FRESH);
  }
}
