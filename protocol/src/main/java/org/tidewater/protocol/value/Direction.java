package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;

/** Which way a lock's value moves, as the ledger below the link sees it. */
public enum Direction {
  /** Made by LOCK: the child pays. */
  OUT,
  /** Made by LOCKED: the child receives. */
  IN;

  private static final Direction[] ALL = values();

  public static Direction read(ByteReader in) {
    return in.readEnum(ALL);
  }
}
