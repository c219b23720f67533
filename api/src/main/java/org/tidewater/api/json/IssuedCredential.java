package org.tidewater.api.json;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A credential that a ledger has issued.
 *
 * @param revokedByLoss true if it was the latest loss that revoked it, and otherwise absent
 * @param token only in the reply that issued it, and only if the server drew it
 */
public record IssuedCredential(
    String name,
    String client,
    CredentialRole role,
    @Nullable String account,
    Instant issuedAt,
    @Nullable Instant revokedAt,
    @Nullable Boolean revokedByLoss,
    @Nullable String token) {
  /** All of a ledger's, in order of name. */
  public record Listing(List<IssuedCredential> credentials) {}
}
