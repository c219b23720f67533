package org.tidewater.server.http.side;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Result;
import org.tidewater.protocol.wire.Sha256;
import org.tidewater.replica.answer.Answer;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.route.Request;

/**
 * For a request that a replica judges before the log does. The ledger remembers such a refusal too,
 * or a late copy could pass once an ISIN is listed or a card has changed.
 *
 * @param grounds as the books were before the request was judged
 * @param digest of what all its copies have in common
 * @param typedDigest also of its Content-Type, under which 0.5.0 stored its refusals
 */
public record Screening(
    Caller caller, SideJob job, long afterRefusal, int grounds, String digest, String typedDigest) {
  private static final Set<String> NO_TERMS = Set.of(Wire.AFTER_REFUSAL, "dry_run", "format");

  /** A request that is yet to be judged. */
  public record Begun(Request request, SideJob job, long afterRefusal, int grounds) {
    /** Any thread may call it. */
    public Screening of(byte[] body) {
      Map<String, List<String>> terms = new TreeMap<>(request.query());
      terms.keySet().removeAll(NO_TERMS);
      String type = request.headers().get(HttpHeaderNames.CONTENT_TYPE, "");
      String head = request.endpoint().path() + terms;
      return new Screening(
          request.caller(),
          job,
          afterRefusal,
          grounds,
          digest(head, body),
          digest(head + type, body));
    }

    private static String digest(String head, byte[] body) {
      MessageDigest all = Sha256.newDigest();
      all.update((head + "\n").getBytes(UTF_8));
      return HexFormat.of().formatHex(all.digest(body));
    }
  }

  /** On the loop, before anything is read of the books. */
  public static Begun begin(Request request, SideJob job) {
    return new Begun(
        request,
        job,
        request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0),
        request.caller().replica().inspect().grounds());
  }

  /** Whether a copy was refused, and this is no new try. It must follow a fresh read. */
  public boolean wasRefused() {
    return valueOf(
        job.<Boolean>visit(done ->
                done.accept(
                    caller.read(books ->
                        books.wasTurnedAway(caller.client(), digest, afterRefusal)
                            || books.wasTurnedAway(caller.client(), typedDigest, afterRefusal))))
            .join());
  }

  /** Comes before the refusal is given. If it throws, the request has no answer yet. */
  public void noteRefusal() {
    List<Command.TurnedAway> note =
        List.of(new Command.TurnedAway(caller.client(), digest, grounds));
    Answer<List<Result>> answer =
        job.<List<Result>>visit(done -> caller.submit(note, job::isAwaited, done)).join();
    if (valueOf(answer).getFirst() instanceof Result.Refused refused) {
      throw new ApiException(caller.explain(refused));
    }
  }

  /** The request itself has not been sent on, so no failure leaves it in doubt. */
  private static <T> T valueOf(Answer<T> answer) {
    if (answer instanceof Answer.Ok<T>(T value)) {
      return value;
    }
    throw new ApiException(
        ErrorCode.UNAVAILABLE,
        null,
        "this replica cannot reach its ledger's books, and did nothing; try another");
  }
}
