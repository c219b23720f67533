package org.tidewater.server.http.control;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.upload.UploadStarts;
import org.tidewater.server.translate.Conditions;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Grants;
import org.tidewater.server.translate.Refusals;

/** Issues, revokes and lists credentials, and tells a caller what its own allows. */
public final class CredentialEndpoints {
  /** How far a replica's idea of the time may lag the log's. A new token must never seem old. */
  private static final long CLOCKS_MILLIS = 1_000;

  private final KnownOperators knownOperators;

  public CredentialEndpoints(KnownOperators knownOperators) {
    this.knownOperators = knownOperators;
  }

  /** The default client and the checks depend on the books, which may lag at a follower. */
  public void issue(Caller caller, ByteBuf body, Reply reply) {
    CredentialRequest request = Documents.read(CredentialRequest.class, body);
    caller
        .replica()
        .readFresh(Set.of(), _ -> true, reply.onAnswer(_ -> issue(caller, request, reply)));
  }

  private void issue(Caller caller, CredentialRequest request, Reply reply) {
    if (request.tokenSha256() == null && caller.replica().inspect().proposals().rule().on()) {
      throw new ApiException(
          ErrorCode.MISSING_FIELD,
          "token_sha256",
          "a credential that waits for approval cannot be given its token later, so draw one and send its hash");
    }
    String token = request.tokenSha256() == null ? Tokens.draw() : null;
    Credentials known = caller.replica().inspect().credentials();
    Grant grant =
        Grants.grant(
            request,
            token != null ? Tokens.sha256(token) : requireNonNull(request.tokenSha256()),
            known);
    if (!grant.subtree().isWhole() && caller.ledger().fileClients().contains(grant.client())) {
      throw new ApiException(Refusals.of(Refusal.CLIENT_CONFLICT, Field.CLIENT));
    }
    if (caller.ledger().authenticator().isInFile(grant.tokenSha256())) {
      throw new ApiException(Refusals.of(Refusal.CREDENTIAL_CONFLICT, Field.TOKEN_SHA256));
    }
    if (known.findByToken(grant.tokenSha256()) == null
        && knownOperators.hasSeenToken(caller.replica().name(), grant)) {
      throw new ApiException(Refusals.of(Refusal.TOKEN_USED, Field.TOKEN_SHA256));
    }
    Long ageMillis = request.tokenAgeMillis();
    if (ageMillis != null && ageMillis < 0) {
      throw Fields.invalid("token_age_millis", "an age is not negative");
    }
    if (ageMillis == null
        && token == null
        && known.findByToken(grant.tokenSha256()) == null
        && known.mayHaveForgotten(0)) {
      throw new ApiException(
          ErrorCode.CREDENTIAL_CONFLICT,
          "token_age_millis",
          "this ledger has been restored, and may have forgotten a token; say how long ago this one was drawn");
    }
    if (ageMillis != null
        && known.findByToken(grant.tokenSha256()) == null
        && known.mayHaveForgotten(caller.replica().agreedMillis() + CLOCKS_MILLIS - ageMillis)) {
      throw new ApiException(
          ErrorCode.CREDENTIAL_CONFLICT,
          "token_age_millis",
          "this token was drawn before the ledger was restored, and may have been revoked since the backup; draw a new one");
    }
    Access.Issue issue = new Access.Issue(grant, request.client() != null, token == null);
    change(caller, issue, grant.name(), token, reply);
  }

  private static ApiError explain(
      Caller caller, Access command, Result.Refused refused, Credentials known) {
    Grant asked = command instanceof Access.Issue issue ? issue.grant() : null;
    Grant replaced = asked == null ? null : known.awaitingReplacement(asked);
    if (refused.reason() == Refusal.AWAITS_REPLACEMENT && asked != null && replaced != null) {
      return ApiError.of(
          ErrorCode.MISSING_FIELD,
          "client",
          ("the restore revoked %s, and under a new client its desk could neither see nor claim what it had sent."
                  + " Issue %1$s again or name its client, %s; for a new desk, name the client %s")
              .formatted(
                  replaced.name().value(), replaced.client().value(), asked.client().value()));
    }
    return caller.explain(refused);
  }

  public static void revoke(Caller caller, ByteBuf body, Reply reply) {
    Access.Revoke revocation =
        Grants.revocation(Documents.read(CredentialRequest.Revocation.class, body));
    change(caller, revocation, revocation.name(), null, reply);
  }

  private static void change(
      Caller caller, Access command, CredentialName name, @Nullable String token, Reply reply) {
    caller.submit(
        List.of(command),
        reply::canBeSent,
        reply.onAnswer(results -> {
          // A replica answers a write only once it has applied it.
          Credentials known = caller.replica().inspect().credentials();
          if (results.getFirst() instanceof Result.Refused refused) {
            throw new ApiException(explain(caller, command, refused, known));
          }
          reply.ok(Grants.view(requireNonNull(known.find(name)), known, token));
        }));
  }

  public static void list(Caller caller, Reply reply) {
    ReadEndpoints.fresh(
        caller,
        ledger ->
            ledger.credentials().all().stream()
                .map(issued -> Grants.view(issued, ledger.credentials(), null))
                .toList(),
        reply,
        all -> reply.ok(new IssuedCredential.Listing(all)));
  }

  public static void whoAmI(Caller caller, UploadStarts starts, Reply reply) {
    ReadEndpoints.fresh(
        caller,
        ledger -> Map.entry(describe(caller, ledger), ledger.nowMillis()),
        reply,
        found -> {
          reply.headers().set(Wire.BEGAN_HEADER, starts.seal(caller, found.getValue()));
          reply.ok(found.getKey());
        });
  }

  private static WhoAmI describe(Caller caller, LedgerReader ledger) {
    SortedSet<ClientId> clients =
        new TreeSet<>(ledger.credentials().clientsWithin(caller.subtree()));
    if (caller.subtree().isWhole()) {
      clients.addAll(caller.ledger().fileClients());
    }
    Map<String, Long> lastEvents = new TreeMap<>();
    clients.forEach(client -> lastEvents.put(client.value(), ledger.events(client, 0, 0).last()));
    return new WhoAmI(
        ledger.config().name().value(),
        caller.client().value(),
        caller.issued() == null ? null : caller.issued().name().value(),
        Grants.role(caller.rights()),
        Grants.account(caller.subtree()),
        ledger.events(caller.client(), 0, 0).last(),
        ledger.lastRefusal(caller.client()),
        List.copyOf(lastEvents.keySet()),
        lastEvents,
        Conditions.loss(ledger));
  }
}
