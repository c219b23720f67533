package org.tidewater.api.json;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a credential.
 *
 * @param client whose references and events it uses; if left out, that of the revoked credential of
 *     this name, or else the name
 * @param account the sub-tree to which it is limited; the whole ledger if left out
 * @param tokenSha256 of a token that the caller drew, which makes sending this again safe; if left
 *     out, the server draws the token and shows it once
 * @param tokenAgeMillis how long ago the caller drew it. A restored ledger refuses one from before
 *     the restore, which may have been issued and revoked since the backup
 */
public record CredentialRequest(
    String name,
    @Nullable String client,
    CredentialRole role,
    @Nullable String account,
    @Nullable String tokenSha256,
    @Nullable Long tokenAgeMillis) {
  /** For a token whose age is not known. */
  public CredentialRequest(
      String name,
      @Nullable String client,
      CredentialRole role,
      @Nullable String account,
      @Nullable String tokenSha256) {
    this(name, client, role, account, tokenSha256, null);
  }

  /**
   * Names the credential to revoke.
   *
   * @param issuedAt as listed, so that a late copy spares a later credential of that name
   */
  public record Revocation(String name, @Nullable String issuedAt) {}
}
