package org.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.wire.Sha256;

/**
 * Lets the bearer of one token call one ledger. The token itself is never stored.
 *
 * @param client whose references and events the bearer uses
 * @param tokenSha256 from {@link #hash}; a token is 256 random bits, so a fast hash is enough
 */
public record Credential(LedgerName ledger, ClientId client, Rights rights, String tokenSha256) {
  private static final int TOKEN_BYTES = 32;
  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

  /** An operator may do all that a client may. */
  public enum Rights {
    CLIENT,
    OPERATOR
  }

  public Credential {
    if (!SHA_256.matcher(tokenSha256).matches()) {
      throw new IllegalArgumentException("a token's SHA-256 is 64 lower-case hexadecimal digits");
    }
  }

  public static String newToken() {
    byte[] random = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(random);
    return "twk_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
  }

  public static String hash(String token) {
    return HexFormat.of().formatHex(digest(token));
  }

  static byte[] digest(String token) {
    return Sha256.newDigest().digest(token.getBytes(UTF_8));
  }
}
