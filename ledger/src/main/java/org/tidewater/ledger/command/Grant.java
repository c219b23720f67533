package org.tidewater.ledger.command;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * What the bearer of one token may do. The token itself is never logged or stored.
 *
 * @param client whose references and events the bearer uses
 */
public record Grant(
    CredentialName name, ClientId client, Rights rights, Subtree subtree, String tokenSha256) {
  private static final Rights[] RIGHTS = Rights.values();
  private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

  public Grant {
    var _ = checkSha256(tokenSha256);
    if ((rights == Rights.OPERATOR || rights == Rights.MONITOR) && !subtree.isWhole()) {
      throw new IllegalArgumentException(
          "an operator or a monitor has the whole ledger, and no sub-tree");
    }
  }

  public static String checkSha256(String hex) {
    if (!SHA_256.matcher(hex).matches()) {
      throw new IllegalArgumentException("a token's SHA-256 is 64 lower-case hexadecimal digits");
    }
    return hex;
  }

  /** The last 64 bits of the token's hash: enough to tell one ledger's tokens apart. */
  public long tokenMark() {
    return HexFormat.fromHexDigitsToLong(tokenSha256, 48, 64);
  }

  public void write(ByteWriter out) {
    client.write(out.writeString(name.value()));
    subtree.write(out.writeEnum(rights));
    out.writeString(tokenSha256);
  }

  public static Grant read(ByteReader in) {
    return new Grant(
        CredentialName.read(in),
        ClientId.read(in),
        in.readEnum(RIGHTS),
        Subtree.read(in),
        in.readString());
  }
}
