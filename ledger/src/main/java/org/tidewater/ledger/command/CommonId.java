package org.tidewater.ledger.command;

import java.nio.charset.StandardCharsets;
import org.tidewater.protocol.value.Hasher;

/**
 * The name that both sides of a trade have for it, as from their venue. Only its digest travels.
 */
public record CommonId(String value) {
  /** The digest of no id. */
  public static final long NONE = 0;

  private static final int MAX_LENGTH = 128;

  public CommonId {
    boolean valid = !value.isEmpty() && value.length() <= MAX_LENGTH && value.trim().equals(value);
    for (int i = 0; valid && i < value.length(); i++) {
      valid = value.charAt(i) >= ' ' && value.charAt(i) <= '~';
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "a common id is 1 to "
              + MAX_LENGTH
              + " printable ASCII characters, with no space at either end");
    }
  }

  /** It is odd, and so never {@link #NONE}. */
  public long digest(Hasher hasher) {
    return hasher.firstWordOfHash(value.getBytes(StandardCharsets.US_ASCII)) | 1;
  }

  @Override
  public String toString() {
    return value;
  }
}
