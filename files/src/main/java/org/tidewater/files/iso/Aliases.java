package org.tidewater.files.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.tidewater.protocol.wire.Sha256;

/**
 * Short names for what is too long for ISO 20022. An alias is a digest of the name, so nobody has
 * to register, replicate or remember one.
 */
public final class Aliases {
  /** The most characters in a reference or a securities account. */
  public static final int MAX_ID_LENGTH = 35;

  /** The most in a cash account, and the length of an alias. */
  public static final int MAX_CASH_ID_LENGTH = 34;

  private static final String PREFIX = "alias-";
  private static final int DIGEST_BYTES = (MAX_CASH_ID_LENGTH - PREFIX.length()) / 2;
  private static final Pattern SHAPE = Pattern.compile(PREFIX + "[0-9a-f]{28}");

  private Aliases() {}

  public static String of(String name) {
    byte[] digest = Sha256.newDigest().digest(name.getBytes(UTF_8));
    return PREFIX + HexFormat.of().formatHex(digest, 0, DIGEST_BYTES);
  }

  public static boolean isAlias(String id) {
    return id.startsWith(PREFIX) && SHAPE.matcher(id).matches();
  }

  /** As {@link #id}, for a reference that may be missing. */
  static String reference(String name) {
    return name.isEmpty() ? "NONREF" : id(name, MAX_ID_LENGTH);
  }

  /** Whether a message's id means this account. */
  public static boolean names(String id, String account) {
    return id.equals(account) || id.equals(of(account));
  }

  /** The name itself if it fits, can stand in XML and cannot be taken for another's alias. */
  static String id(String name, int maxLength) {
    boolean fits = name.length() <= maxLength && name.chars().allMatch(c -> c >= ' ' && c < 0xfffe);
    return fits && !isAlias(name) ? name : of(name);
  }
}
