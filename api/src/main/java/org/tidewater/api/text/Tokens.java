package org.tidewater.api.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.wire.Sha256;

/** Bearer tokens. A token is 256 random bits, so a fast hash is enough to store in its place. */
public final class Tokens {
  private static final int RANDOM_BYTES = 32;

  private static final Pattern DATED = Pattern.compile("twk_[\\w-]{43}_([0-9a-z]{1,10})");

  private Tokens() {}

  /** It ends with the time, so that a restored ledger can tell one that it may have forgotten. */
  public static String draw() {
    byte[] random = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    return "twk_"
        + Base64.getUrlEncoder().withoutPadding().encodeToString(random)
        + "_"
        + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
  }

  /** How long ago {@link #draw} gave this, by this machine's clock. Null if it did not. */
  public static @Nullable Long ageMillis(String token) {
    Matcher dated = DATED.matcher(token);
    return dated.matches()
        ? Math.max(
            0, System.currentTimeMillis() - Long.parseLong(dated.group(1), Character.MAX_RADIX))
        : null;
  }

  public static String sha256(String token) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(token.getBytes(UTF_8)));
  }
}
