package org.tidewater.server.http.caller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Rights;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.server.config.Credential;
import org.tidewater.server.translate.Refusals;

/** Finds who bears a token, among the server's own credentials and those the ledger has issued. */
public final class Authenticator {
  /** Past it, the bearer of an unknown token is asked to try again. */
  private static final int MAX_WAITING = 4_096;

  private record Enquiry(String tokenSha256, Consumer<ApiError> refuse) {}

  private final ServedLedger ledger;
  private final Map<String, Caller> fromFile = new HashMap<>();

  /** Holds each credential's quota, and no rights: those are read from the books every time. */
  private final Map<CredentialName, Quota> quotas = new HashMap<>();

  /** They share the next fresh read, so strangers cause one read at a time however many come. */
  private final List<Enquiry> waiting = new ArrayList<>();

  private boolean enquiring;

  Authenticator(ServedLedger ledger, List<Credential> credentials) {
    this.ledger = ledger;
    for (Credential credential : credentials) {
      fromFile.put(
          credential.tokenSha256(),
          new Caller(
              ledger,
              credential.client(),
              credential.rights(),
              null,
              new Quota(RequestRoom.SHARED, credential.rights())));
    }
  }

  public static ApiError invalidToken() {
    return ApiError.of(
        ErrorCode.UNAUTHENTICATED,
        "Authorization",
        "the token is not valid for that ledger at this address");
  }

  /** The bearer, or null. Only hashes are compared, so timing tells nothing about a token. */
  public @Nullable Caller find(String tokenSha256) {
    Caller caller = fromFile.get(tokenSha256);
    Grant grant = caller == null ? validGrant(tokenSha256) : null;
    if (grant == null) {
      return caller;
    }
    if (!ledger.replica().status().isCaughtUp()) {
      // One that is cut off would not hear of a revocation. One that awaits an election will.
      throw new ApiException(Refusals.of(Failure.UNAVAILABLE));
    }
    if (ledger.replica().fitness().isWithheld()) {
      // Books that have gone back in time may have forgotten its revocation.
      throw new ApiException(Refusals.of(Failure.WITHHELD));
    }
    if (quotas.size() > Credentials.LIMIT) {
      quotas.keySet().removeIf(name -> ledger.replica().inspect().credentials().find(name) == null);
    }
    return new Caller(
        ledger,
        grant.client(),
        grant.rights(),
        grant,
        quotas.computeIfAbsent(grant.name(), _ -> new Quota(RequestRoom.SHARED, grant.rights())));
  }

  @Nullable Grant validGrant(String tokenSha256) {
    Credentials.Issued issued = ledger.replica().inspect().credentials().findByToken(tokenSha256);
    return issued == null || issued.isRevoked() ? null : issued.grant();
  }

  /**
   * Refuses a token that {@link #find} did not know. It may have been issued a moment ago at
   * another replica, so fresh books say whether to refuse it for good or to ask for the request
   * again.
   */
  public void turnAway(String tokenSha256, Consumer<ApiError> refuse) {
    if (ledger.replica().inspect().credentials().findByToken(tokenSha256) != null) {
      refuse.accept(invalidToken());
    } else if (waiting.size() >= MAX_WAITING) {
      refuse.accept(Refusals.of(Failure.OVERLOADED));
    } else {
      waiting.add(new Enquiry(tokenSha256, refuse));
      enquire();
    }
  }

  private void enquire() {
    if (enquiring || waiting.isEmpty()) {
      return;
    }
    List<Enquiry> round = List.copyOf(waiting);
    waiting.clear();
    enquiring = true;
    ledger
        .replica()
        .readFresh(
            Set.of(),
            _ -> true,
            answer -> {
              round.forEach(enquiry -> enquiry.refuse.accept(refusal(enquiry.tokenSha256, answer)));
              enquiring = false;
              enquire();
            });
  }

  private ApiError refusal(String tokenSha256, Answer<Boolean> fresh) {
    if (fresh instanceof Answer.Failed<Boolean>(Failure failure)) {
      return Refusals.of(failure);
    }
    return validGrant(tokenSha256) != null ? Refusals.of(Failure.UNAVAILABLE) : invalidToken();
  }

  public boolean isInFile(String tokenSha256) {
    return fromFile.containsKey(tokenSha256);
  }

  /** How many people could act as an operator now. */
  public long operators() {
    Stream<String> issued =
        ledger.replica().inspect().credentials().all().stream()
            .filter(one -> !one.isRevoked() && one.grant().rights() == Rights.OPERATOR)
            .map(one -> one.grant().client().value());
    Stream<String> own =
        fromFile.values().stream()
            .filter(one -> one.rights() == Rights.OPERATOR)
            .map(one -> one.client().value());
    return Stream.concat(issued, own).distinct().count();
  }

  List<ClientId> fileClients() {
    return fromFile.values().stream().map(Caller::client).toList();
  }
}
