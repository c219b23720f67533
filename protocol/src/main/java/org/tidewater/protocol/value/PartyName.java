package org.tidewater.protocol.value;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.Locale;
import java.util.regex.Pattern;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.Sha256;

/** What a client calls a party to a trade: a name, a BIC or an LEI. No link carries one. */
public record PartyName(String value) {
  public static final int MAX_LENGTH = 350;

  /** Accents, spaces and punctuation, by ranges that do not change with the JDK's tables. */
  private static final Pattern INSIGNIFICANT =
      Pattern.compile("[\\x{0}-\\x{bf}\\x{300}-\\x{36f}\\x{2000}-\\x{206f}&&[^0-9A-Za-z]]");

  private static final Pattern HEAD_OFFICE = Pattern.compile("(?<=^\\w{8})XXX$");

  public PartyName {
    // A lone surrogate would not survive UTF-8, so replicas could disagree on the name.
    if (value.isBlank()
        || value.length() > MAX_LENGTH
        || value
            .codePoints()
            .anyMatch(
                c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
      throw new IllegalArgumentException(
          "a party's name is 1 to " + MAX_LENGTH + " characters, with no control character");
    }
  }

  /** Only letters and digits count, in either case, and a BIC may end in XXX or not. */
  public static boolean areSame(String name, String other) {
    return key(name).equals(key(other));
  }

  /** The same for any two that {@link #areSame}. */
  public String key() {
    return key(value);
  }

  /** Whether it only fills a cell, as a dash or N/A does. */
  public boolean isPlaceholder() {
    return key(value).isEmpty() || areSame(value, "N/A");
  }

  /** What stands for it in the ticket of this hash, which is never {@link Ticket#UNNAMED}. */
  public int digest(HashLock salt) {
    ByteWriter text = new ByteWriter();
    salt.write(text);
    text.writeString(key(value));
    return new ByteReader(Sha256.newDigest().digest(text.toArray())).readInt() | 1;
  }

  private static String key(String name) {
    String letters = INSIGNIFICANT.matcher(Normalizer.normalize(name, Form.NFKD)).replaceAll("");
    return HEAD_OFFICE.matcher(letters.toUpperCase(Locale.ROOT)).replaceFirst("");
  }

  public void write(ByteWriter out) {
    out.writeString(value);
  }

  public static PartyName read(ByteReader in) {
    return new PartyName(in.readString());
  }

  @Override
  public String toString() {
    return value;
  }
}
