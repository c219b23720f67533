package org.tidewater.server.http.side;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.protocol.value.Tree;
import org.tidewater.replica.Replica;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.http.caller.Authenticator;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.translate.Refusals;

/** Work towards one reply that is too long for the loop. It has a thread, and visits the loop. */
public final class SideJob {
  /** A halted replica never answers. */
  private static final long VISIT_MILLIS = 3 * Replica.TIMEOUT_MILLIS;

  private static final long LONGEST_WAIT_MILLIS = 1_000;

  private final Caller caller;
  private final Reply reply;

  public SideJob(Caller caller, Reply reply) {
    this.caller = caller;
    this.reply = reply;
  }

  /**
   * The work gives the step that finishes the reply, which runs on the loop. The future completes
   * there just after, whether or not the work failed.
   */
  public CompletableFuture<Void> start(Supplier<Runnable> work) {
    return finish(
        CompletableFuture.supplyAsync(
            work, task -> Thread.ofVirtual().name("side-job").start(task)));
  }

  /**
   * The same for writing out a read's answer, which never waits, and so could take every core.
   * Throws if the credential has too many waiting.
   */
  public void write(Supplier<Runnable> work) {
    long lateNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LONGEST_WAIT_MILLIS);
    Supplier<Runnable> ifWanted =
        () -> isAwaited() && System.nanoTime() - lateNanos < 0 ? work.get() : reply::putOff;
    var _ = finish(caller.quota().inOrder(ifWanted, SideWork.THREADS, reply.loop()));
  }

  /** Whether the client is still there. */
  public boolean isAwaited() {
    return reply.canBeSent();
  }

  private CompletableFuture<Void> finish(CompletableFuture<Runnable> finish) {
    return finish.handleAsync(
        (_, _) -> {
          reply.guard(() -> finish.join().run());
          return null;
        },
        reply.loop());
  }

  /** Makes a call on the loop, unless the client has gone. The future has the replica's answer. */
  public <T> CompletableFuture<Answer<T>> visit(Consumer<Consumer<Answer<T>>> call) {
    CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
    reply
        .loop()
        .execute(() -> {
          try {
            if (!reply.isWanted()) {
              throw new ApiException(Refusals.of(Failure.UNAVAILABLE));
            }

            call.accept(answer::complete);
          } catch (RuntimeException e) {
            answer.completeExceptionally(e);
          }
        });
    return answer.completeOnTimeout(
        new Answer.Failed<>(Failure.UNKNOWN_OUTCOME), VISIT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A short read of fresh books, which waits for the credential's turn. */
  public <T> T read(Function<LedgerReader, T> query) {
    return read(Set.of(), query);
  }

  /** The same, once all that these trees have settled is booked here. */
  public <T> T read(Set<Tree> trees, Function<LedgerReader, T> query) {
    return valueOf(this.<T>visit(done -> readFresh(trees, query, done)).join());
  }

  /** A short read, in the credential's turn, of what no later entry can change. */
  public <T> T readAsItStands(Function<LedgerReader, T> query) {
    Consumer<Consumer<Answer<T>>> inTurn =
        done ->
            caller
                .ledger()
                .turns()
                .await(
                    reply.loop(), caller.quota().requests(), () -> done.accept(caller.read(query)));
    return valueOf(visit(inTurn).join());
  }

  private static <T> T valueOf(Answer<T> answer) {
    return switch (answer) {
      case Answer.Failed<T>(Failure failure) -> throw new ApiException(Refusals.of(failure));
      case Answer.Ok<T>(T value) -> value;
    };
  }

  /** Only a read is stopped here. The log judges a write, and its answer says what was done. */
  private <T> void readFresh(
      Set<Tree> trees, Function<LedgerReader, T> query, Consumer<Answer<T>> done) {
    if (caller.isRevoked()) {
      throw new ApiException(Authenticator.invalidToken());
    }
    Runnable read = () -> reply.guard(() -> giveOnceConfirmed(caller.read(query), done));
    caller
        .replica()
        .readFresh(
            trees,
            _ -> true,
            fresh -> {
              if (fresh instanceof Answer.Failed<Boolean>(Failure failure)) {
                done.accept(new Answer.Failed<>(failure));
              } else {
                caller.ledger().turns().await(reply.loop(), caller.quota().requests(), read);
              }
            });
  }

  private <T> void giveOnceConfirmed(Answer<T> read, Consumer<Answer<T>> done) {
    caller
        .replica()
        .whenConfirmed(sound -> done.accept(sound ? read : new Answer.Failed<>(Failure.NOT_FRESH)));
  }

  public static void pause(long millis) {
    new CompletableFuture<Boolean>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS).join();
  }
}
