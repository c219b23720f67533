package org.tidewater.server.http.read;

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

  private final Caller caller;
  private final ListingRoom room;

  public Lister(Caller caller) {
    this.caller = caller;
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
    Optional<T> page = scan.step();
    if (page.isPresent()) {
      done.accept(new Answer.Ok<>(page.get()));
      return;
    }
    room.enter();
    Runnable step =
        () -> {
          room.leave();
          if (!reply.isOver()) {
            reply.guard(() -> carryOn(scan, done, reply));
          }
        };
    var _ =
        reply
            .loop()
            .schedule(
                () -> caller.ledger().turns().await(reply.loop(), caller.quota().requests(), step),
                NEXT_TURN_MILLIS,
                TimeUnit.MILLISECONDS);
  }
}
