package org.tidewater.server.http.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Waiting;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Status;
import org.tidewater.replica.LookUp;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.Refusals;

/** Looks one instruction up. One that the caller may not see is refused as if it were not there. */
public final class LookUps {
  private static final ApiError UNKNOWN = Refusals.of(Refusal.UNKNOWN_REFERENCE, Field.REFERENCE);
  private static final String AS_IT_STANDS =
      "; consistency=as_it_stands (--as-it-stands) shows what this ledger knows.";
  private static final ApiError UNSURE =
      ApiError.of(
          ErrorCode.NOT_FRESH, null, Refusals.of(Failure.NOT_FRESH).message() + AS_IT_STANDS);

  private final Caller caller;
  private final ClientId client;
  private final Reference reference;
  private final Consistency consistency;
  private final Reply reply;
  private final long beganNanos = System.nanoTime();

  /** What the first read found, once a majority has had those books. */
  private @Nullable Instruction confirmed;

  public LookUps(Request request, Reply reply) {
    this.caller = request.caller();
    this.client = request.client();
    this.reference = request.reference();
    this.consistency = request.consistency();
    this.reply = reply;
  }

  public void run() {
    run(state -> reply.ok(consistency == Consistency.FRESH ? asSettled(state) : state));
  }

  /** For one that has passed {@link Instruction#mayLackASettlement}. */
  private static InstructionState asSettled(InstructionState state) {
    return state.status() == InstructionStatus.OVERDUE
            && state.isDecided()
            && requireNonNull(state.waiting()).legToCome() == Waiting.Leg.SECURITIES
        ? state.withStatus(InstructionStatus.SETTLED)
        : state;
  }

  void run(Consumer<InstructionState> next) {
    reply.setShort(true);
    ReadEndpoints.fresh(
        caller,
        ledger ->
            Optional.ofNullable(ledger.lookUpBriefly(client, reference))
                .filter(found -> caller.subtree().covers(found.order())),
        reply,
        found -> {
          if (found.isEmpty()) {
            reply.fail(UNKNOWN);
          } else if (consistency == Consistency.AS_IT_STANDS) {
            answer(found.get(), next);
          } else {
            freshen(found.get(), next);
          }
        });
  }

  /** It has only the time that the first read left over. */
  private void freshen(Instruction own, Consumer<InstructionState> next) {
    caller.replica().whenConfirmed(sound -> confirmed = sound ? own : null);
    long leftNanos =
        MILLISECONDS.toNanos(Replica.TIMEOUT_MILLIS) - (System.nanoTime() - beganNanos);
    Future<?> timeout =
        reply.loop().schedule(() -> conclude(LookUp.outOfTime(own), next), leftNanos, NANOSECONDS);
    LookUp.freshen(
        caller.replica(),
        client,
        own,
        (millis, action) -> {
          var _ = reply.loop().schedule(() -> reply.guard(action), millis, MILLISECONDS);
        },
        answer -> {
          if (timeout.cancel(false)) {
            conclude(answer, next);
          }
        });
  }

  private void conclude(Answer<Instruction> answer, Consumer<InstructionState> next) {
    if (reply.isOver()) {
      return;
    }
    if (answer.equals(new Answer.Failed<>(Failure.NOT_FRESH)) && !caller.isRevoked()) {
      reply.fail(UNSURE);
    } else {
      reply.<Instruction>onAnswer(fresh -> answerInTurn(fresh, next)).accept(answer);
    }
  }

  /** Many look-ups may have passed the first read before any of their answers was made. */
  private void answerInTurn(Instruction brief, Consumer<InstructionState> next) {
    if (!reply.isOver()) {
      boolean isPlain = brief.order().weight() == 1;
      reply.setShort(isPlain);
      if (isPlain && brief.equals(confirmed)) {
        reply.noteConfirmed();
      } else {
        reply.awaitConfirmation();
      }
      ReadSteps.carryOn(caller, reply, () -> reply.begin(() -> answer(brief, next)));
    }
  }

  private void answer(Instruction brief, Consumer<InstructionState> next) {
    if (brief.order().weight() == 1
        && brief.status() != Status.SHORT
        && !brief.isUnmatched()
        && brief.reference().equals(reference)) {
      next.accept(state(brief));
      return;
    }
    ReadSteps.read(
        caller,
        ledger -> Optional.ofNullable(ledger.inFull(client, brief, caller.subtree())),
        reply,
        whole -> whole.map(this::state).ifPresentOrElse(next, () -> reply.fail(UNKNOWN)));
  }

  private InstructionState state(Instruction instruction) {
    if (consistency == Consistency.FRESH
        && instruction.mayLackASettlement(caller.replica().agreedMillis())) {
      String half =
          instruction.parts() != null
              ? "one leg of a part is booked, and its other is still to come"
              : "its securities leg is booked, and its cash leg is still to come";
      throw new ApiException(ErrorCode.NOT_FRESH, null, half + AS_IT_STANDS);
    }
    return caller.lookUp(client, instruction, consistency);
  }
}
