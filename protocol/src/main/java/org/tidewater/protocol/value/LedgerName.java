package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The name by which a ledger's neighbours know it. It is safe in file names and certificates. */
public record LedgerName(String value) implements Comparable<LedgerName> {
  private static final int MAX_LENGTH = 63;

  public LedgerName {
    if (!Names.isName(value, 0, value.length(), MAX_LENGTH)) {
      throw new IllegalArgumentException("a ledger's name is " + Names.rule(MAX_LENGTH));
    }
  }

  public void write(ByteWriter out) {
    out.writeString(value);
  }

  public static LedgerName read(ByteReader in) {
    return new LedgerName(in.readString());
  }

  @Override
  public int compareTo(LedgerName other) {
    return value.compareTo(other.value);
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LedgerName that && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }
}
