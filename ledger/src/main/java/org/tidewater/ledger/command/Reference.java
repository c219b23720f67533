package org.tidewater.ledger.command;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** A client's own name for an instruction, which makes sending it again safe. */
public record Reference(String value) implements Comparable<Reference> {
  private static final int MAX_LENGTH = 128;

  public Reference {
    boolean valid = !value.isBlank() && value.length() <= MAX_LENGTH;
    for (int i = 0; valid && i < value.length(); i++) {
      // A lone surrogate would not survive UTF-8, so replicas could disagree on the reference.
      valid = !Character.isISOControl(value.charAt(i)) && !Character.isSurrogate(value.charAt(i));
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "a reference is 1 to " + MAX_LENGTH + " characters, with no control character or emoji");
    }
    // Browsers and curl drop these from a path, so the instruction could never be cancelled.
    if (value.equals(".") || value.equals("..")) {
      throw new IllegalArgumentException("a reference cannot be '.' or '..'");
    }
  }

  /**
   * Whether it is fit for a new instruction. Files and forms trim their cells, and a wrong encoding
   * makes U+FFFD of many characters, so either would let two references stand for one trade, or one
   * for two. One that is already stored may be unclear.
   */
  public boolean isClear() {
    return !isUnseen(value.charAt(0))
        && !isUnseen(value.charAt(value.length() - 1))
        && value.indexOf('\ufffd') < 0;
  }

  /**
   * The one form of all the ways to spell this text's accents. Unicode never changes how a
   * character that it has assigned is composed, so replicas agree on it.
   */
  public String composed() {
    return isAscii() ? value : Normalizer.normalize(value, Form.NFC);
  }

  public boolean readsAs(Reference other) {
    return composed().equals(other.composed());
  }

  private boolean isAscii() {
    for (int i = 0; i < value.length(); i++) {
      if (value.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  /** Listed here, because the JDK's tables change with its version and replicas must agree. */
  private static boolean isUnseen(char c) {
    return " \u00a0\u00ad\u1680\u205f\u2060\u3000\ufeff".indexOf(c) >= 0
        || (c >= 0x2000 && c <= 0x200f)
        || (c >= 0x2028 && c <= 0x202f);
  }

  public void write(ByteWriter out) {
    out.writeString(value);
  }

  public static Reference read(ByteReader in) {
    return new Reference(in.readString());
  }

  @Override
  public int compareTo(Reference other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Reference that && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }
}
