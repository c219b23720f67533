package org.tidewater.server.http.read;

import java.util.function.Consumer;
import java.util.function.Function;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.Quota;
import org.tidewater.server.http.caller.ReadTurns;
import org.tidewater.server.http.connection.Reply;

/** Runs the steps of a request that reads, each in one of its credential's {@link ReadTurns}. */
public final class ReadSteps {
  private ReadSteps() {}

  /** Runs the step soon, or else answers 429. */
  public static void take(Caller caller, Reply reply, Runnable step) {
    caller
        .ledger()
        .turns()
        .offer(
            reply.loop(), caller.quota().requests(), guarded(caller, reply, step), reply::putOff);
  }

  /** For a later step, whose refusal would waste the earlier ones. */
  static void carryOn(Caller caller, Reply reply, Runnable step) {
    caller
        .ledger()
        .turns()
        .await(reply.loop(), caller.quota().requests(), guarded(caller, reply, step));
  }

  /** Inside a step: reads the books as they stand, and goes on with the result. */
  static <T> void read(
      Caller caller, Function<LedgerReader, T> query, Reply reply, Consumer<T> next) {
    reply.onAnswer(next).accept(caller.read(query));
  }

  private static Runnable guarded(Caller caller, Reply reply, Runnable step) {
    return () -> {
      Quota quota = caller.quota();
      if (reply.isShort() ? quota.isFullForShort() : quota.isFullBesides(reply.heldBytes())) {
        reply.fail(Quota.exceeded().error());
      } else if (reply.channel().isActive()) {
        reply.guard(step);
      }
    };
  }
}
