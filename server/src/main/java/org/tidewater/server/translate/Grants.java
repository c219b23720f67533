package org.tidewater.server.translate;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.text.Times;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.corporate.OwnInstructions;

/** Credentials, between the API's words and the ledger's. */
public final class Grants {
  private Grants() {}

  public static CredentialName name(@Nullable String text) {
    return Fields.required("name", text, CredentialName::new);
  }

  /** A name that is issued again keeps its client, and so its references. */
  public static Grant grant(CredentialRequest request, String tokenSha256, Credentials known) {
    CredentialName name = name(request.name());
    Credentials.Issued earlier = known.find(name);
    String otherwise = earlier == null ? name.value() : earlier.grant().client().value();
    ClientId client =
        Fields.required("client", requireNonNullElse(request.client(), otherwise), ClientId::new);
    if (client.equals(OwnInstructions.CLIENT)) {
      throw Fields.invalid(
          "client", "the ledger's own instructions have this client; give another");
    }
    Rights rights = Fields.required("role", request.role(), Grants::rights);
    Subtree subtree = new Subtree(Fields.optional("account", request.account(), AccountPath::new));
    String hash = Fields.required("token_sha256", tokenSha256, Grant::checkSha256);
    return Fields.required(
        "account", subtree, within -> new Grant(name, client, rights, within, hash));
  }

  public static Access.Revoke revocation(CredentialRequest.Revocation request) {
    Long issuedMillis =
        Fields.optional("issued_at", request.issuedAt(), text -> Times.parse(text).epochMillis());
    return new Access.Revoke(
        name(request.name()), requireNonNullElse(issuedMillis, Access.Revoke.WHICHEVER));
  }

  public static IssuedCredential view(
      Credentials.Issued issued, Credentials known, @Nullable String token) {
    Grant grant = issued.grant();
    return new IssuedCredential(
        grant.name().value(),
        grant.client().value(),
        role(grant.rights()),
        account(grant.subtree()),
        Instant.ofEpochMilli(issued.issuedMillis()),
        issued.isRevoked() ? Instant.ofEpochMilli(issued.revokedMillis()) : null,
        (issued.isRevoked() && issued.revokedMillis() == known.restoredMillis()) ? true : null,
        token);
  }

  public static @Nullable String account(Subtree subtree) {
    return subtree.top() == null ? null : subtree.top().value();
  }

  public static CredentialRole role(Rights rights) {
    return switch (rights) {
      case MONITOR -> CredentialRole.MONITOR;
      case READER -> CredentialRole.READER;
      case TRADER -> CredentialRole.TRADER;
      case OPERATOR -> CredentialRole.OPERATOR;
    };
  }

  private static Rights rights(CredentialRole role) {
    return switch (role) {
      case MONITOR -> Rights.MONITOR;
      case READER -> Rights.READER;
      case TRADER -> Rights.TRADER;
      case OPERATOR -> Rights.OPERATOR;
    };
  }
}
