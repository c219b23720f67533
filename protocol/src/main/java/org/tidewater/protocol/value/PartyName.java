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

  private static final Pattern HEAD_OFFICE = Pattern.compile("(?<=^\\w{8})XXX$");

  public PartyName {
    // A lone surrogate would not survive UTF-8, so replicas could disagree on the name.
    boolean valid = !value.isBlank() && value.length() <= MAX_LENGTH;
    for (int at = 0; valid && at < value.length(); ) {
      int point = value.codePointAt(at);
      valid =
          !Character.isISOControl(point)
              && (point < Character.MIN_SURROGATE || point > Character.MAX_SURROGATE);
      at += Character.charCount(point);
    }
    if (!valid) {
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
    String key = key();
    return key.isEmpty() || key.equals("NA");
  }

  /** What stands for it in the ticket of this hash, which is never {@link Ticket#UNNAMED}. */
  public int digest(HashLock salt) {
    ByteWriter text = new ByteWriter();
    salt.write(text);
    text.writeString(key(value));
    return new ByteReader(Sha256.newDigest().digest(text.toArray())).readInt() | 1;
  }

  /** As {@link #key}, but for strokes. Up to 0.5.0 those told two names apart. */
  public String keyWithStrokes() {
    return key(value, true);
  }

  public static String key(String name) {
    return key(name, false);
  }

  private static String key(String name, boolean keepsStrokes) {
    char[] chars = (isAscii(name) ? name : Normalizer.normalize(name, Form.NFKD)).toCharArray();
    int kept = 0;
    for (char c : chars) {
      if (isSignificant(c)) {
        // Most names then need no second copy.
        char upper = c >= 'a' && c <= 'z' ? (char) (c - 'a' + 'A') : c;
        chars[kept++] = c < 0xc0 || keepsStrokes ? upper : unstruck(c);
      }
    }
    String letters = new String(chars, 0, kept).toUpperCase(Locale.ROOT);
    return letters.endsWith("XXX") ? HEAD_OFFICE.matcher(letters).replaceFirst("") : letters;
  }

  /** Unicode splits no stroke off its letter, as it does an accent. */
  private static char unstruck(char letter) {
    int at = "ØøĐđÐðŁłĦħŦŧ".indexOf(letter);
    return at < 0 ? letter : "ODDLHT".charAt(at / 2);
  }

  private static boolean isAscii(String name) {
    int all = 0;
    for (int i = 0; i < name.length(); i++) {
      all |= name.charAt(i);
    }
    return all < 0x80;
  }

  /** Not accents, spaces or punctuation, by ranges that do not change with the JDK's tables. */
  private static boolean isSignificant(char c) {
    return c < 0xc0
        ? (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z') || (c >= 'a' && c <= 'z')
        : (c < 0x300 || c > 0x36f) && (c < 0x2000 || c > 0x206f);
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
