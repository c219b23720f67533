package org.tidewater.server.config;

import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Rights;
import org.tidewater.protocol.value.LedgerName;

/**
 * A credential in the server's own file, which lets the bearer of one token call the whole of one
 * ledger. It is how the first operator gets in, and it works on a replica that has no leader.
 *
 * @param client whose references and events the bearer uses
 * @param tokenSha256 from {@link Tokens#sha256}
 */
public record Credential(LedgerName ledger, ClientId client, Rights rights, String tokenSha256) {
  public Credential {
    var _ = Grant.checkSha256(tokenSha256);
  }
}
