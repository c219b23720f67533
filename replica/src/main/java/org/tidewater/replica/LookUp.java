package org.tidewater.replica;

import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import java.util.function.Consumer;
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
  private LookUp() {}

  /**
   * Gives the instruction as it is once every settlement that anybody has been told of is booked. A
   * block's order is brief, since many look-ups may wait.
   *
   * @param own from a fresh read of this ledger alone
   * @param done may run inside this call
   */
  public static void freshen(
      Replica replica, ClientId client, Instruction own, Consumer<Answer<Instruction>> done) {
    Set<Tree> trees = own.treesToAsk(replica.agreedMillis());
    if (trees.isEmpty()) {
      done.accept(new Answer.Ok<>(own));
      return;
    }
    // No settlement can have changed one that is pending. It asks all the same, or its parents
    // could tell from their SYNCs when an instruction that is being watched stops being short.
    replica.readFresh(
        trees,
        own.order() instanceof Order.Settle settle ? settle.scope() : Scope.NETWORK,
        books -> requireNonNullElse(books.lookUpBriefly(client, own.reference()), own),
        answer ->
            done.accept(
                answer.equals(new Answer.Failed<>(Failure.NOT_FRESH)) ? outOfTime(own) : answer));
  }

  /** The answer when no news has come in time. */
  public static Answer<Instruction> outOfTime(Instruction own) {
    return own.status() == Status.PENDING
        ? new Answer.Ok<>(own)
        : new Answer.Failed<>(Failure.NOT_FRESH);
  }
}
