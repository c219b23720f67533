package org.tidewater.server.http;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.view.Scan;
import org.tidewater.replica.answer.Answer;

/**
 * Runs one replica's listings a step at a time, with turns of the loop between. A listing looks at
 * every desk's open work, so all credentials' listings have one share of the loop.
 */
final class Lister {
  /** Each holds a reference to all that was open when it began. */
  private static final int MAX_UNDER_WAY = 8;

  private static final long NEXT_TURN_MILLIS = 1;
  private static final long SHARE_PAUSE_MILLIS = 50;

  private final LoopShare share = new LoopShare(4);
  private int underWay;

  /** Call it inside a read of the books, and give the result to {@link #finish}. */
  <T> Optional<Scan<T>> begin(Supplier<Scan<T>> scan) {
    return underWay < MAX_UNDER_WAY ? share.spend(scan) : Optional.empty();
  }

  <T> void finish(Optional<Scan<T>> begun, Reply reply) {
    Scan<T> scan =
        begun.orElseThrow(() ->
            new ApiException(
                ErrorCode.OVERLOADED,
                null,
                "this replica is busy with other listings; try again shortly"));
    // The credential may be revoked before the last step.
    Consumer<Answer<T>> done = reply.onAnswer(reply::ok);
    carryOn(() -> scan.step().ifPresent(page -> done.accept(new Answer.Ok<>(page))), reply);
  }

  private void carryOn(Runnable step, Reply reply) {
    boolean ran = share.allow(() -> reply.guard(step));
    if (!reply.isOver()) {
      underWay++;
      var _ =
          reply
              .loop()
              .schedule(
                  () -> {
                    underWay--;
                    carryOn(step, reply);
                  },
                  ran ? NEXT_TURN_MILLIS : SHARE_PAUSE_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }
}
