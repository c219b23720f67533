package org.tidewater.server.http.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.protocol.wire.Sha256;

/**
 * A sese.030 names no revision, so only its id tells a late copy of a release from a new one. The
 * ledger is told to turn away later copies, in the log entry that carries out the first.
 */
record MessageIds(ClientId client) {
  /** What the books know of a request's id. */
  enum Use {
    NONE,
    BY_A_COPY,
    BY_ANOTHER
  }

  Use useOf(ServiceRequest request, LedgerReader books) {
    if (!isKept(request) || !isUsed(id(request), books)) {
      return Use.NONE;
    } else if (!isUsed(message(request), books)) {
      return Use.BY_ANOTHER;
    }
    // A long message takes several entries, and its copy goes on where it stopped.
    return isUsed(place(request), books) ? Use.BY_A_COPY : Use.NONE;
  }

  private boolean isUsed(String name, LedgerReader books) {
    return books.wasTurnedAway(client, digest(name), 0);
  }

  List<Command.UseUp> usingUp(List<ServiceRequest> requests) {
    return requests.stream()
        .filter(MessageIds::isKept)
        .flatMap(request -> Stream.of(id(request), message(request), place(request)))
        .distinct()
        .map(name -> new Command.UseUp(client, digest(name)))
        .toList();
  }

  /** Whether the books must have the first, before they can say what the second's id is used by. */
  static boolean mayClash(ServiceRequest first, ServiceRequest second) {
    return isKept(first)
        && isKept(second)
        && id(first).equals(id(second))
        && (first.place() == second.place() || !message(first).equals(message(second)));
  }

  /** No later request undoes a cancel, and a malformed one never acts. */
  static boolean isKept(ServiceRequest request) {
    return request.asks() instanceof ServiceRequest.Hold
        || request.asks() instanceof ServiceRequest.Prioritise;
  }

  /** The ledger stores the digests of these three, so they may never be spelt another way. */
  private static String id(ServiceRequest request) {
    return "sese.030\n" + request.messageId();
  }

  private static String message(ServiceRequest request) {
    return request.messageDigest() + "\n" + id(request);
  }

  private static String place(ServiceRequest request) {
    return request.place() + "\n" + message(request);
  }

  private static String digest(String text) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(text.getBytes(UTF_8)));
  }
}
