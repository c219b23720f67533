package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;

/** Whether a lock is one of a trade's two legs or stands alone. */
public enum Kind {
  TRADE,
  TRANSFER;

  private static final Kind[] ALL = values();

  public static Kind read(ByteReader in) {
    return in.readEnum(ALL);
  }
}
