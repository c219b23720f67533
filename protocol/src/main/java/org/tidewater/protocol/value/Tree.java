package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;

/** One of the two trees of ledgers. */
public enum Tree {
  SECURITIES,
  CASH;

  private static final Tree[] ALL = values();

  public Tree other() {
    return this == SECURITIES ? CASH : SECURITIES;
  }

  public static Tree read(ByteReader in) {
    return in.readEnum(ALL);
  }
}
