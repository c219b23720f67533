package org.tidewater.api.client;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.text.Tokens;
import tools.jackson.databind.ObjectReader;

/**
 * Issues, lists and revokes one ledger's credentials. {@link LedgerClient#credentials} gives one.
 */
public final class CredentialClient {
  private static final ObjectReader ONE = Json.MAPPER.readerFor(IssuedCredential.class);
  private static final ObjectReader ALL = Json.MAPPER.readerFor(IssuedCredential.Listing.class);
  static final ObjectReader CALLER = Json.MAPPER.readerFor(WhoAmI.class);

  private final LedgerClient ledger;

  CredentialClient(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** The only call here that needs no operator. */
  public CompletableFuture<WhoAmI> whoAmI() {
    return ledger.get(Session.Lane.LOOKUPS, "whoami", CALLER);
  }

  /**
   * Lets the bearer of a token from {@link Tokens#draw} call the ledger. Only its hash is sent.
   *
   * @param client whose references and events it uses, or null for those that its name had, or else
   *     new ones
   * @param account the sub-tree to which it is limited, or null for the whole ledger
   */
  public CompletableFuture<IssuedCredential> issue(
      String name,
      @Nullable String client,
      CredentialRole role,
      @Nullable String account,
      String token) {
    return ledger.post(
        "credentials",
        new CredentialRequest(
            name, client, role, account, Tokens.sha256(token), Tokens.ageMillis(token)),
        ONE);
  }

  /** Names the credential that has this name now, so a late copy spares any that has it next. */
  public CompletableFuture<IssuedCredential> revoke(String name) {
    return list()
        .thenCompose(all -> {
          String issuedAt =
              all.credentials().stream()
                  .filter(known -> known.name().equals(name))
                  .map(known -> known.issuedAt().toString())
                  .findAny()
                  .orElse(Instant.EPOCH.toString());
          return ledger.post(
              "credentials/revoke", new CredentialRequest.Revocation(name, issuedAt), ONE);
        });
  }

  public CompletableFuture<IssuedCredential.Listing> list() {
    return ledger.get(Session.Lane.LOOKUPS, "credentials", ALL);
  }
}
