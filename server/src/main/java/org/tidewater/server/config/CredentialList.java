package org.tidewater.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.tidewater.api.text.Tokens;
import org.tidewater.protocol.value.LedgerName;

/** Who may call each of a process's ledgers. It holds hashes of tokens, never tokens. */
public record CredentialList(int version, List<Credential> credentials) {
  public static final int VERSION = 1;

  public static CredentialList read(Path file) throws IOException {
    return ConfigFiles.read(file, CredentialList.class, VERSION);
  }

  /** The same for any two files that let the same bearers do the same at that ledger. */
  public String digestFor(LedgerName ledger) {
    return Tokens.sha256(
        credentials.stream()
            .filter(each -> each.ledger().equals(ledger))
            .map(each -> each.tokenSha256() + " " + each.rights() + " " + each.client().value())
            .sorted()
            .collect(Collectors.joining("\n")));
  }

  public boolean admits(LedgerName ledger, String token) {
    String hash = Tokens.sha256(token);
    return credentials.stream()
        .anyMatch(each -> each.ledger().equals(ledger) && each.tokenSha256().equals(hash));
  }
}
