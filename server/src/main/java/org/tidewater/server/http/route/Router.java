package org.tidewater.server.http.route;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.Replica;
import org.tidewater.server.config.Credential;
import org.tidewater.server.http.caller.Authenticator;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.caller.ReadTurns;
import org.tidewater.server.http.caller.ServedLedger;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.translate.Fields;

/** Decides, from its head alone, who sent a request and what it asks for. */
public final class Router {
  public static final String OPENAPI_PATH = "/v1/openapi.json";
  private static final String BEARER = "Bearer ";

  private final Map<String, ServedLedger> ledgers = new HashMap<>();

  public Router(List<Replica> replicas, List<Credential> credentials) {
    Map<LedgerName, List<Credential>> byLedger =
        credentials.stream().collect(Collectors.groupingBy(Credential::ledger));
    ReadTurns turns = new ReadTurns();
    for (Replica replica : replicas) {
      ledgers.put(
          replica.name().value(),
          new ServedLedger(replica, byLedger.getOrDefault(replica.name(), List.of()), turns));
    }
  }

  /**
   * Refuses with an {@link ApiException}, or else by giving null and seeing to the reply itself.
   */
  public @Nullable Request route(HttpRequest head, Reply reply) {
    QueryStringDecoder uri = new QueryStringDecoder(head.uri());
    String path = uri.rawPath();
    int slash = path.indexOf('/', Wire.LEDGERS_PATH.length());
    if (!path.startsWith(Wire.LEDGERS_PATH) || slash < 0) {
      throw notFound();
    }
    Caller caller =
        authenticate(path.substring(Wire.LEDGERS_PATH.length(), slash), head.headers(), reply);
    if (caller == null) {
      return null;
    }
    String rest = path.substring(slash + 1);
    Endpoint endpoint = endpoint(head.method().name(), rest, reply.headers());
    if (caller.rights() != Rights.MONITOR || !endpoint.isForMonitors()) {
      caller.require(endpoint.rights(), null);
    }
    Request request =
        new Request(inEpoch(caller, head.headers()), endpoint, rest, query(uri), head.headers());
    if (request.consistency() == Consistency.AS_IT_STANDS) {
      reply.headers().set(Wire.CONSISTENCY_HEADER, Json.name(Consistency.AS_IT_STANDS));
    }
    return request;
  }

  /**
   * A ledger that is not here is refused just as a wrong token is, so its absence does not show.
   */
  private @Nullable Caller authenticate(String name, HttpHeaders headers, Reply reply) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (!authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new ApiException(
          ErrorCode.UNAUTHENTICATED,
          "Authorization",
          "send the header 'Authorization: Bearer TOKEN'");
    }
    String tokenSha256 = Tokens.sha256(authorization.substring(BEARER.length()).strip());
    ServedLedger ledger = ledgers.get(name);
    if (ledger == null) {
      throw new ApiException(Authenticator.invalidToken());
    }
    Caller caller = ledger.authenticator().find(tokenSha256);
    if (caller == null) {
      ledger.authenticator().turnAway(tokenSha256, reply::fail);
    }
    return caller;
  }

  private static Caller inEpoch(Caller caller, HttpHeaders headers) {
    if (!headers.contains(Wire.EPOCH_HEADER)) {
      return caller;
    }
    // Joined as a proxy would join them, so that a header that is given twice is refused.
    String text = String.join(",", headers.getAll(Wire.EPOCH_HEADER));
    return caller.inEpoch(
        Fields.required(
            "Tidewater-Epoch", text, number -> Request.parseNumber(number, 0, Long.MAX_VALUE)));
  }

  boolean isReady() {
    return ledgers.values().stream().allMatch(ledger -> ledger.whyNotReady() == null);
  }

  private static Endpoint endpoint(String method, String path, HttpHeaders replyHeaders) {
    List<Endpoint> candidates = Endpoint.at(path);
    for (Endpoint candidate : candidates) {
      if (candidate.method().equals(method)) {
        return candidate;
      }
    }
    if (candidates.isEmpty()) {
      throw notFound();
    }
    String allowed = candidates.stream().map(Endpoint::method).collect(Collectors.joining(", "));
    replyHeaders.set(HttpHeaderNames.ALLOW, allowed);
    throw new ApiException(ErrorCode.METHOD_NOT_ALLOWED, null, "this path takes " + allowed);
  }

  private static Map<String, List<String>> query(QueryStringDecoder uri) {
    try {
      if (isAscii(uri.uri())) {
        return uri.parameters();
      }
    } catch (IllegalArgumentException _) {
      throw new ApiException(
          ErrorCode.MALFORMED_REQUEST, null, "the query has a broken percent escape");
    }
    throw new ApiException(
        ErrorCode.MALFORMED_REQUEST, null, "percent-encode characters outside ASCII, as UTF-8");
  }

  private static boolean isAscii(String text) {
    int all = 0;
    for (int i = 0; i < text.length(); i++) {
      all |= text.charAt(i);
    }
    return all < 0x80;
  }

  private static ApiException notFound() {
    return new ApiException(
        ErrorCode.NOT_FOUND, null, "no such path; " + OPENAPI_PATH + " lists them");
  }
}
