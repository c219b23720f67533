package org.tidewater.server.http.control;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Procedure;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Limit;
import org.tidewater.server.config.Heap;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.memory.MemoryBudget;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;

/** Raising a limit, which for memory must fit the heap beside the process's other ledgers. */
public final class LimitEndpoints {
  private LimitEndpoints() {}

  public static void raise(Caller caller, ByteBuf body, Reply reply) {
    Command.RaiseLimit raise = read(body);
    ifItFits(caller, raise, reply, () -> Write.submit(caller, raise, reply));
  }

  /** Logs nothing. A replica learns of a raise that is asked elsewhere too late to refuse it. */
  public static void prepare(Caller caller, ByteBuf body, Reply reply) {
    ifItFits(caller, read(body), reply, () -> reply.ok(new Done(true)));
  }

  private static Command.RaiseLimit read(ByteBuf body) {
    Procedure.RaiseLimit raise = Documents.read(Procedure.RaiseLimit.class, body);
    return new Command.RaiseLimit(
        Fields.required("limit", raise.limit(), text -> Request.constant(text, Limit.values())),
        Fields.required("value", raise.value(), Function.identity()));
  }

  private static void ifItFits(
      Caller caller, Command.RaiseLimit raise, Reply reply, Runnable next) {
    if (raise.limit() != Limit.MEMORY_MIB) {
      next.run();
      return;
    }
    CompletableFuture<Void> learning = MemoryBudget.OWN.learnAllBut(caller.replica().name());
    Runnable decide =
        () -> {
          reserve(caller, raise.value());
          if (learning.isCompletedExceptionally()) {
            throw new ApiException(
                ErrorCode.UNAVAILABLE,
                null,
                "another ledger shares this process's heap, and its limit cannot be learned now");
          }
          next.run();
        };
    if (learning.isDone()) {
      decide.run();
    } else {
      var _ = learning.whenCompleteAsync((_, _) -> reply.guard(decide), reply.loop());
    }
  }

  private static void reserve(Caller caller, int limitMib) {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    long totalMib = MemoryBudget.OWN.reserve(caller.replica().name(), limitMib, nowMillis);
    if (!MemoryBudget.OWN.holds(totalMib)) {
      long neededMib = Heap.neededMib(totalMib);
      throw Fields.invalid(
          "value",
          "replica %d has a heap of %d MiB, and a memory limit of %d MiB%s needs %d; put -Xmx%dm in %s of every replica that has less, and restart them first"
              .formatted(
                  caller.replica().status().replica(),
                  Heap.ownMib(),
                  totalMib,
                  totalMib == limitMib ? "" : ", for all that its process holds or was just asked,",
                  neededMib,
                  neededMib,
                  Heap.JVM_OPTIONS));
    }
  }
}
