package org.tidewater.server.http.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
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
    if (!isKept(request) || !books.wasTurnedAway(client, digest(id(request)), 0)) {
      return Use.NONE;
    }
    return books.wasTurnedAway(client, digest(content(request)), 0)
        ? Use.BY_A_COPY
        : Use.BY_ANOTHER;
  }

  List<Command.UseUp> usingUp(ServiceRequest request) {
    return isKept(request)
        ? List.of(
            new Command.UseUp(client, digest(id(request))),
            new Command.UseUp(client, digest(content(request))))
        : List.of();
  }

  /** No later request undoes a cancel, and a malformed one never acts. */
  static boolean isKept(ServiceRequest request) {
    return request.asks() instanceof ServiceRequest.Hold
        || request.asks() instanceof ServiceRequest.Prioritise;
  }

  private static String id(ServiceRequest request) {
    return "sese.030\n" + request.place() + "\n" + request.messageId();
  }

  /** The ledger stores its digest, so it may never be spelt another way. */
  private static String content(ServiceRequest request) {
    String change =
        request.asks() instanceof ServiceRequest.Prioritise(int priority)
            ? "priority " + priority
            : "held " + ((ServiceRequest.Hold) request.asks()).held();
    return String.join(
        "\n", id(request), request.reference(), change, "" + request.stated().account());
  }

  private static String digest(String text) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(text.getBytes(UTF_8)));
  }
}
