package org.tidewater.server.http.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.view.Scan;
import org.tidewater.replica.answer.Answer;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.ListingRoom;
import org.tidewater.server.http.connection.Reply;

/** Runs a listing a step at a time, with turns of the loop between. */
public final class Lister {
  private static final long NEXT_TURN_MILLIS = 1;
  private static final long SHARE_PAUSE_MILLIS = 50;

  private final ListingRoom room;

  public Lister(Caller caller) {
    room = caller.ledger().listings();
  }

  /** Call it inside a read of the books, and give the result to {@link #finish}. */
  public <T> Optional<Scan<T>> begin(Supplier<Scan<T>> scan) {
    return room.admit(scan);
  }

  public <T> void finish(Optional<Scan<T>> begun, Reply reply, Consumer<T> next) {
    Scan<T> scan =
        begun.orElseThrow(() ->
            new ApiException(
                ErrorCode.OVERLOADED,
                null,
                "this replica is busy with other listings; try again shortly"));
    // The credential may be revoked before the last step.
    Consumer<Answer<T>> done = reply.onAnswer(next);
    carryOn(scan, done, reply);
  }

  private <T> void carryOn(Scan<T> scan, Consumer<Answer<T>> done, Reply reply) {
    List<T> answer = new ArrayList<>(1);
    Runnable step =
        () -> {
          scan.step().ifPresent(answer::add);
          answer.forEach(page -> done.accept(new Answer.Ok<>(page)));
        };
    boolean ran = room.allow(() -> reply.guard(step));
    if (answer.isEmpty() && !reply.isOver()) {
      room.enter();
      var _ =
          reply
              .loop()
              .schedule(
                  () -> {
                    room.leave();
                    carryOn(scan, done, reply);
                  },
                  ran ? NEXT_TURN_MILLIS : SHARE_PAUSE_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
  }
}
