package org.tidewater.server.http.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.text.Normalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.wire.Sha256;

/**
 * A sese.030 names no revision, so only its header tells a late copy of a release from a new one.
 * The ledger is told to turn away later copies, in the log entry that carries out the first. It is
 * also told of each cancel that is rejected, since the instruction's terms may come to fit it.
 */
record MessageIds(ClientId client, long afterRefusal) {
  /** What the books know of a request. */
  enum Use {
    NONE,
    BY_A_COPY,
    /** By a copy that was carried out, in a file that went on to reverse it. */
    DONE_BEFORE,
    BY_ANOTHER,
    /** Its client made a later one of its kind for that instruction, which came first. */
    OVERTAKEN,
    /** A cancel, whose sender has not shown that it knows of that. */
    REJECTED_BEFORE
  }

  Use useOf(ServiceRequest request, LedgerReader books) {
    if (isCancel(request)) {
      return books.wasTurnedAway(client, digest(cancel(request)), afterRefusal)
          ? Use.REJECTED_BEFORE
          : Use.NONE;
    } else if (!isKept(request)) {
      return Use.NONE;
    } else if (isUsed(id(request), books) && !isUsed(message(request), books)) {
      return Use.BY_ANOTHER;
    } else if (isUsed(place(request), books)) {
      // A long message takes several entries, and its copy goes on where it stopped.
      return isUsed(done(request), books) ? Use.DONE_BEFORE : Use.BY_A_COPY;
    }
    return request.madeMillis() > 0
            && request.madeMillis() < books.stampOn(client, digest(series(request)))
        ? Use.OVERTAKEN
        : Use.NONE;
  }

  private boolean isUsed(String name, LedgerReader books) {
    return books.wasTurnedAway(client, digest(name), 0);
  }

  /** All that {@link #useOf} reads for these. */
  static List<String> digestsOf(List<ServiceRequest> requests) {
    return requests.stream()
        .flatMap(one ->
            isKept(one)
                ? Stream.of(id(one), place(one), series(one))
                : isCancel(one) ? Stream.of(cancel(one)) : Stream.<String>empty())
        .distinct()
        .map(MessageIds::digest)
        .toList();
  }

  List<Command.UseUp> usingUp(List<ServiceRequest> requests) {
    return requests.stream()
        .filter(MessageIds::isKept)
        .flatMap(request -> Stream.of(id(request), message(request), place(request)))
        .distinct()
        .map(name -> new Command.UseUp(client, digest(name)))
        .toList();
  }

  /**
   * For one that has been carried out. Null unless its own file asks for something else later, so
   * that the instruction's state could not show a second copy of the file that it was.
   */
  Command.@Nullable UseUp notingDone(ServiceRequest request, List<ServiceRequest> later) {
    boolean isReversed =
        isKept(request)
            && later.stream()
                .anyMatch(next ->
                    next.reference().equals(request.reference())
                        && next.asks().getClass() == request.asks().getClass()
                        && !next.asks().equals(request.asks()));
    return isReversed ? new Command.UseUp(client, digest(done(request))) : null;
  }

  /** For those that go to the ledger. */
  List<Command.Stamp> stamping(List<ServiceRequest> requests) {
    return requests.stream()
        .filter(one -> isKept(one) && one.madeMillis() > 0)
        .map(one -> new Command.Stamp(client, digest(series(one)), one.madeMillis()))
        .toList();
  }

  /** For those that are rejected. */
  List<Command.TurnedAway> turningAway(List<ServiceRequest> requests, int grounds) {
    return requests.stream()
        .filter(MessageIds::isCancel)
        .map(one -> new Command.TurnedAway(client, digest(cancel(one)), grounds))
        .toList();
  }

  static boolean isCancel(ServiceRequest request) {
    return request.asks() instanceof ServiceRequest.Cancel;
  }

  /** Whether the books must have the first, before they can say what the second's id is used by. */
  static boolean mayClash(ServiceRequest first, ServiceRequest second) {
    return isKept(first)
        && isKept(second)
        && id(first).equals(id(second))
        && (first.place() == second.place() || !message(first).equals(message(second)));
  }

  /** No later request undoes a cancel, so its id may be used again. */
  private static boolean isKept(ServiceRequest request) {
    return request.asks() instanceof ServiceRequest.Hold
        || request.asks() instanceof ServiceRequest.Prioritise;
  }

  /** The ledger stores the digests of these six, so they may never be spelt another way. */
  private static String id(ServiceRequest request) {
    return "sese.030\n" + request.messageId();
  }

  private static String message(ServiceRequest request) {
    return request.messageDigest() + "\n" + id(request);
  }

  private static String place(ServiceRequest request) {
    return request.place() + "\n" + message(request);
  }

  private static String done(ServiceRequest request) {
    return "done\n" + place(request);
  }

  private static String series(ServiceRequest request) {
    return (request.asks() instanceof ServiceRequest.Hold ? "holds\n" : "priorities\n")
        + Normalizer.normalize(request.reference(), Normalizer.Form.NFC);
  }

  private static String cancel(ServiceRequest request) {
    ServiceRequest.Terms terms = request.stated();
    return Stream.of(
            "sese.020",
            request.messageDigest(),
            terms.side(),
            terms.againstPayment(),
            terms.isin(),
            terms.quantity(),
            request.messageId())
        .map(String::valueOf)
        .collect(joining("\n"));
  }

  private static String digest(String text) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(text.getBytes(UTF_8)));
  }
}
